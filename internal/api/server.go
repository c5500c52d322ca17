// Package api serves etcd's gRPC services and HTTP endpoints for one member.
//
// Package frontend accepts connections and separates gRPC from HTTP. Every gRPC
// call, whether from a client, the JSON gateway or a forwarding peer, passes
// through the dispatcher (dispatch.go), which decides from the member's mode
// whether to serve, forward or redirect it. The supervisor (supervisor.go) ends
// streams and drains connections when clients are better off elsewhere.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/client/lockservice"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/rpc/frontend"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// Options has what a Server needs besides its flags.
type Options struct {
	Member *member.Member
	// ClientTLS is used for https and unixs URLs.
	ClientTLS *tls.Config
	// FaultyDisk enables PUT /debug/faults. It is nil without --unsafe-fault-injection.
	FaultyDisk *vfs.Faulty
	// Registry receives the Server's metrics and is served at /metrics.
	Registry *prometheus.Registry
	Logger   *slog.Logger
}

// Server serves the clients of one member.
type Server struct {
	backend
	// member serves what is outside the interfaces of backend: serving modes, peer connections, local files and probes.
	member *member.Member
	logger *slog.Logger

	authorizer    *authorizer
	services      services
	watches       *watchService
	methods       []*method
	methodsByName map[string]*method
	counters      serverCounters
	sampler       *load.Sampler
	requestLogs   *requestLogs
	// callLoadPeer and callCountsPeer are nil until the member belongs to a cluster.
	callLoadPeer, callCountsPeer atomic.Pointer[member.PeerCall]
	clientReturn                 clientReturn
	stopDelay                    time.Duration // The time that DelayStop has waited.

	inflightRequests, inflightBytes atomic.Int64
	overload                        *overloadGuard
	// internalAccount pays for the calls of peers, and for those that Lock and Election calls make.
	internalAccount admission.Account
	// isLeaderless is set once the member has known no leader for leaderlessGrace.
	isLeaderless atomic.Bool
	routes       *routeMonitor
	streams      streamRegistry
	idleExchange idleExchange

	frontend *frontend.Frontend
	// endLoading lets frontend serve gRPC connections. Until then the member can neither answer nor forward.
	endLoading context.CancelFunc
	// clientServer serves the gRPC connections of frontend.
	clientServer *grpcserver.Server
	forwarder    forwarder
	pipe         serving.Pipe
	gateway      *gateway.Gateway
	// peerServer serves the calls that other members forward.
	peerServer *grpcserver.Server
	// httpCallServer serves the HTTP/2 connections that may carry both gRPC calls and other requests.
	httpCallServer *grpcserver.Server
	httpServers    []*http.Server

	stopSupervisor context.CancelFunc
	supervisor     sync.WaitGroup
}

// services holds the implementation of each gRPC service. Watch and keepalive streams
// are sessions instead (session.go).
type services struct {
	kv          pb.KVServer
	lease       pb.LeaseServer
	cluster     pb.ClusterServer
	maintenance pb.MaintenanceServer
	auth        pb.AuthServer
	sessions    *grpc.ServiceDesc
}

func (s *Server) newServices() (_ services, err error) {
	if s.authorizer, err = newAuthorizer(&s.backend, s.member, &s.forwarder); err != nil {
		return services{}, err
	}
	return s.authorizer.protectServices(services{
		kv:          kvService{backend: &s.backend},
		lease:       leaseService{backend: &s.backend},
		cluster:     clusterService{backend: &s.backend},
		maintenance: maintenanceService{backend: &s.backend},
	}), nil
}

