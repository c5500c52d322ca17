package leantransport

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

var errResponseCount = status.Error(codes.Internal, "the server did not send exactly one response to a unary call")

// callBuffers are reused by unary calls.
type callBuffers struct {
	request []byte
	changed chan struct{}
}

var callBufferPool = sync.Pool{New: func() any { return &callBuffers{changed: make(chan struct{}, 1)} }}

// invoke is a grpc.UnaryClientInterceptor that never calls its invoker.
func (t *Transport) invoke(ctx context.Context, method string, request, response any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) (err error) {
	buffers := callBufferPool.Get().(*callBuffers)
	defer callBufferPool.Put(buffers)
	buffers.request, err = proto.MarshalOptions{}.MarshalAppend(buffers.request[:0], request.(proto.Message))
	if err != nil {
		return err
	}
	header := newHeader(ctx, method)
	for {
		connection, _, err := t.pickConnection(ctx)
		if err != nil {
			return err
		}
		stream := connection.StartCall(header, nil, buffers.request, buffers.changed)
		err = receiveResponse(ctx, stream, buffers.changed, response.(proto.Message))
		stream.Close()
		if !errors.Is(err, grpcclient.ErrUnsent) {
			return convertError(err)
		}
	}
}

func newHeader(ctx context.Context, method string) grpcclient.Header {
	header := grpcclient.Header{Method: method}
	header.Deadline, _ = ctx.Deadline()
	fields := header.Metadata[:0]
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	for name, values := range outgoing {
		fields = append(fields, hpack.HeaderField{Name: name, Value: values[0]})
	}
	return header
}

func receiveResponse(ctx context.Context, stream *grpcclient.Stream, changed <-chan struct{}, response proto.Message) error {
	err := receiveMessage(ctx, stream, changed, response)
	if errors.Is(err, io.EOF) {
		return errResponseCount
	}
	if err != nil {
		return err
	}
	surplus, err := receiveBuffer(ctx, stream, changed)
	switch {
	case err == nil:
		surplus.Release()
		return errResponseCount
	case errors.Is(err, io.EOF):
		return nil
	}
	return err
}

func receiveMessage(ctx context.Context, stream *grpcclient.Stream, changed <-chan struct{}, message proto.Message) error {
	buffer, err := receiveBuffer(ctx, stream, changed)
	if err != nil {
		return err
	}
	defer buffer.Release()
	return proto.Unmarshal(buffer.Data, message)
}

func receiveBuffer(ctx context.Context, stream *grpcclient.Stream, changed <-chan struct{}) (*pool.Buffer, error) {
	for {
		event := stream.Receive()
		if event.Message != nil || event.Err != nil {
			return event.Message, event.Err
		}
		if event.LargeBytes > 0 {
			stream.AcceptMessage(event.LargeBytes)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, getContextError(ctx)
		}
	}
}

// convertError gives a transport error the code that grpc-go gives it.
func convertError(err error) error {
	if errors.Is(err, grpcclient.ErrLost) || errors.Is(err, grpcclient.ErrUnsent) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}
