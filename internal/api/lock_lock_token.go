package api

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api/serving"
)

// IssueLockToken implements lockservice.LockTokenAuthority.
func (a *authorizer) IssueLockToken(ctx context.Context, subject []byte) []byte {
	if !wasTokenVerified(ctx) {
		return nil
	}
	return a.tokens.ComputeLockToken(serving.GetToken(ctx), a.prependClusterID(subject))
}

// VerifyLockToken implements lockservice.LockTokenAuthority.
func (a *authorizer) VerifyLockToken(ctx context.Context, subject, lockToken []byte) (context.Context, error) {
	if !a.tokens.VerifyLockToken(serving.GetToken(ctx), a.prependClusterID(subject), lockToken) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return metadata.AppendToOutgoingContext(ctx, verifiedTokenKey, "1"), nil
}

// prependClusterID binds a lock token to this cluster, because a restored one can repeat the revisions in subject.
func (a *authorizer) prependClusterID(subject []byte) []byte {
	return fmt.Appendf(nil, "%x %s", a.backend.newCurrentHeader().ClusterId, subject)
}
