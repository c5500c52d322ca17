// Package proxy is `steadykv proxy`: it serves the etcd API to the clients on one machine from an
// upstream.Cluster. Messages pass through encoded. It keeps nothing on disk.
package proxy

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/client/lockservice"
	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/client/watchrelay"
	"steadykv.example/steadykv/internal/rpc/frontend"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// drainTimeout bounds the wait for the calls in flight when the proxy stops.
	drainTimeout = 5 * time.Second
	// drainRate, in connections per second, is high because clients have nowhere else to go.
	drainRate = 100_000
)

// Server is a running proxy.
type Server struct {
	*service
	cluster *upstream.Cluster
	// clientServer serves the gRPC connections of frontend, and httpCallServer those that may carry JSON too.
	clientServer, httpCallServer *grpcserver.Server
	httpServers                  []*http.Server
	health                       *health.Server
}

// Run serves until ctx ends, and then lets the calls in flight finish. notify receives states in the format of sd_notify.
func Run(ctx context.Context, settings *config.Proxy, logger *slog.Logger, notify func(state string)) error {
	s, err := Start(settings, logger)
	if err != nil {
		return err
	}
	defer s.Close()
	logger.Info("steadykv proxy is listening", "version", version.Release,
		"client_urls", config.FormatURLs(settings.ListenClientURLs), "endpoints", config.FormatURLs(settings.Endpoints))
	// Calls wait for a member, so an unreachable cluster need not delay the boot of this machine.
	notify(daemon.SdNotifyReady)
	watchdogCtx, stopWatchdog := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWatchdog()
	go serving.RunWatchdog(watchdogCtx, logger, s.checkAlive, notify)
	<-ctx.Done()
	logger.Info("stopping: finishing the calls in flight")
	drainCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	s.Drain(drainCtx)
	return nil
}

// Start binds the URLs of settings and serves them until Close. It connects to members in the background.
func Start(settings *config.Proxy, logger *slog.Logger) (*Server, error) {
	loaded, tlsErr := settings.LoadTLS(logger)
	descriptors, err := admission.ReadDescriptors()
	if err := errors.Join(tlsErr, err); err != nil {
		return nil, err
	}
	limits := admission.ReadLimits()
	limits.RequestBytes, limits.ResponseBytes = settings.MaxInflightBytes, settings.MaxInflightResponseBytes
	s := &Server{service: newService(&settings.Config, limits, &descriptors), health: health.NewServer()}
	if err := s.addLocksAndGateway(); err != nil {
		return nil, err
	}
	s.cluster, err = upstream.New(upstream.Config{
		Endpoints: config.FormatURLs(settings.Endpoints), TLS: loaded.Members, GetAuthorities: loaded.GetAuthorities, Logger: logger,
		ProxyID:      computeProxyID(settings),
		Zone:         settings.Zone,
		IsLocal:      upstream.NewLocalityCheck(),
		CountWatches: func() int { return watchrelay.EstimateWatchCount(s.watchBudget.GetUsedBytes()) },
	})
	if err != nil {
		return nil, err
	}
	s.pipeCaller = s.newInternalCaller(s.cluster)
	s.startServers(settings, descriptors, logger)
	if err := errors.Join(
		s.frontend.Listen(settings.ListenClientURLs, frontend.PortShared, loaded.Clients),
		s.frontend.Listen(settings.ListenMetricsURLs, frontend.PortMetrics, loaded.Metrics),
	); err != nil {
		s.Close()
		return nil, err
	}
	go s.reportReadiness(logger)
	return s, nil
}

// addLocksAndGateway runs Lock and Election here, because a canceled copy of such a call would delete the holder's key.
func (s *Server) addLocksAndGateway() error {
	if err := s.pipe.Open(protobufCodec); err != nil {
		return err
	}
	locks, err := lockservice.New(s.pipe.Client)
	if err != nil {
		return err
	}
	locks.LockTokenClient = s
	for _, m := range locks.ListMethods(delegateToken) {
		s.addMethod(m.ServiceName, m.Stream, admission.CallWaiting, func(c *call) error {
			if c.callerCtx != c.Call.Context() {
				// The pipe would pass the cancellation on only after a later write of that client has started.
				grpcserver.CallOnEnd(c.callerCtx, func() { c.Interrupt(context.Canceled) })
			}
			return m.Stream.Handler(nil, c)
		})
	}
	s.gateway, err = gateway.New(gateway.Config{Conn: s.pipe.Client, Locks: locks, Responses: s.clients.Responses, MaxBodyBytes: serving.GetMaxBodyBytes(s.settings)})
	return err
}

func (s *Server) startServers(settings *config.Proxy, descriptors admission.Descriptors, logger *slog.Logger) {
	s.clientServer, s.httpCallServer, s.pipe.Server = s.newGRPCServer(true), s.newGRPCServer(true), s.newGRPCServer(false)
	s.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	grpc_health_v1.RegisterHealthServer(s.clientServer, s.health)
	grpc_health_v1.RegisterHealthServer(s.httpCallServer, s.health)
	s.clientServer.HandleGet(serving.NewProbeOnlyHandler(s.registerProbes))
	s.frontend = frontend.New(frontend.Config{
		Logger: logger, Descriptors: descriptors, IsCongested: func() bool { return false }, SocketMode: settings.SocketMode, OrdersCancellations: true,
		GRPCServer: s.clientServer, NewContext: func(accepted *frontend.Connection) context.Context {
			ctx, _ := s.newConnectionContext(context.Background(), accepted)
			return ctx
		},
	})
	registry := serving.NewRegistry()
	registry.MustRegister(collector{s.collector, s})
	s.httpServers = serving.StartHTTP(serving.HTTPConfig{
		Settings: s.settings, Logger: logger, Frontend: s.frontend, Registry: registry, Gateway: s.gateway,
		CallServer: s.httpCallServer, NewContext: s.newConnectionContext, RegisterProbes: s.registerProbes, RegisterEndpoints: registerEndpoints,
	})
}

func (s *Server) newConnectionContext(ctx context.Context, accepted *frontend.Connection) (context.Context, *serving.Connection) {
	conn := new(serving.Connection)
	conn.Initialize(accepted, s.frontend, s.clients)
	return context.WithValue(ctx, callerKey{}, &caller{
		cluster: s.cluster, gate: s.gate, scans: s.scans, account: &conn.Account, rejectedCount: new(atomic.Int64),
		address: formatTCPAddress(accepted.RemoteAddr()), hasSocket: true,
	}), conn
}

// formatTCPAddress returns "" for a Unix socket, whose name may be no valid header field.
func formatTCPAddress(address net.Addr) string {
	if address.Network() != "tcp" {
		return ""
	}
	return address.String()
}

// Drain closes the listeners, ends the streams, which clients resume, and waits until
// the other calls have finished or ctx ends. Only Close may follow.
func (s *Server) Drain(ctx context.Context) {
	s.health.Shutdown()
	s.cluster.BeginDrain()
	s.frontend.DrainAll(ctx, drainRate)
	waitForCalls := serving.StartGracefulStop(ctx, s.httpServers, s.clientServer, s.httpCallServer)
	s.beginStop(upstream.ErrClosed)
	waitForCalls()
}

// Close closes all listeners and connections, and waits for the gRPC handlers.
func (s *Server) Close() {
	s.beginStop(upstream.ErrClosed)
	for _, server := range s.httpServers {
		server.Close()
	}
	// This ends the deletions of canceled Lock calls, for which the handlers wait.
	s.cluster.Close()
	s.frontend.Close()
	s.pipe.Close()
}
