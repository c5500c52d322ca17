package leantransport

import (
	"context"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// clientStream implements grpc.ClientStream, without metadata from the server.
type clientStream struct {
	ctx            context.Context
	stream         *grpcclient.Stream
	received, sent chan struct{}
	// request is in use while stream.IsSending.
	request []byte
}

// openStream is a grpc.StreamClientInterceptor that never calls its streamer. The caller must cancel ctx.
func (t *Transport) openStream(ctx context.Context, _ *grpc.StreamDesc, _ *grpc.ClientConn, method string, _ grpc.Streamer, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	connection, e, err := t.pickConnection(ctx)
	if err != nil {
		return nil, err
	}
	s := &clientStream{
		ctx:      peer.NewContext(ctx, &peer.Peer{Addr: e}),
		received: make(chan struct{}, 1),
		sent:     make(chan struct{}, 1),
	}
	s.stream = connection.StartStream(newHeader(ctx, method), s.received, s.sent)
	context.AfterFunc(ctx, s.stream.Close)
	return s, nil
}

func (s *clientStream) Context() context.Context     { return s.ctx }
func (s *clientStream) Header() (metadata.MD, error) { return nil, nil }
func (s *clientStream) Trailer() metadata.MD         { return nil }

func (s *clientStream) CloseSend() error {
	s.stream.CloseSend()
	return nil
}

// SendMsg returns io.EOF after the end of the stream. RecvMsg then has the cause.
func (s *clientStream) SendMsg(message any) (err error) {
	for s.stream.IsSending() {
		<-s.sent // The end of ctx closes the stream, which notifies sent.
	}
	s.request, err = proto.MarshalOptions{}.MarshalAppend(s.request[:0], message.(proto.Message))
	if err == nil && !s.stream.Send(s.request) {
		return io.EOF
	}
	return err
}

func (s *clientStream) RecvMsg(message any) error {
	return convertError(receiveMessage(s.ctx, s.stream, s.received, message.(proto.Message)))
}
