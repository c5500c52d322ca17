package serving

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// Static flow-control windows avoid the pings with which a gRPC client estimates the bandwidth.
const (
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
)

// Pipe is the in-process connection on which the gateway, the lock service and watch relays call their own server.
type Pipe struct {
	Client *grpc.ClientConn
	// Server must be set before the first call.
	Server *grpcserver.Server
	// callers maps the value of pipeCallerKey in each open call to a context.Context.
	callers   sync.Map
	callCount atomic.Uint64
}

// Open sets Client, which connects at its first call.
func (p *Pipe) Open(codec encoding.CodecV2) (err error) {
	p.Client, err = NewInternalClient(codec, func(context.Context, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		p.Server.AddConnection(context.Background(), serverEnd)
		return clientEnd, nil
	}, grpc.WithStaticStreamWindowSize(gateway.WindowBytes), grpc.WithUnaryInterceptor(p.interceptUnary), grpc.WithStreamInterceptor(p.interceptStream))
	return err
}

// Close ends all calls, and waits for their handlers.
func (p *Pipe) Close() {
	p.Client.Close()
	p.Server.Stop()
}

// NewInternalClient returns a gRPC client whose connections come from dial.
func NewInternalClient(codec encoding.CodecV2, dial func(context.Context, string) (net.Conn, error), options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///steadykv", append([]grpc.DialOption{
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	}, options...)...)
}
