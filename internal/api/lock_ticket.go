package api

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api/serving"
)

// IssueTicket implements lockservice.TicketAuthority.
func (a *authorizer) IssueTicket(ctx context.Context, subject []byte) []byte {
	if !wasTokenVerified(ctx) {
		return nil
	}
	return a.tokens.ComputeLockTicket(serving.GetToken(ctx), a.prependClusterID(subject))
}

// VerifyTicket implements lockservice.TicketAuthority.
func (a *authorizer) VerifyTicket(ctx context.Context, subject, ticket []byte) (context.Context, error) {
	if !a.tokens.VerifyLockTicket(serving.GetToken(ctx), a.prependClusterID(subject), ticket) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return metadata.AppendToOutgoingContext(ctx, verifiedTokenKey, "1"), nil
}

// prependClusterID binds a ticket to this cluster, because a restored one can repeat the revisions in subject.
func (a *authorizer) prependClusterID(subject []byte) []byte {
	return fmt.Appendf(nil, "%x %s", a.backend.newCurrentHeader().ClusterId, subject)
}
