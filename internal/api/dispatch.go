package api

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/client/lockservice"
	"steadykv.example/steadykv/internal/client/watchrelay"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// errNeedsPeer is returned by a handler that changed nothing and sent nothing,
// and whose request another member may be able to serve.
var errNeedsPeer = errors.New("request needs a peer")

// origin is the kind of listener on which a call arrived.
type origin uint8

const (
	originClient origin = iota
	originGateway
	originPeer
)

// methodRouting says where a method may be served when the member is not in ModeServe.
type methodRouting uint8

const (
	// routeAnywhere calls can be forwarded or redirected.
	routeAnywhere methodRouting = iota
	// routeWithoutRedirect calls are forwarded, because clients never retry them.
	routeWithoutRedirect
	// routeToThisMember calls are about this member, and are served in every mode.
	routeToThisMember
	// routeBestEffort calls are served in ModeUnavailable too, if their handler can.
	routeBestEffort
)

var routings = map[string]methodRouting{
	pb.KV_RangeStream_FullMethodName:         routeWithoutRedirect,
	pb.Maintenance_Snapshot_FullMethodName:   routeWithoutRedirect,
	pb.Maintenance_Status_FullMethodName:     routeToThisMember,
	pb.Maintenance_Defragment_FullMethodName: routeToThisMember,
	pb.Maintenance_Hash_FullMethodName:       routeToThisMember,
	pb.Maintenance_HashKV_FullMethodName:     routeToThisMember,
	pb.Maintenance_MoveLeader_FullMethodName: routeToThisMember,
	pb.Cluster_MemberList_FullMethodName:     routeBestEffort,
	requestid.SuccessionMethod:               routeToThisMember,
}

// method is one gRPC method. Exactly one of unaryHandler and stream.Handler is set.
type method struct {
	serviceName, fullName string
	service               any
	unaryHandler          grpc.MethodHandler
	stream                grpc.StreamDesc
	routing               methodRouting
	counters              serving.MethodCounters
	// mayWait is set for a method that can wait for other clients.
	mayWait bool
	// delegatesToken is set for a method that makes further calls with its caller's token.
	delegatesToken bool
	// isAdministrative is set for one of administrativeMethods.
	isAdministrative bool
}

func listMethods(all services) []*method {
	var methods []*method
	add := func(description *grpc.ServiceDesc, service any) {
		newMethod := func(stream grpc.StreamDesc, unaryHandler grpc.MethodHandler) *method {
			fullName := "/" + description.ServiceName + "/" + stream.StreamName
			return &method{
				serviceName: description.ServiceName, fullName: fullName, service: service,
				unaryHandler: unaryHandler, stream: stream, routing: routings[fullName],
				isAdministrative: slices.Contains(administrativeMethods, stream.StreamName),
			}
		}
		for _, unary := range description.Methods {
			methods = append(methods, newMethod(grpc.StreamDesc{StreamName: unary.MethodName}, unary.Handler))
		}
		for _, stream := range description.Streams {
			methods = append(methods, newMethod(stream, nil))
		}
	}
	add(&pb.KV_ServiceDesc, all.kv)
	add(&pb.Watch_ServiceDesc, nil)
	add(&pb.Lease_ServiceDesc, all.lease)
	add(&pb.Cluster_ServiceDesc, all.cluster)
	add(&pb.Maintenance_ServiceDesc, all.maintenance)
	add(&pb.Auth_ServiceDesc, all.auth)
	add(all.sessions, nil)
	return methods
}

// convertLockMethods returns methods that are served in every mode and without limits,
// which apply to the calls that they make.
func convertLockMethods(lockMethods []lockservice.Method) (methods []*method) {
	for _, m := range lockMethods {
		methods = append(methods, &method{
			serviceName: m.ServiceName, fullName: "/" + m.ServiceName + "/" + m.Stream.StreamName, stream: m.Stream, routing: routeToThisMember,
			mayWait: m.MayWait, delegatesToken: true,
		})
	}
	return methods
}

// describeServices returns the services with every handler behind the dispatcher.
func (s *Server) describeServices(from origin) map[string]*grpc.ServiceDesc {
	descriptions := make(map[string]*grpc.ServiceDesc)
	add := func(serviceName string, m *method) {
		if descriptions[serviceName] == nil {
			descriptions[serviceName] = &grpc.ServiceDesc{ServiceName: serviceName}
		}
		stream, hasRequestID := m.stream, serviceName != m.serviceName
		stream.Handler = func(_ any, serverStream grpc.ServerStream) error {
			return s.dispatch(m, from, hasRequestID, serverStream.(*grpcserver.Call))
		}
		descriptions[serviceName].Streams = append(descriptions[serviceName].Streams, stream)
	}
	for _, m := range s.methods {
		add(m.serviceName, m)
		if slices.Contains(requestid.WriteMethods[:], m.fullName) {
			add(requestid.ServiceName, m)
		}
	}
	return descriptions
}