// Start binds the client URLs of settings and serves them until Close. The
// member may still be forming its cluster or loading its data.
func Start(settings *config.Config, options Options) (_ *Server, err error) {
	s := &Server{backend: newMemberBackend(settings, options.Member), member: options.Member, logger: options.Logger}
	s.sampler, s.requestLogs = load.NewSampler(time.Now()), newRequestLogs()
	s.routes = newRouteMonitor(s.member, &s.isLeaderless)
	s.overload = newOverloadGuard(s.member.GetCPUMonitor(), gatedMember{s.member})
	s.idleExchange = idleExchange{reader: s.reader, listPeers: s.member.ListReachablePeers, fileLoaded: make(chan struct{})}
	s.watches = newWatchService(s.fillHeader, settings.WatchProgressInterval)
	if s.services, err = s.newServices(); err != nil {
		return nil, err
	}
	if err := s.pipe.Open(codec{}); err != nil {
		return nil, err
	}
	locks, err := lockservice.New(s.pipe.Client)
	if err != nil {
		return nil, err
	}
	locks.LockTokenAuthority = s.authorizer
	s.methods = append(listMethods(s.services), convertLockMethods(locks.ListMethods(s.delegateLockCall))...)
	s.methodsByName = make(map[string]*method)
	for _, m := range s.methods {
		s.methodsByName[m.fullName] = m
		if slices.Contains(requestid.WriteMethods[:], m.fullName) {
			s.methodsByName[requestid.FormatWriteMethod(m.fullName)] = m
		}
	}
	s.forwarder.member, s.forwarder.peers = s.member, make(map[peerKey]*grpc.ClientConn)
	s.forwarder.recallLimiter = rate.NewLimiter(routing.ClusterMoveRate, routing.MoveBurst)
	descriptors, err := admission.ReadDescriptors()
	if err != nil {
		return nil, err
	}
	limits := admission.ReadLimits()
	limits.RequestBytes, limits.ResponseBytes = settings.MaxInflightBytes, settings.MaxInflightResponseBytes
	s.clients = admission.NewClients(limits, &descriptors, processors.GetSizingCount())
	s.internalAccount.Initialize(s.clients, nil)
	s.clientServer = s.newGRPCServer(originClient)
	loading, endLoading := context.WithCancel(context.Background())
	s.endLoading = endLoading
	s.clientServer.HandleGet(serving.NewProbeOnlyHandler(s.registerProbes))
	s.frontend = frontend.New(frontend.Config{
		Logger: s.logger, Descriptors: descriptors, IsCongested: s.overload.checkCongestion,
		Batcher:       resumptionBatcher{s.member.GetBatcher(), &s.watches.resumptions},
		ListEndpoints: s.listEndpoints, Started: loading.Done(), PriorityGate: s.member.GetPriorityGate(),
		GRPCServer: s.clientServer, ReusesPorts: settings.ReusesPorts, NewContext: s.newConnectionContext,
	})
	if err := options.Registry.Register(newCollector(s)); err != nil {
		return nil, err
	}
	s.pipe.Server = s.newGRPCServer(originGateway)
	if s.gateway, err = gateway.New(gateway.Config{Conn: s.pipe.Client, Locks: locks, Responses: s.clients.Responses, MaxBodyBytes: serving.GetMaxBodyBytes(settings)}); err != nil {
		return nil, err
	}
	s.peerServer = s.newGRPCServer(originPeer)
	go s.peerServer.Serve(s.member.ForwardListener())
	s.httpCallServer = s.newGRPCServer(originClient)
	s.httpServers = serving.StartHTTP(serving.HTTPConfig{
		Settings: settings, Logger: s.logger, Frontend: s.frontend, Registry: options.Registry, Gateway: s.gateway,
		CallServer: s.httpCallServer, NewContext: s.newHTTPContext,
		RegisterProbes: s.registerProbes, RegisterEndpoints: func(mux *http.ServeMux) { s.registerMemberEndpoints(mux, options) },
	})

	ctx, cancel := context.WithCancel(context.Background())
	s.stopSupervisor = cancel
	s.routes.start()
	s.supervisor.Go(func() { s.supervise(ctx) })
	s.supervisor.Go(func() { s.fetchAllConnectionCounts(ctx) })
	s.supervisor.Go(func() { s.shareTokens(ctx) })
	s.supervisor.Go(func() { s.confirmDisabledAuth(ctx) })
	s.supervisor.Go(func() { s.announceCompactions(ctx) })
	s.supervisor.Go(func() { s.shareIdleWatches(ctx) })
	s.supervisor.Go(func() { s.serveLoadReports(ctx) })

	clientPort := frontend.PortShared
	if len(settings.ListenClientHTTPURLs) > 0 {
		clientPort = frontend.PortGRPC
	}
	if err := errors.Join(
		s.frontend.Listen(settings.ListenClientURLs, clientPort, options.ClientTLS),
		s.frontend.Listen(settings.ListenClientHTTPURLs, frontend.PortHTTP, options.ClientTLS),
		s.frontend.Listen(settings.ListenMetricsURLs, frontend.PortMetrics, options.ClientTLS),
	); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Server) newGRPCServer(from origin) *grpcserver.Server {
	settings := serving.NewGRPCConfig(s.config, codec{}, from == originClient)
	if from == originClient {
		settings.Admit, settings.GetAccount = s.admitCall, s.getCallAccount
		settings.ResponseUnknownMethod = s.respondToPing
		settings.IsInputSuspended = s.member.GetPriorityGate().IsClosed
	}
	if from == originPeer {
		// A forwarded write has a timeout even if its client sent none, so only its cancellation shows that it timed out in a pause.
		settings.IsRepeatable, settings.OrdersCancellations = serving.IsRepeatable, true
	}
	server := grpcserver.New(settings)
	for _, description := range s.describeServices(from) {
		server.RegisterService(description, nil)
	}
	grpc_health_v1.RegisterHealthServer(server, s.routes.health)
	return server
}

// Drain moves all clients away and waits until their calls have finished or ctx
// ends. The member must keep running meanwhile. Only Close may follow.
func (s *Server) Drain(ctx context.Context) {
	s.stopSupervisor()
	s.supervisor.Wait()
	s.routes.beginStop()
	s.drainAllConnections(ctx)
	waitForCalls := serving.StartGracefulStop(ctx, s.httpServers, s.clientServer, s.httpCallServer, s.peerServer)
	s.streams.close()
	waitForCalls()
	// A paused client can use up ctx.
	s.handOverIdleRecords(context.WithoutCancel(ctx))
}

// Close closes all listeners and connections, and waits for the gRPC handlers.
func (s *Server) Close() {
	s.stopSupervisor()
	s.supervisor.Wait()
	for _, server := range s.httpServers {
		server.Close()
	}
	s.frontend.Close()
	s.pipe.Close()
	s.peerServer.Stop()
	s.forwarder.close()
	s.routes.close()
}
