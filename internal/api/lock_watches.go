package api

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/client/lockservice"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// lockCallKey marks the calls that a call of the Lock or Election service makes.
	lockCallKey = "steadykv-lock-call"
	// lockRouteTimeout is how long such a call waits on a member that can neither serve nor forward. It outlasts an election.
	lockRouteTimeout = 3 * time.Second
)

// delegateLockCall is delegateOpenCall for a call of the Lock or Election service.
func (s *Server) delegateLockCall(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(s.delegateOpenCall(ctx), lockCallKey, "1")
}

// checkLockWatches ends the watches on which Lock, Campaign and Observe wait, after each lockRouteTimeout without a route.
func (v *supervisor) checkLockWatches(now time.Time) {
	s := v.server
	switch {
	case !s.routes.state.Load().isBlocked():
		v.lockWaitStartTime = now
	case now.Sub(v.lockWaitStartTime) > lockRouteTimeout:
		v.lockWaitStartTime = now
		s.streams.end(lockservice.ErrNoQuorum, func(c *call) bool {
			return c.origin == originGateway && grpcserver.GetMetadata(c.ctx).Get(lockCallKey) != ""
		})
	}
}
