// Package gateway translates etcd's JSON API under /v3/ into gRPC calls.
package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/client/lockservice"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// CommonNameKey is the metadata key of the name in the caller's verified certificate.
// A server may trust it only from a Gateway or a peer.
const CommonNameKey = "steadykv-common-name-bin"

// readPaths has the calls with one request that never write.
var readPaths = map[string]bool{
	"/v3/kv/range": true, "/v3/cluster/member/list": true, "/v3/election/leader": true, "/v3/election/observe": true,
	"/v3/lease/timetolive": true, "/v3/kv/lease/timetolive": true, "/v3/lease/leases": true, "/v3/kv/lease/leases": true,
	"/v3/maintenance/status": true, "/v3/maintenance/hash": true, "/v3/maintenance/hashkv": true, "/v3/maintenance/snapshot": true,
	"/v3/auth/status": true, "/v3/auth/authenticate": true,
	"/v3/auth/user/get": true, "/v3/auth/user/list": true, "/v3/auth/role/get": true, "/v3/auth/role/list": true,
}

// Config holds the parameters of New.
type Config struct {
	// Conn leads to a server that trusts the credentials in its metadata.
	Conn  *grpc.ClientConn
	Locks *lockservice.Service
	// Responses is the budget of the responses that are being written.
	Responses    *admission.SizedBudget
	MaxBodyBytes int
}

// Gateway serves the JSON API.
type Gateway struct {
	config Config
	mux    *runtime.ServeMux
	// requests maps the ID of each open Request to it.
	requests     sync.Map
	requestCount atomic.Uint64
}

// Caller describes the connection and the arrival of a JSON request.
type Caller struct {
	Account       *admission.Account
	CommonName    string
	ClientAddress string
	Arrival       grpcserver.Arrival
	// DetectCloses cancels the HTTP/1 requests whose clients have closed their connections.
	DetectCloses func()
}

// metadataKey is the context key of the metadata.MD that the Gateway adds to a call.
type metadataKey struct{}

// New returns a Gateway for all of etcd's services.
func New(config Config) (*Gateway, error) {
	g := &Gateway{config: config, mux: runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonMarshaler{&runtime.JSONPb{
			MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
			UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
		}}),
		runtime.WithForwardResponseOption(prepareJSONResponse),
		// No other header becomes metadata, so a client cannot supply CommonNameKey.
		runtime.WithIncomingHeaderMatcher(func(header string) (string, bool) {
			key, _ := strings.CutPrefix(strings.ToLower(header), "grpc-metadata-")
			return key, key == rpctypes.MetadataRequireLeaderKey || key == rpctypes.TokenFieldNameGRPC
		}),
		runtime.WithMetadata(func(_ context.Context, request *http.Request) metadata.MD {
			return request.Context().Value(metadataKey{}).(metadata.MD)
		}),
	)}
	ctx, client := context.Background(), config.Conn
	return g, errors.Join(
		config.Locks.RegisterJSONHandlers(g.mux),
		gw.RegisterKVHandler(ctx, g.mux, client),
		gw.RegisterLeaseHandler(ctx, g.mux, client),
		gw.RegisterClusterHandler(ctx, g.mux, client),
		gw.RegisterMaintenanceHandler(ctx, g.mux, client),
		gw.RegisterAuthHandler(ctx, g.mux, client),
		g.registerStreamHandlers(), // The last handler of a path takes precedence.
	)
}

// ServeRequest also accepts the prefixes /v3alpha/ and /v3beta/ of older clients.
func (g *Gateway) ServeRequest(writer http.ResponseWriter, request *http.Request, caller Caller) {
	_, rest, _ := strings.Cut(request.URL.Path[1:], "/")
	class := admission.CallWorking
	path := "/v3/" + rest
	isStream := path == watchPath || path == keepAlivePath
	mayWrite := !isStream && !readPaths[path] && request.Method == http.MethodPost
	// The generated handlers would count the timeout only from the end of the wait for memory and a processor.
	timeout, hasTimeout := grpcserver.ParseTimeout(request.Header.Get("Grpc-Timeout"))
	if hasTimeout {
		deadline := time.Now().Add(timeout)
		if mayWrite {
			deadline = caller.Arrival.GetDeadline(timeout)
		}
		ctx, cancel := context.WithDeadline(request.Context(), deadline)
		defer cancel()
		request = request.WithContext(ctx)
	}
	counted := &Request{
		ResponseWriter: writer, ctx: request.Context(), responses: g.config.Responses, Caller: caller,
		body: request.Body, maxBodyBytes: g.config.MaxBodyBytes, isHTTP1: request.ProtoMajor == 1,
	}
	if isStream {
		counted.startStream()
		defer counted.finishStream()
	} else {
		counted.body = http.MaxBytesReader(writer, request.Body, int64(counted.maxBodyBytes))
		if request.ContentLength >= 0 {
			counted.maxBodyBytes = int(min(request.ContentLength, int64(counted.maxBodyBytes)))
		}
	}
	// Open watches must not take the share of renewals. Those in a body of known length end when they are answered.
	if path == watchPath || strings.HasPrefix(rest, "lock/") || strings.HasPrefix(rest, "election/") {
		class = admission.CallWaiting
	} else if isStream && request.ContentLength < 0 {
		class = admission.CallRenewing
	}
	g.registerRequest(counted)
	defer g.finishRequest(counted)
	request = request.WithContext(context.WithValue(request.Context(), metadataKey{}, metadata.Pairs(CommonNameKey, caller.CommonName, requestKey, counted.id)))
	request.URL.Path, request.URL.RawPath, request.Body = path, "", counted
	err := counted.memory.Open(caller.Account, class, grpcserver.HTTPCallBytes)
	if err == nil && !isStream {
		// The generated handlers would report a rejection as a malformed request.
		var body []byte
		if body, err = io.ReadAll(counted); err == nil && mayWrite {
			caller.DetectCloses()
			err = caller.Arrival.ConfirmWrite(timeout)
		}
		if err == nil {
			err = counted.waitForProcessor(int64(len(body)))
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	if err == nil {
		g.mux.ServeHTTP(counted, request)
		return
	}
	_, marshaler := runtime.MarshalerForRequest(g.mux, request)
	runtime.HTTPError(request.Context(), g.mux, marshaler, writer, request, convertBodyError(err))
}

// convertBodyError returns a status error for a failure to read or decode a body.
func convertBodyError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	return status.Error(codes.InvalidArgument, err.Error())
}
