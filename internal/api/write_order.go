package api

import (
	"context"

	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// This file carries what keeps an abandoned write behind no later one across the hops between a client and the
// proposing member: the deadline (see replica/deadlines.go), and a proxy's requestid.Fence.

// forwardedDeadlineKey has the result of member.FormatForwardedDeadline. Only a peer may supply it.
const forwardedDeadlineKey = "steadykv-deadline"

// inheritDeadline gives a call that has taken an internal hop the deadline of the original call.
func (c *call) inheritDeadline() {
	switch c.origin {
	case originGateway:
		c.ctx, _ = c.server.pipe.JoinCaller(c.ctx)
	case originPeer:
		if text, hasDeadline := grpcserver.GetMetadata(c.ctx).Lookup(forwardedDeadlineKey); hasDeadline {
			c.ctx = member.WithForwardedDeadline(c.ctx, text)
		}
	}
}

// forwardWriteOrder adds the deadline of ctx and the call's fence and client ID to a unary call to peerID.
func (c *call) forwardWriteOrder(ctx context.Context, peerID uint64) context.Context {
	deadline, _ := ctx.Deadline()
	return metadata.AppendToOutgoingContext(ctx,
		forwardedDeadlineKey, c.server.member.FormatForwardedDeadline(peerID, deadline),
		requestid.ClientIDKey, grpcserver.GetMetadata(c.ctx).Get(requestid.ClientIDKey),
		requestid.FenceKey, grpcserver.GetMetadata(c.ctx).Get(requestid.FenceKey))
}

// getFence returns the zero value unless the call of ctx has a fence, and the cluster version supports it.
func (s *backend) getFence(ctx context.Context) (requestid.Fence, error) {
	text := grpcserver.GetMetadata(ctx).Get(requestid.FenceKey)
	if text == "" || !s.proposer.OrdersAbandonedWrites() {
		return requestid.Fence{}, nil
	}
	return requestid.ParseFence(text)
}
