package api

import (
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	"steadykv/internal/grpcserver"
)

// Static flow-control windows avoid the pings with which a gRPC client estimates the bandwidth.
const (
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
)

// gateway translates the JSON API under /v3/ into gRPC calls over an in-process pipe.
type gateway struct {
	mux    *runtime.ServeMux
	client *grpc.ClientConn
	server *grpcserver.Server
}

// newGateway takes over server, which must trust the credentials in its metadata.
func newGateway(server *grpcserver.Server, schema lockSchema) (*gateway, error) {
	client, err := newInternalClient(func(context.Context, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		server.AddConnection(context.Background(), serverEnd)
		return clientEnd, nil
	})
	if err != nil {
		return nil, err
	}
	g := &gateway{client: client, server: server, mux: runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &runtime.JSONPb{
			MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
			UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
		}),
		// No other header becomes metadata, so a client cannot supply commonNameKey.
		runtime.WithIncomingHeaderMatcher(func(header string) (string, bool) {
			key, _ := strings.CutPrefix(strings.ToLower(header), "grpc-metadata-")
			return key, key == rpctypes.MetadataRequireLeaderKey || key == rpctypes.TokenFieldNameGRPC
		}),
		runtime.WithMetadata(func(_ context.Context, request *http.Request) metadata.MD {
			return metadata.Pairs(commonNameKey, getHTTPConnection(request).GetCommonName())
		}),
	)}
	for _, m := range lockMethods {
		if err := g.mux.HandlePath(http.MethodPost, m.getPath(), g.newLockHandler(schema, m)); err != nil {
			return nil, err
		}
	}
	ctx := context.Background()
	return g, errors.Join(
		gw.RegisterKVHandler(ctx, g.mux, client),
		gw.RegisterWatchHandler(ctx, g.mux, client),
		gw.RegisterLeaseHandler(ctx, g.mux, client),
		gw.RegisterClusterHandler(ctx, g.mux, client),
		gw.RegisterMaintenanceHandler(ctx, g.mux, client),
		gw.RegisterAuthHandler(ctx, g.mux, client),
	)
}

// newInternalClient returns a gRPC client whose connections come from dial.
func newInternalClient(dial func(context.Context, string) (net.Conn, error), options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///steadykv", append(options,
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)...)
}

// ServeHTTP also accepts the prefixes /v3alpha/ and /v3beta/ of older clients.
func (g *gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, rest, _ := strings.Cut(request.URL.Path[1:], "/")
	request.URL.Path, request.URL.RawPath = "/v3/"+rest, ""
	if rest == "watch" || rest == "lease/keepalive" {
		// These calls read further requests after they have begun to respond.
		_ = http.NewResponseController(writer).EnableFullDuplex()
	}
	g.mux.ServeHTTP(writer, request)
}

func (g *gateway) close() {
	g.client.Close()
	g.server.Stop()
}
