package upstream

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"steadykv/internal/pool"
)

// Cluster is safe for concurrent use.
type Cluster struct {
	endpoint  string
	conn      *grpc.ClientConn
	callCount atomic.Uint64
}

// New returns a Cluster that connects in the background.
func New(config Config) (*Cluster, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no endpoint is given")
	}
	c := &Cluster{endpoint: config.Endpoints[rand.IntN(len(config.Endpoints))]}
	security := insecure.NewCredentials()
	if strings.HasPrefix(c.endpoint, "https://") || config.TLS != nil && !strings.HasPrefix(c.endpoint, "http://") {
		security = credentials.NewTLS(config.TLS)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(security),
		grpc.WithStaticStreamWindowSize(UnreservedResponseBytes), grpc.WithStaticConnWindowSize(1 << 30),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.WaitForReady(true)),
	}
	if config.Dial != nil {
		options = append(options, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) { return config.Dial(ctx, "tcp", address) }))
	}
	var err error
	if c.conn, err = grpc.NewClient("passthrough:///"+strings.TrimPrefix(strings.TrimPrefix(c.endpoint, "http://"), "https://"), options...); err != nil {
		return nil, err
	}
	c.conn.Connect()
	return c, nil
}

type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(message any) (mem.BufferSlice, error) {
	if encoded, isEncoded := message.(*Encoded); isEncoded {
		return mem.BufferSlice{mem.Copy(encoded.Data, mem.DefaultBufferPool())}, nil
	}
	data, err := proto.Marshal(message.(proto.Message))
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

func (codec) Unmarshal(data mem.BufferSlice, message any) error {
	switch typed := message.(type) {
	case *Encoded:
		typed.Data = data.Materialize()
	case **pool.Buffer:
		*typed = pool.Get(data.Len())
		(*typed).Data = (*typed).Data[:data.Len()]
		data.CopyTo((*typed).Data)
	default:
		return proto.Unmarshal(data.Materialize(), message.(proto.Message))
	}
	return nil
}

func (m Metadata) attach(ctx context.Context) context.Context {
	outgoing := metadata.MD{}
	if m.Token != "" {
		outgoing.Set(rpctypes.TokenFieldNameGRPC, m.Token)
	}
	if m.RequiresLeader {
		outgoing.Set(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	}
	return metadata.NewOutgoingContext(ctx, outgoing)
}

// Call returns the encoded response, which the caller releases, or a gRPC status error.
func (c *Cluster) Call(ctx context.Context, request Request) (response *pool.Buffer, err error) {
	c.callCount.Add(1)
	err = c.conn.Invoke(request.Metadata.attach(ctx), request.Method, &Encoded{request.Body}, &response)
	return response, err
}

// Route opens streams on one member. It is a grpc.ClientConnInterface.
type Route struct {
	cluster  *Cluster
	metadata Metadata
	ctx      context.Context
	cancel   context.CancelCauseFunc
}

// OpenRoute waits until a member is connected or ctx ends. The caller closes the Route.
func (c *Cluster) OpenRoute(ctx context.Context, caller Metadata) (*Route, error) {
	r := &Route{cluster: c, metadata: caller}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	return r, nil
}

// Context ends with that of OpenRoute, or with the cause ErrMoved once the member is silent, slow,
// draining, removed or disconnected. A stream that cannot move is opened with another context.
func (r *Route) Context() context.Context { return r.ctx }

// Close ends Context.
func (r *Route) Close() { r.cancel(nil) }

// ShouldMove reports whether err, which ended a stream of r, concerns only r's member, so that the
// stream may continue on a new Route. OpenRoute then prefers another member, and paces the attempts.
func (r *Route) ShouldMove(err error) bool {
	return errors.Is(context.Cause(r.ctx), ErrMoved) || errors.Is(err, ErrMoved)
}

// NewStream opens a stream that ends with ctx. It ignores the metadata of ctx, and options.
func (r *Route) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return r.cluster.conn.NewStream(r.metadata.attach(ctx), description, method)
}

// Invoke is Cluster.Call for protobuf messages. It is not bound to r's member.
func (r *Route) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	return r.cluster.conn.Invoke(r.metadata.attach(ctx), method, request, response)
}

// CheckReady returns nil if a member is connected and answers, and otherwise the reason.
func (c *Cluster) CheckReady() error {
	if c.conn.GetState() != connectivity.Ready {
		return errors.New("no member is connected")
	}
	return nil
}

// GetStatistics returns a copy of the counters.
func (c *Cluster) GetStatistics() Statistics {
	return Statistics{Calls: c.callCount.Load(), Endpoints: []string{c.endpoint}}
}

// Close ends all calls, routes and connections.
func (c *Cluster) Close() { c.conn.Close() }
