// Package lockservice implements etcd's Lock and Election services on KV, Lease and Watch calls.
package lockservice

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// Service is a client of the server on which its methods are registered, or the part of a client that runs CallLocally.
type Service struct {
	conn          grpc.ClientConnInterface
	schema        lockSchema
	deletionSlots *semaphore.Weighted
	// A member sets LockTokenAuthority, and a proxy LockTokenClient, before ListMethods.
	LockTokenAuthority LockTokenAuthority
	LockTokenClient    LockTokenClient
	// PendingDeletions is nil in a server.
	PendingDeletions *PendingDeletions
}

// New returns a Service that makes its calls on conn.
func New(conn grpc.ClientConnInterface) (*Service, error) {
	schema, err := newLockSchema()
	return &Service{conn: conn, schema: schema, deletionSlots: semaphore.NewWeighted(maxBackgroundDeletions)}, err
}

// WithClient returns a Service that makes its calls on conn, and shares the bound on deletions with s.
func (s *Service) WithClient(conn grpc.ClientConnInterface, lockTokenClient LockTokenClient) *Service {
	return &Service{conn: conn, schema: s.schema, deletionSlots: s.deletionSlots, LockTokenClient: lockTokenClient}
}

// Method is one gRPC method. A unary one has a stream handler too.
type Method struct {
	ServiceName string
	Stream      grpc.StreamDesc
	// MayWait is false for a method that waiting calls need, and whose memory they must therefore not take.
	MayWait bool
}

// ListMethods returns the methods of both services. delegate converts the context of a
// call into that of the calls that are made with its credentials.
func (s *Service) ListMethods(delegate func(context.Context) context.Context) (methods []Method) {
	served := lockMethods
	if s.LockTokenAuthority != nil {
		served = slices.Concat(lockMethods, lockTokenMethods)
	}
	for _, m := range served {
		serve := func(_ any, stream grpc.ServerStream) error {
			request := s.schema.newMessage(m.request)
			if err := stream.RecvMsg(request); err != nil {
				return err
			}
			return s.serveCall(delegate(stream.Context()), m, request, func(response lockMessage) error { return stream.SendMsg(response) })
		}
		mayWait := m.serviceName != lockTokenServiceName || m.name == waitMethodName
		methods = append(methods, Method{m.serviceName, grpc.StreamDesc{StreamName: m.name, Handler: serve, ServerStreams: m.isStream}, mayWait})
	}
	return methods
}

// convertError gives an error of another service the code Unknown, as etcd does, unless its code asks for a retry or for other credentials.
func convertError(err error) error {
	if code := status.Code(err); code == codes.Unavailable || code == codes.PermissionDenied || code == codes.Unauthenticated ||
		errors.Is(err, rpctypes.ErrGRPCUserEmpty) || isOverloadError(err) {
		return err
	}
	return rpctypes.Error(err)
}

// RegisterJSONHandlers adds the JSON endpoints of both services to mux.
func (s *Service) RegisterJSONHandlers(mux *runtime.ServeMux) error {
	for _, m := range lockMethods {
		if err := mux.HandlePath(http.MethodPost, m.getPath(), s.newJSONHandler(mux, m)); err != nil {
			return err
		}
	}
	return nil
}

// getPath returns the path of m in the JSON API, such as /v3/election/campaign.
func (m lockMethod) getPath() string {
	_, service, _ := strings.Cut(m.serviceName, ".")
	return strings.ToLower("/v3/" + service + "/" + m.name)
}

// newJSONHandler returns the JSON endpoint of m.
func (s *Service) newJSONHandler(mux *runtime.ServeMux, m lockMethod) runtime.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
		ctx := runtime.NewServerMetadataContext(request.Context(), runtime.ServerMetadata{})
		_, marshaler := runtime.MarshalerForRequest(mux, request)
		stream, err := s.startLockCall(ctx, mux, request, m, s.schema.newMessage(m.request))
		receive := func() (proto.Message, error) {
			response := s.schema.newMessage(m.response)
			return response, stream.RecvMsg(response)
		}
		if err == nil && m.isStream {
			runtime.ForwardResponseStream(ctx, mux, marshaler, writer, request, receive)
			return
		}
		var response proto.Message
		if err == nil {
			response, err = receive()
		}
		if err != nil {
			runtime.HTTPError(ctx, mux, marshaler, writer, request, err)
			return
		}
		runtime.ForwardResponseMessage(ctx, mux, marshaler, writer, request, response)
	}
}

// startLockCall decodes the body of request into message, and sends that to m.
func (s *Service) startLockCall(ctx context.Context, mux *runtime.ServeMux, request *http.Request, m lockMethod, message lockMessage) (grpc.ClientStream, error) {
	marshaler, _ := runtime.MarshalerForRequest(mux, request)
	// The server detects that a waiting client has disconnected only after the whole body was read.
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = marshaler.Unmarshal(body, message)
	}
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if ctx, err = runtime.AnnotateContext(ctx, mux, request, m.getFullName()); err != nil {
		return nil, err
	}
	stream, err := s.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: m.isStream}, m.getFullName())
	if err != nil {
		return nil, err
	}
	return stream, stream.SendMsg(message)
}
