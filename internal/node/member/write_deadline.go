package member

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/node/replica"
)

const (
	// maxWriteTimeout exceeds every request timeout, and keeps distant deadlines from overflowing.
	maxWriteTimeout = time.Hour
	// forwardedDeadlineFormat has the incarnation and the nanoseconds of a replica.PeerDeadline.
	forwardedDeadlineFormat = "%x:%d"
)

type forwardedDeadlineKey struct{}

// OrdersAbandonedWrites is described in package replica.
func (m *Member) OrdersAbandonedWrites() bool {
	n := m.node.Load()
	return n != nil && n.replica.OrdersAbandonedWrites()
}

// FormatForwardedDeadline returns deadline on the clock of peer. gRPC sends only a timeout, which a slow link would extend.
func (m *Member) FormatForwardedDeadline(peer uint64, deadline time.Time) string {
	n := m.node.Load()
	if n == nil {
		return ""
	}
	return formatPeerDeadline(n.replica.ConvertToPeerClock(peer, deadline.Sub(n.startedAt)))
}

func formatPeerDeadline(deadline replica.PeerDeadline) string {
	return fmt.Sprintf(forwardedDeadlineFormat, deadline.Incarnation, int64(deadline.Time))
}

func parsePeerDeadline(text string) (deadline replica.PeerDeadline, err error) {
	_, err = fmt.Sscanf(text, forwardedDeadlineFormat, &deadline.Incarnation, &deadline.Time)
	return deadline, err
}

// WithForwardedDeadline returns a context whose writes also have the deadline in text, a peer's result of FormatForwardedDeadline.
func WithForwardedDeadline(ctx context.Context, text string) context.Context {
	return context.WithValue(ctx, forwardedDeadlineKey{}, text)
}

// getWriteDeadline returns the replica.Caller.Deadline of a write with ctx, or an error if it must not be proposed.
func (n *node) getWriteDeadline(ctx context.Context) (time.Duration, error) {
	if ctx.Err() != nil {
		return 0, rpctypes.ErrGRPCTimeout
	}
	now := n.getTime()
	deadline := now + maxWriteTimeout
	if callDeadline, hasDeadline := ctx.Deadline(); hasDeadline {
		deadline = min(deadline, callDeadline.Sub(n.startedAt))
	}
	if deadline <= now {
		return 0, rpctypes.ErrGRPCTimeout
	}
	text, isForwarded := ctx.Value(forwardedDeadlineKey{}).(string)
	if !isForwarded {
		return deadline, nil
	}
	forwarded, err := parsePeerDeadline(text)
	deadline = min(deadline, n.replica.ConvertToLocalClock(forwarded))
	if err != nil || deadline <= now {
		// The peer's clock sample may have been old. It forwards the call again if its caller still waits.
		return 0, apierror.ErrRedirect
	}
	return deadline, nil
}
