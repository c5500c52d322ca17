package grpcserver

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/admission"
)

var errUnread = status.Errorf(codes.Unavailable,
	"steadykv: the client read nothing of this response for %v while others waited for its memory", admission.UnreadTimeout)

var errSlowlyRead = status.Errorf(codes.Unavailable,
	"steadykv: the client read this response at under %d bytes/s while others waited for its memory", admission.MinProgressRate)

// SendReserved is Send for a response that holds memory of account. While others wait
// for that memory, it fails if the client reads other streams of the connection, but this one too slowly.
func (c *Call) SendReserved(body mem.BufferSlice, account *admission.Account) error {
	account.StartSend()
	defer account.FinishSend()
	c.budgetAccount = account
	defer func() { c.budgetAccount = nil }()
	return c.Send(body)
}

// waitForWindow waits until the stream's own window has room. The caller holds the connection's mutex.
func (s *stream) waitForWindow() error {
	for account := s.call.budgetAccount; s.getSendWindow() <= 0; {
		if account == nil {
			if err := s.waitForChange(); err != nil {
				return err
			}
		} else if isExpired, err := s.waitForWindowWithin(admission.UnreadTimeout); err != nil {
			return err
		} else if isExpired && account.BlocksOthers() {
			return errUnread
		} else if s.detectSlowReader() && account.BlocksOtherConnections() {
			return errSlowlyRead
		}
	}
	return nil
}

// detectSlowReader evaluates and restarts the measurement once the waits add up to admission.UnreadTimeout.
func (s *stream) detectSlowReader() (isSlow bool) {
	if s.windowWaitDuration >= admission.UnreadTimeout {
		isSlow = int(float64(s.progressBytes)/s.windowWaitDuration.Seconds()) < admission.MinProgressRate
		s.windowWaitDuration, s.progressBytes = 0, 0
	}
	return isSlow
}

func (s *stream) waitForWindowWithin(timeout time.Duration) (isExpired bool, err error) {
	startTime := time.Now()
	defer func() { s.windowWaitDuration += time.Since(startTime) }()
	deadline := startTime.Add(timeout)
	defer time.AfterFunc(timeout, s.wakeWaiters).Stop()
	for err == nil && s.getSendWindow() <= 0 {
		if time.Until(deadline) <= 0 {
			return true, nil
		}
		err = s.waitForChange()
	}
	return false, err
}
