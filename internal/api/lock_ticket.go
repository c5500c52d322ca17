package api

import (
	"context"
	"crypto/hmac"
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
	return a.computeTicket(ctx, subject)
}

// VerifyTicket implements lockservice.TicketAuthority.
func (a *authorizer) VerifyTicket(ctx context.Context, subject, ticket []byte) (context.Context, error) {
	if len(ticket) == 0 || !hmac.Equal(ticket, a.computeTicket(ctx, subject)) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return metadata.AppendToOutgoingContext(ctx, verifiedTokenKey, "1"), nil
}

// computeTicket covers the cluster ID, because a restored cluster can repeat the revisions in subject.
func (a *authorizer) computeTicket(ctx context.Context, subject []byte) []byte {
	return a.tokens.ComputeLockTicket(serving.GetToken(ctx), fmt.Appendf(nil, "%x %s", a.backend.newCurrentHeader().ClusterId, subject))
}
