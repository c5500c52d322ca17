package proxy

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/kv/auth/claims"
)

// NeedsLockToken implements lockservice.LockTokenClient.
func (s *Server) NeedsLockToken(ctx context.Context) bool {
	return claims.IsExpiringJWT(serving.GetToken(ctx))
}

// CallMember implements lockservice.LockTokenClient. The start of a stop ends the call. One that
// begins later deletes the key of a call that the stop has ended, and continues until Close.
func (s *Server) CallMember(ctx context.Context, fullMethodName string, request, response proto.Message) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if s.stopping.Err() == nil {
		defer context.AfterFunc(s.stopping, func() { cancel(upstream.ErrClosed) })()
	}
	for {
		route, err := s.cluster.OpenRoute(ctx, upstream.Metadata{Token: serving.GetToken(ctx)})
		if err != nil {
			return err
		}
		// Without ClientStreams, a long wait would count as a stall of the member.
		stream, err := route.NewStream(route.Context(), &grpc.StreamDesc{ClientStreams: true}, fullMethodName)
		if err == nil {
			_ = errors.Join(stream.SendMsg(request), stream.CloseSend()) // RecvMsg reports a failure with its status.
			err = stream.RecvMsg(response)
		}
		shouldMove := err != nil && route.ShouldMove(err)
		route.Close()
		if !shouldMove {
			return err
		}
	}
}
