package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"steadykv/internal/admission"
	"steadykv/internal/grpcserver"
)

// Static flow-control windows avoid the pings with which a gRPC client estimates the bandwidth.
const (
	streamWindowBytes     = 1 << 20
	connectionWindowBytes = 4 << 20
	// pipeWindowBytes bounds what the gateway holds for a client that does not read.
	pipeWindowBytes = 64 << 10
)

// gateway translates the JSON API under /v3/ into gRPC calls over an in-process pipe.
type gateway struct {
	mux    *runtime.ServeMux
	client *grpc.ClientConn
	server *grpcserver.Server
	// requests maps the ID of each open gatewayRequest to it.
	requests     sync.Map
	requestCount atomic.Uint64
}

// newGateway takes over server, which must trust the credentials in its metadata.
func newGateway(server *grpcserver.Server, schema lockSchema) (*gateway, error) {
	client, err := newInternalClient(func(context.Context, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		server.AddConnection(context.Background(), serverEnd)
		return clientEnd, nil
	}, grpc.WithStaticStreamWindowSize(pipeWindowBytes))
	if err != nil {
		return nil, err
	}
	g := &gateway{client: client, server: server, mux: runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonMarshaler{&runtime.JSONPb{
			MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
			UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
		}}),
		// No other header becomes metadata, so a client cannot supply commonNameKey.
		runtime.WithIncomingHeaderMatcher(func(header string) (string, bool) {
			key, _ := strings.CutPrefix(strings.ToLower(header), "grpc-metadata-")
			return key, key == rpctypes.MetadataRequireLeaderKey || key == rpctypes.TokenFieldNameGRPC
		}),
		runtime.WithMetadata(func(_ context.Context, request *http.Request) metadata.MD {
			return metadata.Pairs(commonNameKey, getHTTPConnection(request).GetCommonName(), gatewayRequestKey, request.Header.Get(gatewayRequestKey))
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
	return grpc.NewClient("passthrough:///steadykv", append([]grpc.DialOption{
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	}, options...)...)
}

// serveGateway also accepts the prefixes /v3alpha/ and /v3beta/ of older clients.
func (s *Server) serveGateway(writer http.ResponseWriter, request *http.Request) {
	_, rest, _ := strings.Cut(request.URL.Path[1:], "/")
	g, class := s.gateway, admission.CallWorking
	counted := &gatewayRequest{
		ResponseWriter: writer, ctx: request.Context(), responses: s.clients.Responses, account: &getHTTPConnection(request).account,
		body: request.Body, maxBodyBytes: s.getMaxBodyBytes(), mayWait: request.ProtoMajor == 1,
	}
	if request.ContentLength >= 0 {
		counted.maxBodyBytes = int(min(request.ContentLength, int64(counted.maxBodyBytes)))
	}
	isStream := rest == "watch" || rest == "lease/keepalive"
	if isStream {
		// These calls read further requests after they have begun to respond.
		_ = http.NewResponseController(writer).EnableFullDuplex()
		counted.maxBodyBytes = 0
	}
	if isStream || strings.HasPrefix(rest, "lock/") || strings.HasPrefix(rest, "election/") {
		class = admission.CallWaiting
	}
	g.registerRequest(counted)
	defer g.finishRequest(counted)
	request.URL.Path, request.URL.RawPath, request.Body = "/v3/"+rest, "", counted
	request.Header.Set(gatewayRequestKey, counted.id)
	err := counted.memory.Open(counted.account, class, grpcserver.HTTPCallBytes)
	if err == nil && !isStream {
		// The generated handlers would report a refusal as a malformed request.
		var body []byte
		body, err = io.ReadAll(counted)
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	if err == nil {
		g.mux.ServeHTTP(counted, request)
		return
	}
	if _, isStatus := status.FromError(err); !isStatus {
		err = status.Error(codes.InvalidArgument, err.Error())
	}
	_, marshaler := runtime.MarshalerForRequest(g.mux, request)
	runtime.HTTPError(request.Context(), g.mux, marshaler, writer, request, err)
}

// getMaxBodyBytes returns the limit of an HTTP request's body.
func (s *Server) getMaxBodyBytes() int {
	return jsonExpansionFactor * (s.config.MaxRequestBytes + messageOverheadBytes)
}

func (g *gateway) close() {
	g.client.Close()
	g.server.Stop()
}
