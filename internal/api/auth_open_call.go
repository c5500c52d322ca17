package api

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/kv/auth"
)

// A client cannot replace the token of an open call. Once a member has verified it, the calls that the member
// makes to continue that call ignore its expiry. Its signature, password and permissions are checked as ever.

// verifiedTokenKey marks those calls. Like gateway.CommonNameKey, it is trusted only from the pipe and from peers.
const verifiedTokenKey = "steadykv-verified-token"

// tokenRecordKey is the context key of an open call's *atomic.Bool, which verifyToken sets.
type tokenRecordKey struct{}

func withTokenRecord(ctx context.Context) context.Context {
	return context.WithValue(ctx, tokenRecordKey{}, new(atomic.Bool))
}

func wasTokenVerified(ctx context.Context) bool {
	record, _ := ctx.Value(tokenRecordKey{}).(*atomic.Bool)
	return record != nil && record.Load()
}

func (a *authorizer) verifyToken(ctx context.Context, current *auth.State, presented credentials) (auth.Identity, error) {
	token, now := strings.TrimPrefix(presented.Token, "Bearer "), time.Now()
	identity, err := a.tokens.Verify(current, token, now)
	if err != nil && presented.IgnoresExpiry {
		identity, err = a.tokens.VerifyIgnoringExpiry(current, token, now)
	}
	if record, isOpenCall := ctx.Value(tokenRecordKey{}).(*atomic.Bool); isOpenCall && err == nil {
		record.Store(true)
	}
	return identity, err
}

// delegateOpenCall is delegateCredentials for the calls that continue the open call of ctx.
func (s *Server) delegateOpenCall(ctx context.Context) context.Context {
	if !wasTokenVerified(ctx) && s.getCredentials(ctx).Token != "" {
		// The delegated call checks the user, and reports a failure.
		if _, err := s.authorizer.checkLocally(ctx, acceptAnyUser); err != nil && !wasTokenVerified(ctx) {
			_, _ = s.authorizer.checkLinearizably(ctx, acceptAnyUser)
		}
	}
	delegated := s.delegateCredentials(ctx)
	if wasTokenVerified(ctx) {
		return metadata.AppendToOutgoingContext(delegated, verifiedTokenKey, "1")
	}
	return delegated
}

// checkRelayedCreation returns an error if request creates a watch with an expired JWT, which the upstream would accept.
func (c *call) checkRelayedCreation(request []byte) error {
	var decoded pb.WatchRequest
	a := c.server.authorizer
	if !a.tokens.HasFixedExpiry() || !wasTokenVerified(c.ctx) || decodeRequest(request, &decoded) != nil || decoded.GetCreateRequest() == nil {
		return nil
	}
	if !c.server.isAuthEnabled() {
		return nil
	}
	// The upstream checks the user, whose creation or new password this member may not have applied.
	_, err := a.identify(c.ctx, a.loadState())
	return err
}
