package api

import (
	"context"
	"math"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"steadykv/internal/gateway"
	"steadykv/internal/grpcserver"
)

// Static flow-control windows avoid the pings with which a gRPC client estimates the bandwidth.
const (
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
)

// pipe is the in-process connection on which the gateway, the lock service and watch relays call this member.
type pipe struct {
	client *grpc.ClientConn
	// server must be set before the first call.
	server *grpcserver.Server
}

func (p *pipe) open() (err error) {
	p.client, err = newInternalClient(func(context.Context, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		p.server.AddConnection(context.Background(), serverEnd)
		return clientEnd, nil
	}, grpc.WithStaticStreamWindowSize(gateway.WindowBytes))
	return err
}

func (p *pipe) close() {
	p.client.Close()
	p.server.Stop()
}

// newInternalClient returns a gRPC client whose connections come from dial.
func newInternalClient(dial func(context.Context, string) (net.Conn, error), options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///steadykv", append([]grpc.DialOption{
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	}, options...)...)
}
