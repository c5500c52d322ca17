package member

import "context"

// catchUp is the state of a transfer to this member.
type catchUp struct{}

func (n *node) runCatchUp(context.Context) error   { return nil }
func (n *node) serveCatchUp(context.Context) error { return nil }
func (n *node) describeCatchUp() string            { _ = n.catchUp; return "" }
