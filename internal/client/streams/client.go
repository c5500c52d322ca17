// Package streams serves a client's streaming calls from one member after another. The proxy and the Go package share it.
package streams

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/client/upstream"
)

// errClusterReplaced leaves it to the client whether to resume in the history of another cluster.
var errClusterReplaced = status.Error(codes.Unavailable, "steadykv: the cluster of this stream was replaced")

// Client is the caller of one stream.
type Client interface {
	// GetMetadata is called for each member, so its token may change.
	GetMetadata() upstream.Metadata
	// SendResponse passes on the concatenation of head and tail, and retains neither. It blocks while the client does not read.
	SendResponse(head, tail []byte) error
	// ReserveResponse is upstream.Encoded.Reserve. ReleaseResponse follows when the response is no longer held.
	ReserveResponse(byteCount int) error
	ReleaseResponse()
	// GetCause returns why the client takes no more responses, or nil. It is set once SendResponse has failed.
	GetCause() error
}

// Call is one streaming call.
type Call struct {
	Cluster *upstream.Cluster
	Client  Client
}

// memberStream is the counterpart of a Call on one member. It is a watchrelay.Upstream.
type memberStream struct {
	client   Client
	stream   grpc.ClientStream
	response upstream.Encoded
}

// openMemberStream returns a stream that ends with ctx.
func (c Call) openMemberStream(ctx context.Context, route *upstream.Route, method string, hasClientStream bool) (*memberStream, error) {
	stream, err := route.NewStream(ctx, &grpc.StreamDesc{ClientStreams: hasClientStream}, method)
	return &memberStream{c.Client, stream, upstream.Encoded{Reserve: c.Client.ReserveResponse}}, err
}

func (s *memberStream) Send(request []byte) { _ = s.stream.SendMsg(&upstream.Encoded{Data: request}) }

func (s *memberStream) Receive() ([]byte, error) {
	s.response.Data = nil
	s.client.ReleaseResponse()
	err := s.stream.RecvMsg(&s.response)
	return s.response.Data, err
}

// followRoutes calls serve with one route after another, while it fails because of the route's member and canMove.
func (c Call) followRoutes(ctx context.Context, serve func(*upstream.Route) (canMove bool, err error)) error {
	for previous := (*upstream.Route)(nil); ; {
		route, err := c.Cluster.OpenRoute(ctx, c.Client.GetMetadata())
		if err != nil {
			return err
		}
		if previous != nil && previous.GetClusterID() != route.GetClusterID() {
			route.Close()
			return errClusterReplaced
		} else if previous != nil {
			route.InheritHold(previous)
		}
		previous = route
		canMove, err := serve(route)
		shouldMove := canMove && err != nil && ctx.Err() == nil && c.Client.GetCause() == nil && route.ShouldMove(err)
		route.Close()
		c.Client.ReleaseResponse()
		if !shouldMove {
			return err
		}
		c.Cluster.CountStreamMove()
	}
}
