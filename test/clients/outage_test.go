package clients

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// newDialingClient returns a client of endpoint whose connections come from dial.
func newDialingClient(t *testing.T, endpoint string, dial func(context.Context, string) (net.Conn, error)) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

// expectNoReconnection requires that a balancer's client keeps its connection to the first member after startOutage.
func expectNoReconnection(t *testing.T, memberCount int, startOutage func(*harness.Cluster)) {
	cluster := harness.StartCluster(t, harness.NewFaultOptions(memberCount))
	member := cluster.Members[0]
	var dialCount atomic.Int64
	client := newDialingClient(t, "http://127.0.0.1:1", func(ctx context.Context, _ string) (net.Conn, error) {
		if dialCount.Add(1) > 1 {
			return nil, errors.New("the balancer has no ready member")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", getAddress(member))
	})
	_, err := client.Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
	startOutage(cluster)
	cluster.WaitForStatus(member, "is unavailable", func(status harness.Status) bool { return status.Mode == "unavailable" })
	harness.WaitUntil(t, "the member has no leader", func() bool {
		status, err := cluster.GetStatus(member)
		return err == nil && status.Leader == 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := client.Get(ctx, "key"); err == nil {
		t.Fatal("a read succeeded without a quorum")
	}
	if dialCount.Load() > 1 {
		t.Errorf("the client lost its connection during the outage, and dialed %d times", dialCount.Load())
	}
}

// The other member is no quorum by itself.
func TestBalancerClientStaysConnectedIfNoQuorumIsPossible(t *testing.T) {
	expectNoReconnection(t, 2, func(cluster *harness.Cluster) { cluster.Members[1].Kill() })
}

func TestBalancerClientStaysConnectedIfAllMembersAreCutOff(t *testing.T) {
	knownbug.AllowFailure(t, 627, "lost its connection during the outage")
	expectNoReconnection(t, 3, func(cluster *harness.Cluster) {
		for _, member := range cluster.Members {
			cluster.SetFault(member, harness.NewIsolation())
		}
	})
}

// The dialer, like that of a DNS name, tries the second address only if the first rejects.
func TestClientOfANameLeavesCutOffMember(t *testing.T) {
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	followers := cluster.ListOthers(cluster.WaitForLeader())
	client := newDialingClient(t, "http://cluster.test:2379", func(ctx context.Context, _ string) (net.Conn, error) {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", getAddress(followers[0])); err == nil {
			return conn, nil
		}
		return new(net.Dialer).DialContext(ctx, "tcp", getAddress(followers[1]))
	})
	_, err := client.Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
	cluster.SetFault(followers[0], harness.NewIsolation())
	harness.WaitUntil(t, "a write succeeds", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := client.Put(ctx, "key", "")
		return err == nil
	})
}
