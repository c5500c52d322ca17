package proxy

import (
	"context"
	"path"
	"runtime"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/frontend"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// protobufCodec converts only the messages of the Lock, Election and health services, and of the gateway.
var protobufCodec = encoding.GetCodecV2(grpcproto.Name)

// service has the gRPC methods of a proxy, and what their calls share.
type service struct {
	settings   *config.Config
	methods    map[string]*method
	collector  *serving.MethodCollector
	clients    *admission.Clients
	gate       *fairness.Gate
	monitor    *processors.Monitor
	remote     remoteCluster
	priorities priorities
	// shedCount counts the calls that gate or scans has rejected.
	shedCount atomic.Uint64
	// readCost is that of the open reads of single keys and short scans.
	readCost      atomic.Int64
	scans         *scanBudget
	responseSizes responseSizes
	// watchBudget pays for the state of watches.
	watchBudget *admission.ByteBudget
	// Sidecars have no frontend, gateway, pipe or pipeCaller.
	frontend   *frontend.Frontend
	pipe       serving.Pipe
	gateway    *gateway.Gateway
	pipeCaller *caller
	// stopping is the parent of the contexts of watch streams.
	stopping  context.Context
	beginStop context.CancelCauseFunc
}

// method is one gRPC method.
type method struct {
	serviceName, fullName string
	stream                grpc.StreamDesc
	class                 admission.CallClass
	serve                 func(*call) error
	counters              serving.MethodCounters
}

// caller is what the calls of one connection share.
type caller struct {
	// gate and scans precede cluster.
	gate    *fairness.Gate
	scans   *scanBudget
	cluster *upstream.Cluster
	account *admission.Account
	// rejectedCount counts the rejections that no member has been told of.
	rejectedCount *atomic.Int64
	// address is the remote address of the connection.
	address string
	// hasSocket is false for an in-process connection, which cannot be evicted.
	hasSocket bool
}

// callerKey is the context key of a *caller. Calls on the pipe have none.
type callerKey struct{}

func newService(settings *config.Config, limits admission.Limits, descriptors *admission.Descriptors) *service {
	s := &service{
		settings: settings, methods: make(map[string]*method), collector: serving.NewMethodCollector(settings.EnableLatencyHistograms),
		clients: admission.NewClients(limits, descriptors, runtime.GOMAXPROCS(0)),
		monitor: processors.NewMonitor(processors.NewMeter().TakeSample),
		// A proxy queues no events, so watches get that share too.
		watchBudget: admission.NewByteBudget(limits.WatcherBytes + limits.WatchBytes),
	}
	s.gate, s.scans = fairness.NewGate(&s.remote), newScanBudget()
	s.stopping, s.beginStop = context.WithCancelCause(context.Background())
	streamHandlers := map[string]func(*call) error{
		"Watch": (*call).serveWatch, "LeaseKeepAlive": (*call).serveKeepAlive, "RangeStream": (*call).serveRangeStream, "Snapshot": (*call).serveSnapshot,
	}
	for _, description := range []*grpc.ServiceDesc{
		&pb.KV_ServiceDesc, &pb.Watch_ServiceDesc, &pb.Lease_ServiceDesc, &pb.Cluster_ServiceDesc, &pb.Maintenance_ServiceDesc, &pb.Auth_ServiceDesc,
	} {
		for _, unary := range description.Methods {
			s.addMethod(description.ServiceName, grpc.StreamDesc{StreamName: unary.MethodName}, admission.CallWorking, (*call).serveUnary)
		}
		for _, stream := range description.Streams {
			class := admission.CallWaiting
			if stream.ClientStreams {
				class = admission.CallSession
			}
			s.addMethod(description.ServiceName, stream, class, streamHandlers[stream.StreamName])
		}
	}
	s.addMethod(requestid.ServiceName, grpc.StreamDesc{StreamName: path.Base(requestid.ClientOpenMethod)}, admission.CallWorking, (*call).openClientSession)
	s.addMethod(requestid.ServiceName, grpc.StreamDesc{StreamName: path.Base(requestid.RetireMethod)}, admission.CallWorking, (*call).serveUnary)
	return s
}

func (s *service) addMethod(serviceName string, stream grpc.StreamDesc, class admission.CallClass, serve func(*call) error) {
	m := &method{serviceName: serviceName, fullName: "/" + serviceName + "/" + stream.StreamName, stream: stream, class: class, serve: serve}
	m.stream.Handler = func(_ any, stream grpc.ServerStream) error { return s.dispatch(m, stream.(*grpcserver.Call)) }
	s.collector.AddMethod(serviceName, stream, &m.counters)
	s.methods[m.fullName] = m
}

func (s *service) newGRPCServer(hasSockets bool) *grpcserver.Server {
	settings := serving.NewGRPCConfig(s.settings, protobufCodec, hasSockets)
	if hasSockets {
		settings.Admit, settings.GetAccount, settings.OrdersCancellations = s.admitCall, s.getCallAccount, true
	}
	server := grpcserver.New(settings)
	for _, m := range s.methods {
		server.RegisterService(&grpc.ServiceDesc{ServiceName: m.serviceName, Streams: []grpc.StreamDesc{m.stream}}, nil)
	}
	return server
}

func (s *service) newInternalCaller(cluster *upstream.Cluster) *caller {
	internal := &caller{cluster: cluster, gate: s.gate, scans: s.scans, account: new(admission.Account), rejectedCount: new(atomic.Int64)}
	internal.account.Initialize(s.clients, nil)
	return internal
}

func (s *service) getCaller(ctx context.Context) *caller {
	if found, isFound := ctx.Value(callerKey{}).(*caller); isFound {
		return found
	}
	return s.pipeCaller
}

// getCallAccount implements grpcserver.Config.GetAccount.
func (s *service) getCallAccount(ctx context.Context, fullMethodName string) (*admission.Account, admission.CallClass) {
	if m := s.methods[fullMethodName]; m != nil {
		return s.getCaller(ctx).account, m.class
	}
	return s.getCaller(ctx).account, admission.CallWaiting
}

// delegateToken returns a context in which calls on the pipe have the token of the caller in ctx.
func delegateToken(ctx context.Context) context.Context {
	return metadata.NewOutgoingContext(ctx, metadata.Pairs(rpctypes.TokenFieldNameGRPC, serving.GetToken(ctx)))
}
