package api

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/auth"
)

// streamAccess checks the permissions of one stream. It is safe for concurrent use.
type streamAccess struct {
	authorizer *authorizer
	ctx        context.Context
	// identity is set once the stream's credentials were verified. A client
	// cannot replace the token of an open stream.
	identity atomic.Pointer[auth.Identity]
	// hasSkippedCheck is set by a request that passed because auth was disabled.
	hasSkippedCheck atomic.Bool
}

// checkLocally runs check against the member's current auth state. Unless
// verifiesToken, it accepts a token that has expired since its first use here.
func (s *streamAccess) checkLocally(check permissionCheck, verifiesToken bool) error {
	current := s.authorizer.loadState()
	if !current.IsEnabled() {
		s.hasSkippedCheck.Store(true)
		return nil
	}
	identity := s.identity.Load()
	if identity == nil || verifiesToken {
		verified, err := s.authorizer.identify(s.ctx, current)
		if err != nil {
			return err
		}
		identity = &verified
		s.identity.Store(identity)
	}
	_, err := s.authorizer.checkIdentity(current, *identity, check)
	return err
}

// checkRequest checks a new request, and confirms a denial linearizably. The
// open stream counts as use of a simple token, which therefore does not expire.
func (s *streamAccess) checkRequest(check permissionCheck) error {
	verifiesToken := s.authorizer.tokens.HasFixedExpiry()
	if s.checkLocally(check, verifiesToken) == nil {
		return nil
	}
	if err := s.authorizer.backend.reader.WaitLinearizable(s.ctx); err != nil {
		return err
	}
	if err := s.authorizer.waitForTokenImport(s.ctx); err != nil {
		return err
	}
	return s.checkLocally(check, verifiesToken)
}

// protectedResponseStream sends each response only if check still passes.
type protectedResponseStream[Response any] struct {
	grpc.ServerStreamingServer[Response]
	access streamAccess
	check  permissionCheck
}

// protectResponses runs check, and returns a stream that runs it again for each response.
func protectResponses[Response any](a *authorizer, check permissionCheck, stream grpc.ServerStreamingServer[Response]) (*protectedResponseStream[Response], error) {
	protected := &protectedResponseStream[Response]{stream, streamAccess{authorizer: a, ctx: stream.Context()}, check}
	return protected, protected.access.checkRequest(check)
}

func (s *protectedResponseStream[Response]) Send(response *Response) error {
	return s.SendMsg(response)
}

func (s *protectedResponseStream[Response]) SendMsg(response any) error {
	if err := s.access.checkLocally(s.check, false); err != nil {
		return err
	}
	return s.ServerStreamingServer.SendMsg(response)
}

// errNeedsLogin ends a watch stream of clientv3, which logs in and resumes it.
var errNeedsLogin = errors.New("steadykv: the stream needs a new login")

// watchAccess supplies the checks that a watchSession runs.
type watchAccess struct {
	access streamAccess
	// seen is the last state with auth enabled that hasAuthChanged has compared.
	seen *auth.State
	// permittedRevision is the auth revision before the stream's first permitted watch, if hasPermittedWatch.
	permittedRevision uint64
	hasPermittedWatch bool
}

func (s *watchAccess) checkWatch(keys keyrange.Range) error {
	revision := s.access.authorizer.loadState().Revision()
	err := s.access.checkRequest(func(c *caller) error { return c.checkRead(keys.Key, keys.End) })
	switch {
	case err == nil && !s.hasPermittedWatch:
		s.permittedRevision, s.hasPermittedWatch = revision, true
	case err == nil || !actsForClientV3(s.access.ctx):
	case s.mayHaveRevokedWatch():
		// clientv3 deadlocks if a rejection and the cancellation of its last other watch arrive together.
		return errNeedsLogin
	case errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) && s.hasPassword() && s.recheckWatch(keys) == nil:
		// Only the JWT has expired. clientv3 logs in for its next stream.
		return errNeedsLogin
	}
	return err
}

// mayHaveRevokedWatch reports whether the stream's user may have lost access since its first permitted watch.
func (s *watchAccess) mayHaveRevokedWatch() bool {
	identity := s.access.identity.Load()
	if !s.hasPermittedWatch || identity == nil {
		return s.hasPermittedWatch
	}
	_, err := s.access.authorizer.loadState().CheckRevision(identity.Name, s.permittedRevision)
	return err != nil
}

// hasPassword reports whether the stream's token shows that its client can log in again.
func (s *watchAccess) hasPassword() bool {
	a := s.access.authorizer
	return a.tokens.HasProof(a.loadState(), a.backend.getCredentials(s.access.ctx).Token, time.Now())
}

func (s *watchAccess) getUserName() string {
	if identity := s.access.identity.Load(); identity != nil {
		return identity.Name
	}
	return ""
}

// recheckWatch returns errNeedsLogin if clientv3 got the watch before auth was enabled, because it gets no token until then.
func (s *watchAccess) recheckWatch(keys keyrange.Range) error {
	err := s.access.checkLocally(func(c *caller) error { return c.checkRead(keys.Key, keys.End) }, false)
	if err != nil && s.access.identity.Load() == nil && actsForClientV3(s.access.ctx) {
		return errNeedsLogin
	}
	return err
}

// hasAuthChanged reports whether the stream's user may have lost access since the previous call.
func (s *watchAccess) hasAuthChanged() bool {
	previous, current := s.seen, s.access.authorizer.loadState()
	if !current.IsEnabled() {
		return false
	}
	s.seen = current
	// A check can report that it was skipped after current was first seen here.
	if s.access.hasSkippedCheck.CompareAndSwap(true, false) {
		return true
	}
	if current == previous {
		return false
	}
	identity := s.access.identity.Load()
	if identity == nil || previous == nil {
		return true
	}
	_, err := current.CheckRevision(identity.Name, previous.Revision())
	return err != nil
}
