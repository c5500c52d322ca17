package upstream

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// clientStream is a grpcclient.Stream as a grpc.ClientStream.
type clientStream struct {
	stream         *grpcclient.Stream
	link           *link
	ctx            context.Context
	received, sent chan struct{}
	stopClosing    func() bool
	// awaitsData is set for a stream with one request, which is never idle.
	awaitsData bool
	// Each request of a keepalive stream has one response, of which pendingResponseCount are missing.
	isKeepAlive          bool
	pendingResponseCount atomic.Int64
	// borrowed has the data of the last Encoded that was received, or is nil.
	borrowed *pool.Buffer
}

// NewStream opens a stream that ends with ctx. It ignores the metadata of ctx, and options.
func (r *Route) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	if ctx.Err() != nil {
		return nil, convertContextError(ctx)
	}
	s := &clientStream{link: r.link, ctx: ctx, received: make(chan struct{}, 1), sent: make(chan struct{}, 1)}
	header := newHeader(ctx, method, r.metadata, r.proxyValue, 0)
	if err := r.link.placeStream(ctx, func(connection *grpcclient.Connection) {
		s.stream = connection.StartStream(header, s.received, s.sent)
		r.link.cluster.update(func(time.Time) { r.hold.stream, r.hold.connection = s.stream, connection })
	}); err != nil {
		return nil, err
	}
	s.awaitsData, s.isKeepAlive = !description.ClientStreams, method == pb.Lease_LeaseKeepAlive_FullMethodName
	s.stopClosing = context.AfterFunc(ctx, s.stream.Close)
	return s, nil
}

func (s *clientStream) Context() context.Context   { return s.ctx }
func (*clientStream) Header() (metadata.MD, error) { return nil, nil }
func (*clientStream) Trailer() metadata.MD         { return nil }

func (s *clientStream) CloseSend() error {
	s.stream.CloseSend()
	return nil
}

// encodeRequest takes an *Encoded or a proto.Message.
func encodeRequest(message any) ([]byte, error) {
	if encoded, isEncoded := message.(*Encoded); isEncoded {
		return encoded.Data, nil
	}
	data, err := proto.Marshal(message.(proto.Message))
	if err != nil {
		return nil, status.Errorf(codes.Internal, "steadykv: encode a request: %v", err)
	}
	return data, nil
}

// SendMsg returns io.EOF once the stream has ended. RecvMsg has the reason.
func (s *clientStream) SendMsg(message any) error {
	data, err := encodeRequest(message)
	if err != nil {
		return err
	}
	if s.isKeepAlive && s.pendingResponseCount.Add(1) == 1 {
		// Other data satisfies expectResponse too, so RecvMsg repeats it until the response arrives.
		wait.Notify(s.received)
	}
	s.link.expectResponse()
	if !s.stream.Send(data) {
		return io.EOF
	}
	for s.stream.IsSending() {
		<-s.sent
	}
	return nil
}

func (s *clientStream) RecvMsg(message any) error {
	s.borrowed.Release()
	s.borrowed = nil
	encoded, isEncoded := message.(*Encoded)
	var waitDuration time.Duration
	for {
		event := s.stream.Receive()
		if s.isKeepAlive && event.Message != nil {
			s.pendingResponseCount.Add(-1)
		} else if !s.awaitsData && event.Message != nil {
			s.link.recordStreamMessage(len(event.Message.Data))
		}
		switch {
		case event.Message != nil && isEncoded:
			s.borrowed, encoded.Data = event.Message, event.Message.Data
			return nil
		case event.Message != nil:
			return DecodeResponse(event.Message, message)
		case event.Err != nil:
			s.stopClosing()
			s.stream.Close()
			return s.convertError(event.Err)
		case event.LargeBytes > 0:
			if isEncoded && encoded.Reserve != nil {
				if err := encoded.Reserve(event.LargeBytes); err != nil {
					return err
				}
			}
			s.stream.AcceptMessage(event.LargeBytes)
		case s.awaitsData || s.pendingResponseCount.Load() > 0:
			// A fleet's renewals all wait in an outage, so the pings back off as those of a call do.
			interval := min(max(waitDuration, streamPingInterval), maxStreamPingInterval)
			select {
			case <-s.received:
			case <-time.After(interval):
				waitDuration += interval
				s.link.expectResponse()
				s.link.suspectIfStalled(waitDuration)
			}
		default:
			<-s.received
		}
	}
}

func (s *clientStream) convertError(err error) error {
	switch _, hasStatus := status.FromError(err); {
	case hasStatus || errors.Is(err, io.EOF):
		return err
	case s.ctx.Err() != nil:
		return convertContextError(s.ctx)
	}
	return status.Errorf(codes.Unavailable, "steadykv: the proxy lost its stream to a member: %v", err)
}
