package api

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// startWatchServer serves the Watch method with handler until the test ends, and returns an in-process connection to it.
func startWatchServer(t *testing.T, handler grpc.StreamHandler) *grpc.ClientConn {
	t.Helper()
	description := pb.Watch_ServiceDesc.Streams[0]
	description.Handler = handler
	pipe := serving.Pipe{Server: grpcserver.New(grpcserver.Config{Codec: codec{}, Buffers: serving.MessageBuffers, MaxMessageBytes: 1 << 20})}
	pipe.Server.RegisterService(&grpc.ServiceDesc{ServiceName: pb.Watch_ServiceDesc.ServiceName, Streams: []grpc.StreamDesc{description}}, nil)
	if err := pipe.Open(codec{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pipe.Close)
	return pipe.Client
}

// Bug 718: route repeats a call after apierror.ErrRedirect, but the create request has been consumed.
func TestForwardedWatchThatItsPeerRejectsEnds(t *testing.T) {
	const peerID = 2
	peer := startWatchServer(t, func(_ any, stream grpc.ServerStream) error {
		if err := stream.RecvMsg(new(pb.WatchRequest)); err != nil {
			return err
		}
		return apierror.ErrRedirect
	})
	// A zero Member stays in ModeUnavailable, so waitForRecall cannot cause errStreamMoved.
	s := &Server{routes: new(routeMonitor), backend: newMemberBackend(new(config.Config), new(member.Member)), member: new(member.Member)}
	s.routes.state.Store(new(routeState))
	watchMethod := &method{fullName: pb.Watch_Watch_FullMethodName, stream: pb.Watch_ServiceDesc.Streams[0]}
	client := startWatchServer(t, func(_ any, stream grpc.ServerStream) error {
		c := &call{Call: stream.(*grpcserver.Call), server: s, method: watchMethod, ctx: stream.Context()}
		return c.forwardEncoded(peerID, peer)
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := pb.NewWatchClient(client).Watch(ctx)
	if err != nil {
		t.Fatal(err)
	}
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}}
	if err := stream.Send(request); err != nil {
		t.Fatal(err)
	}
	if _, err := stream.Recv(); !errors.Is(err, errStreamMoved) {
		t.Errorf("the forwarded stream ended with %v, expected %v", err, errStreamMoved)
	}
}
