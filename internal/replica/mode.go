package replica

import "steadykv/internal/routing"

// Mode says what a member does with client requests.
type Mode = routing.Mode

// The modes are described in package routing.
const (
	ModeServe        = routing.ModeServe
	ModeDeflectCalls = routing.ModeRedirectCalls
	ModeDeflectAll   = routing.ModeRedirectAll
	ModeForward      = routing.ModeForward
	ModeRedirect     = routing.ModeUnavailable
)

type modeState struct {
	mode    Mode
	changed chan struct{}
}

// GetMode returns the current mode and a channel that is closed when it changes.
func (r *Replica) GetMode() (Mode, <-chan struct{}) {
	current := r.published.mode.Load()
	return current.mode, current.changed
}
