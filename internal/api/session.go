package api

import (
	"context"
	"errors"
	"io"
	"time"
	"unicode/utf8"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// sessionCall is what a watch session needs of its grpcserver.Call.
type sessionCall interface {
	Context() context.Context
	SendMsg(message any) error
	SendFrom(body io.Reader, byteCount int) error
	Flush()
	Wake()
	Interrupt(cause error)
	GetCause() error
}

// SendFrom adds the dispatcher's accounting to Call.SendFrom.
func (c *call) SendFrom(body io.Reader, byteCount int) error {
	if err := c.reserveWatchResponse(byteCount); err != nil {
		return err
	}
	if err := c.announceResponse(byteCount); err != nil {
		return err
	}
	c.method.counters.SentMessages.Add(1)
	c.server.counters.sentBytes.Add(uint64(byteCount))
	c.recordStreamResponse(byteCount)
	return c.sendSampledFrom(body, byteCount)
}

// openSession returns the session of a watch or keepalive stream.
func (c *call) openSession() (grpcserver.Session, error) {
	s := c.server
	if !c.isWatch() {
		return newKeepAliveSession(c), nil
	}
	s.overload.admitWatchStream(c.ctx)
	// moveStream sees the flag, or this function sees the mode.
	c.isLocalWatch.Store(true)
	hub := s.reader.Watches()
	if decision, _ := s.member.GetDecision(); hub == nil || !canServeLocally(decision.Mode) {
		c.isLocalWatch.Store(false)
		return nil, apierror.ErrRedirect
	}
	local := s.watches.newSession(hub, c, &watchAccess{access: streamAccess{authorizer: s.authorizer, ctx: c.ctx}})
	c.watchStream = local.stream
	if c.isResumedByCaller() && c.pinTime == nil {
		return local, nil
	}
	return newRelayedWatch(c, local), nil
}

// isResumedByCaller reports whether the caller of a stream opens another after errStreamMoved.
func (c *call) isResumedByCaller() bool { return serving.IsClientV3(c.ctx) || c.isForwarded() }

// moveStream ends or relays an open stream if another member would serve it better, and
// reports whether it did. A stream that has nowhere to go stays, as it does on etcd, unless clientv3 resumes it.
func (c *call) moveStream(now time.Time) bool {
	decision, _ := c.server.member.GetDecision()
	hold := getHold(c, c.server.routes.state.Load())
	// A stream that waits for a route has a timeout of its own.
	if !decision.HasNoState && hold.isActive() && (!c.isLocalWatch.Load() || hold.keepsOpenWatch(now)) {
		return false
	}
	hasPeer := !canServeLocally(decision.Mode) && c.server.member.SelectForwardTarget(false) != 0
	// A watch cannot outlast the state that it was created on.
	needsPeer := decision.HasNoState || hasPeer
	// A token may only seem static, so no stream waits for that reason.
	mayEnd := !hasPeer || !c.hasExpiredStaticToken()
	switch {
	case decision.Mode < routing.ModeRedirectAll, c.isPinned() && canServeLocally(decision.Mode) && !decision.HasNoState:
		return false
	case mayEnd && c.isBetterServedElsewhere(decision) && c.canRedirect(now), c.isForwarded() && !canServeLocally(decision.Mode):
	case mayEnd && decision.MayRedirect && c.isLocalWatch.Load() && c.isRetriedByClient() && c.server.isBlocked(decision.Mode):
	case !needsPeer || !c.isLocalWatch.Swap(false):
		return false
	case !c.isResumedByCaller() || !mayEnd:
		c.mustRelay.Store(true)
		c.Wake()
		return true
	}
	if hold.isActive() {
		hold.expectRetry()
	}
	hold.recordAttempt()
	c.Interrupt(errStreamMoved)
	return true
}

// serveLongLived serves a watch or keepalive stream, or sets c.session. It is never
// shed, and the supervisor can end it by an interrupt, after which it can still send.
func (c *call) serveLongLived() error {
	if !utf8.ValidString(grpcserver.GetMetadata(c.ctx).Get(rpctypes.MetadataClientAPIVersionKey)) {
		return rpctypes.ErrGRPCInvalidClientAPIVersion
	}
	c.startTime = time.Now() // endForShutdown needs it without latency metrics too.
	c.setPinTime()
	// Registering before the mode is read leaves no gap in which a change is missed.
	if !c.server.streams.add(c) || c.mustLeaveConnection() {
		c.waitForReplayedRequest()
		return errStreamMoved
	}
	err := c.route()
	if errors.Is(err, errStreamMoved) {
		c.waitForReplayedRequest()
		// clientv3 has almost no backoff for watches and single renewals.
		_ = wait.Sleep(c.ctx, minRetryInterval)
	} else if errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		c.waitForReplayedRequest()
	}
	return err
}

// finishLongLived is finish for a call of serveLongLived.
func (c *call) finishLongLived(err error) error {
	c.server.streams.remove(c)
	if cause := c.GetCause(); cause != nil {
		err = cause
	}
	return c.finish(err)
}

// countedSession adds the dispatcher's accounting to call.session.
type countedSession struct{ call *call }

func (s countedSession) HandleRequest(data []byte) error {
	s.call.countRequest(len(data))
	s.call.sampleStreamRequest(data)
	if s.call.isWatch() {
		if err := s.call.prepareRelayedRequest(data); err != nil {
			return err
		}
	}
	return s.call.session.HandleRequest(data)
}

func (s countedSession) HandleEOF() { s.call.session.HandleEOF() }

func (s countedSession) SendResponses() (bool, error) {
	isFinished, err := s.call.session.SendResponses()
	if !isFinished {
		return false, nil
	}
	return true, s.call.finishLongLived(err)
}
