package proxy

import (
	"context"
	"math"
	"net"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// sidecarMaxRequestBytes is the default of --max-request-bytes.
const sidecarMaxRequestBytes = 1536 << 10

// Sidecars runs the proxies of many simulated machines in one process, for a load generator. They
// serve gRPC without Lock and Election, and share their budgets.
type Sidecars struct {
	service *service
	server  *grpcserver.Server
}

// NewSidecars returns Sidecars without connections.
func NewSidecars() *Sidecars {
	shared := newService(&config.Config{MaxRequestBytes: sidecarMaxRequestBytes}, admission.ReadLimits(), &admission.Descriptors{Clients: admission.NewBudget(math.MaxInt32)})
	return &Sidecars{shared, shared.newGRPCServer(false)}
}

// Connect returns an in-process connection to a proxy that uses cluster.
func (s *Sidecars) Connect(cluster *upstream.Cluster) net.Conn {
	clientEnd, serverEnd := net.Pipe()
	from := s.service.newInternalCaller(cluster)
	from.gate, from.scans = fairness.NewGate(new(remoteCluster)), newScanBudget()
	s.server.AddConnection(context.WithValue(context.Background(), callerKey{}, from), serverEnd)
	return clientEnd
}

// Close closes all connections, and waits for their calls.
func (s *Sidecars) Close() {
	s.service.beginStop(upstream.ErrClosed)
	s.server.Stop()
}
