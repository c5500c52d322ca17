// Package embedded puts an upstream.Cluster below clientv3, in the client's process. It implements package failover.
//
// Its two interceptors are the innermost. clientv3's own, and the user's, run before them, so clientv3 still logs in,
// repeats what it may, and converts errors. The client's grpc.ClientConn stays idle until a call is passed on to it.
package embedded

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"steadykv.example/steadykv/internal/client/lockservice"
	"steadykv.example/steadykv/internal/client/upstream"
)

// clusterServices have the methods that any member answers alike.
var clusterServices = []string{
	pb.KV_ServiceDesc.ServiceName, pb.Watch_ServiceDesc.ServiceName, pb.Lease_ServiceDesc.ServiceName, pb.Cluster_ServiceDesc.ServiceName, pb.Auth_ServiceDesc.ServiceName,
}

// transport is the state of one client.
type transport struct {
	cluster *upstream.Cluster
	// client is nil until clientv3.New has returned.
	client  atomic.Pointer[clientv3.Client]
	login   login
	usesTLS bool
	// getLockService has one result, which has no connection.
	getLockService   func() (*lockservice.Service, error)
	lockCalls        *lockCalls
	pendingDeletions lockservice.PendingDeletions
	// closed ends after the client's grpc.ClientConn is closed, and before cluster is.
	closed context.Context
}

// NewClient returns a client, and the Cluster that carries its calls until it is closed. zone may be empty.
func NewClient(config clientv3.Config, zone string) (*clientv3.Client, *upstream.Cluster, error) {
	if len(config.Endpoints) == 0 {
		return nil, nil, clientv3.ErrNoAvailableEndpoints
	}
	settings, usesTLS, err := convertConfig(&config)
	if err != nil {
		return nil, nil, err
	}
	closed, markClosed := context.WithCancel(context.Background())
	t := &transport{closed: closed, usesTLS: usesTLS, getLockService: sync.OnceValues(newLockService), lockCalls: newLockCalls()}
	t.login.initialize(&config)
	settings.Zone, settings.OrdersProxies = zone, true
	settings.Logger = slog.New(slog.NewTextHandler(warningWriter{t}, nil))
	settings.GetEndpoints = t.newEndpointReader(config.Endpoints)
	if t.cluster, err = upstream.New(settings); err != nil {
		markClosed()
		return nil, nil, err
	}
	closeTransport := func() {
		markClosed()
		t.cluster.Close()
	}
	config.DialOptions = append(slices.Clone(config.DialOptions), grpc.WithChainUnaryInterceptor(t.invokeCall), grpc.WithChainStreamInterceptor(t.openStream))
	client, err := clientv3.New(config)
	if err != nil {
		closeTransport()
		return nil, nil, err
	}
	client.Lease = &closingLease{client.Lease, client.Ctx(), t.lockCalls}
	t.client.Store(client)
	// Close ends the client's context first. So does Config.Context, after which clientv3 still makes calls.
	context.AfterFunc(client.Ctx(), func() {
		waitUntilClosed(client.ActiveConnection())
		closeTransport()
	})
	return client, t.cluster, nil
}

func waitUntilClosed(conn *grpc.ClientConn) {
	for state := conn.GetState(); state != connectivity.Shutdown; state = conn.GetState() {
		conn.WaitForStateChange(context.Background(), state)
	}
}

// isCarried reports whether the Cluster carries a call. Otherwise conn does, which
// may be closed, or be the connection to one member that Client.Dial returns.
func (t *transport) isCarried(conn *grpc.ClientConn, method string) bool {
	if client := t.client.Load(); client != nil && conn != client.ActiveConnection() || conn.GetState() == connectivity.Shutdown {
		return false
	}
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	return slices.Contains(clusterServices, service) || method == pb.Maintenance_Alarm_FullMethodName || lockservice.IsWriteMethod(method)
}

// newEndpointReader returns upstream.Config.GetEndpoints, because Client.SetEndpoints notifies only a connected grpc.ClientConn.
func (t *transport) newEndpointReader(endpoints []string) func() ([]string, bool) {
	endpoints = slices.Clone(endpoints)
	return func() (urls []string, hasChanged bool) {
		client := t.client.Load()
		if client == nil {
			return nil, false
		}
		current := client.Endpoints()
		if slices.Equal(current, endpoints) {
			return nil, false
		}
		endpoints = current
		return convertEndpoints(current, t.usesTLS), true
	}
}

// warningWriter passes the Cluster's log, which has only warnings, to the client's logger.
type warningWriter struct{ transport *transport }

func (w warningWriter) Write(line []byte) (int, error) {
	if client := w.transport.client.Load(); client != nil {
		_, message, _ := strings.Cut(strings.TrimSpace(string(line)), slog.MessageKey+"=")
		client.GetLogger().Warn("steadykv: " + message)
	}
	return len(line), nil
}
