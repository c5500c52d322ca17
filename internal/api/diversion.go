package api

import (
	"context"
	"errors"
	"time"

	"steadykv/internal/member"
	"steadykv/internal/wait"
)

const (
	diversionRetryInterval = 10 * time.Millisecond
	// maxDiversionRetries outlast the time in which a member without a quorum enters ModeRedirect.
	maxDiversionRetries = 100
	// maxRedirectDelay replaces clientv3's backoff of 25 ms while redirects exceed the budget.
	maxRedirectDelay = 500 * time.Millisecond
)

// repeatDiverted calls serve again while err, its last result, is a redirect by a
// member that still serves. Such a member redirects waiting requests as soon as its
// links stall for some milliseconds, which must not fail a caller that cannot retry.
func repeatDiverted(ctx context.Context, err error, getMode func() (member.Mode, <-chan struct{}), serve func() error) error {
	for range maxDiversionRetries {
		if !errors.Is(err, member.ErrRedirect) {
			break
		}
		if mode, _ := getMode(); mode == member.ModeRedirect || mode == member.ModeForward || wait.Sleep(ctx, diversionRetryInterval) != nil {
			break
		}
		err = serve()
	}
	return err
}

// delayRedirect waits while routing.Budget.MayRedirect is false, because the client's
// next endpoint may redirect too.
func (s *Server) delayRedirect(ctx context.Context) {
	for range maxRedirectDelay / diversionRetryInterval {
		if mode, _ := s.member.GetMode(); mode != member.ModeRedirect || !s.isRedirectSuspended.Load() || wait.Sleep(ctx, diversionRetryInterval) != nil {
			return
		}
	}
}
