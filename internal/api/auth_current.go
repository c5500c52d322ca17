package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/auth"
)

var errAuthStateUnknown = status.Error(codes.Unavailable, "steadykv: the member has no current auth state to check the caller; see `steadykv status`")

// serveLocalRead is serveRead for a call that is answered in every mode. A member
// that has not received its data cannot tell by itself whether auth is enabled.
func serveLocalRead[Request, Response any](ctx context.Context, a *authorizer, check permissionCheck, read handler[Request, Response], request *Request) (*Response, error) {
	if machine := a.backend.member.Machine(); machine == nil || machine.Applied().Index == 0 || machine.IsImporting() && !machine.Auth().IsEnabled() {
		if err := a.backend.member.WaitLinearizable(ctx); err != nil {
			return nil, err
		}
	}
	return serveRead(ctx, a, check, read, request)
}

// needsCurrentAuthState reports whether a new watch or a renewal must wait for every acknowledged auth change.
// Auth cannot be enabled without the root user, so a cluster that has none does not wait.
func (c *call) needsCurrentAuthState() bool {
	a := c.server.authorizer
	return a.loadState().GetUser(auth.Root) != nil || a.backend.getCredentials(c.ctx).Token != ""
}

// queueConfirmation queues a renewal until the member's auth state is current. It does not block.
func (k *keepAliveSession) queueConfirmation(id int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.unconfirmedIDs = append(k.unconfirmedIDs, id); !k.isConfirming {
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
		isCurrent := k.call.server.member.WaitForAuthChanges(k.call.ctx) == nil
		for _, id := range ids {
			if !isCurrent {
				k.recordAnswer(renewal{id: id}, apierror.ErrRedirect)
			} else if k.renewIfPermitted(id) != nil {
				return // The stream has been interrupted.
			}
		}
	}
}