// call is one gRPC call. As a grpc.ServerStream it counts messages, and yields
// the request that the dispatcher has already received.
type call struct {
	*grpcserver.Call
	server *Server
	method *method
	origin origin
	ctx    context.Context
	// hasRequestID is set for a call of the method's counterpart in requestid.ServiceName.
	hasRequestID bool
	// connection is nil unless origin is originClient.
	connection *connection
	// gatewayStream is nil unless the call is a watch or keepalive stream of a JSON client.
	gatewayStream *gateway.Request
	// request is the only request of a method without a client stream.
	request encodedMessage
	// session is set for a watch or keepalive stream that this member serves itself.
	session grpcserver.Session
	// isLocalWatch is set until moveStream takes a watch from this member's hub, and mustRelay if it uses a relay for that.
	isLocalWatch, mustRelay atomic.Bool
	// isRelayed is set by the first watch request of a watchrelay.Relay.
	isRelayed atomic.Bool
	// watchStream is valid while isLocalWatch and isRelayed are set.
	watchStream *watch.Stream
	// startTime is the result of serving.MethodCounters.Start.
	startTime time.Time
	// pinTime is when isPinned becomes true, or nil.
	pinTime *time.Time
	// sentBytes counts the responses to a call with one request.
	sentBytes atomic.Int64
	// streamUser is the user that opened a watch or keepalive stream. A later check of its token would extend that.
	streamUser string
}

func (c *call) Context() context.Context { return c.ctx }

func (c *call) RecvMsg(message any) error {
	return decodeRequest(c.request.buffer.ReadOnlyData(), message)
}

func (c *call) receiveEncoded(message *encodedMessage) (err error) {
	if message.buffer, err = c.Receive(); err == nil {
		c.countRequest(message.buffer.Len())
	}
	return err
}

func (c *call) countRequest(byteCount int) {
	c.method.counters.ReceivedMessages.Add(1)
	c.server.counters.receivedBytes.Add(uint64(byteCount))
}

func (c *call) SendMsg(message any) error {
	if response, isBorrowed := message.(*borrowedMessage); isBorrowed && c.isRelayed.Load() {
		response.data = watchrelay.AppendStreamCount(response.data, c.server.streams.countWatchStreams())
	}
	return c.sendResponse(message, 0)
}

// sendResponse sends message, which holds retainedBytes of pooled memory until then.
func (c *call) sendResponse(message any, retainedBytes int) error {
	body, err := encodeMessage(message)
	if err != nil {
		return status.Errorf(codes.Internal, "encode the response: %v", err)
	}
	c.method.counters.SentMessages.Add(1)
	c.server.counters.sentBytes.Add(uint64(body.Len()))
	if !c.method.stream.ClientStreams {
		c.sentBytes.Add(int64(body.Len()))
		return c.sendCounted(body, retainedBytes)
	}
	c.sampleStreamResponse(body)
	c.recordStreamResponse(body.Len())
	if body, err = c.Compress(body); err != nil {
		return err
	}
	return c.Send(body)
}

func (s *Server) dispatch(m *method, from origin, hasRequestID bool, stream *grpcserver.Call) error {
	c := &call{Call: stream, server: s, method: m, origin: from, hasRequestID: hasRequestID, ctx: stream.Context(), startTime: m.counters.Start()}
	c.inheritDeadline()
	if m.stream.ClientStreams {
		c.streamUser = c.getUser()
	}
	if m.stream.ClientStreams || m.delegatesToken {
		c.ctx = withTokenRecord(c.ctx)
	}
	if from == originClient {
		c.connection = getConnection(c.ctx)
	}
	if c.connection != nil {
		c.describeClient()
	}
	if !m.stream.ClientStreams {
		return c.finish(c.serveRequest())
	}
	if from == originGateway {
		c.gatewayStream = s.gateway.FindRequest(c.ctx)
	}
	if err := c.serveLongLived(); c.session == nil {
		return c.finishLongLived(err)
	}
	c.StartSession(countedSession{c})
	return nil
}

// finish counts the end of the call, and returns the error for the client.
func (c *call) finish(err error) error {
	code := codes.OK
	if err != nil {
		c.server.counters.countRedirect(err)
		code, err = serving.ConvertError(c.Call, c.connection != nil, err)
		if c.connection != nil && !c.hasRequestID {
			err = serving.PreventLeaseRetry(c.ctx, c.method.fullName, err)
			err = serving.PreserveWatches(c.ctx, c.method.fullName, err)
		}
	}
	c.method.counters.Finish(c.startTime, code)
	return err
}
