package api

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/auth"
)

var errAuthStateUnknown = status.Error(codes.Unavailable, "steadykv: the member has no current auth state to check the caller; see `steadykv status`")

// serveLocalRead is serveRead for a call that is answered in every mode. A member
// that has not received its data cannot tell by itself whether auth is enabled.
func serveLocalRead[Request, Response any](ctx context.Context, a *authorizer, check permissionCheck, read handler[Request, Response], request *Request) (*Response, error) {
	if machine := a.backend.reader.Machine(); machine == nil || machine.Applied().Index == 0 || machine.IsImporting() && !machine.Auth().IsEnabled() {
		if err := a.backend.reader.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	return serveRead(ctx, a, check, read, request)
}

// waitForCurrentState returns an auth state with every change that was acknowledged before the call. It fails on a member that
// cannot know those, because it is cut off or far behind. Nothing that names a key, user or client may pass on an older state.
func (a *authorizer) waitForCurrentState(ctx context.Context) (*auth.State, error) {
	if a.backend.reader.WaitForAuthChanges(ctx) != nil {
		return nil, errAuthStateUnknown
	}
	return a.loadState(), nil
}

// From cluster version 4, no new watch and no renewal passes on an auth state that misses an acknowledged change:
//
//   - A renewal carries the stamp of that state. If the leader rejects it, the member waits for the current state, and checks again.
//   - With auth, a watch waits for the current state.
//   - Without auth, it needs only a confirmation of that from the last disabledAuthLifetime, which AuthEnable outwaits.
//
// See journal/current-auth-state.md.
const (
	disabledAuthLifetime = 600 * time.Millisecond
	// disabledAuthRefreshInterval leaves the rest of the lifetime for a slow round.
	disabledAuthRefreshInterval = 150 * time.Millisecond
	// authEnableDelay allows for clocks that run at different rates.
	authEnableDelay = disabledAuthLifetime * 11 / 10
)

func (a *authorizer) isAtVersion4() bool {
	machine := a.backend.reader.Machine()
	return machine != nil && machine.ClusterVersion() >= version.Cluster4
}

// getRenewalStamp returns auth.NoStamp if the leader may be unable to check one.
func (a *authorizer) getRenewalStamp() auth.Stamp {
	if !a.isAtVersion4() {
		return auth.NoStamp
	}
	return a.loadState().GetStamp()
}

// mayNeedPermission is the rule below cluster version 4. Auth cannot be enabled without the root user.
func (c *call) mayNeedPermission() bool {
	a := c.server.authorizer
	return a.loadState().GetUser(auth.Root) != nil || a.backend.getCredentials(c.ctx).Token != ""
}

// needsCurrentAuthState reports whether a new watch must wait for every acknowledged auth change.
func (c *call) needsCurrentAuthState() bool {
	a := c.server.authorizer
	if !a.isAtVersion4() {
		return c.mayNeedPermission()
	}
	// The state that is loaded next is at least as new as the confirmed one.
	confirmedAt := a.authConfirmedAt.Load()
	return confirmedAt == nil || time.Since(*confirmedAt) >= disabledAuthLifetime || a.loadState().IsEnabled()
}

// confirmDisabledAuth refreshes authConfirmedAt while auth is disabled, until ctx ends.
// The reads overlap, so that a confirmation is at most one interval older than a round trip.
func (s *Server) confirmDisabledAuth(ctx context.Context) {
	var readers sync.WaitGroup
	// A later read that has finished first is replaced by an earlier time, which is safe.
	confirm := func() {
		startTime := time.Now()
		decision, _ := s.member.GetDecision()
		if canServeLocally(decision.Mode) && !s.isAuthEnabled() && s.reader.WaitForAuthChanges(ctx) == nil {
			s.authorizer.authConfirmedAt.Store(&startTime)
		}
	}
	readers.Go(confirm)
	// Members with synchronized clocks then share a round, so that the leader's idle work does not grow with the replicas.
	_ = wait.Sleep(ctx, time.Until(time.Now().Truncate(disabledAuthRefreshInterval).Add(disabledAuthRefreshInterval)))
	ticker := time.NewTicker(disabledAuthRefreshInterval)
	defer ticker.Stop()
	for range disabledAuthLifetime / disabledAuthRefreshInterval {
		readers.Go(func() {
			for {
				select {
				case <-ticker.C:
					confirm()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	readers.Wait()
}

// waitForDisabledAuthToExpire follows the commit of auth enable. It returns once no member relies on an earlier confirmation.
func (a *authorizer) waitForDisabledAuthToExpire(ctx context.Context) error {
	if len(a.backend.reader.GetConfiguration().Members) > 1 && wait.Sleep(ctx, authEnableDelay) != nil {
		return rpctypes.ErrGRPCTimeout
	}
	return nil
}

// queueConfirmation queues a renewal until the member's auth state is current. It does not block.
func (k *keepAliveSession) queueConfirmation(id int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.unconfirmedIDs = append(k.unconfirmedIDs, id)
	if !k.isConfirming {
		k.isConfirming = true
		go k.confirmRenewals()
	}
}

// confirmRenewals takes one read index for all queued renewals, until none is left.
func (k *keepAliveSession) confirmRenewals() {
	for {
		k.mutex.Lock()
		ids := k.unconfirmedIDs
		k.unconfirmedIDs, k.isConfirming = nil, len(ids) > 0
		k.mutex.Unlock()
		if len(ids) == 0 {
			return
		}
		isCurrent := k.call.server.reader.WaitForAuthChanges(k.call.ctx) == nil
		for _, id := range ids {
			if !isCurrent {
				k.recordResponse(renewal{id: id}, apierror.ErrRedirect)
			} else if k.renewIfPermitted(id, auth.NoStamp) != nil {
				return // The stream has been interrupted.
			}
		}
	}
}
