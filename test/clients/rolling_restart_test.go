package clients

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

// connectToBoth returns the connection of a client of first and second, once both members know of it.
func connectToBoth(t *testing.T, first, second *harness.Member, options ...grpc.DialOption) *grpc.ClientConn {
	t.Helper()
	client, err := load.NewClient([]string{first.ClientURL, second.ClientURL}, nil, options...)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	memberIDs := make(map[uint64]bool)
	harness.WaitUntil(t, "both members have answered", func() bool {
		response, err := client.Get(harness.NewContext(t), "key")
		harness.RequireNoError(t, err)
		memberIDs[response.Header.MemberId] = true
		return len(memberIDs) == 2
	})
	time.Sleep(connectionCountsDelay)
	return client.ActiveConnection()
}

// Bug 1287. The client's third attempt fails by 2.9 s after the first stop, and its fourth follows 2 s later or more.
func TestRollingRestartLeavesAClientAConnection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	first, second := cluster.Members[0], cluster.Members[1]
	connection := connectToBoth(t, first, second)
	monitorCtx, stopMonitor := context.WithCancel(t.Context())
	hasLostConnection := make(chan bool, 1)
	go func() { hasLostConnection <- connection.WaitForStateChange(monitorCtx, connectivity.Ready) }()

	harness.RequireNoError(t, first.Terminate(harness.Timeout))
	time.Sleep(3 * time.Second)
	cluster.StartMembers(first)
	harness.RequireNoError(t, second.Terminate(harness.Timeout))
	stopMonitor()
	if <-hasLostConnection {
		t.Error("the second member stopped before the client had reconnected to the first")
	}
}

func TestReadinessAwaitsClientsAfterALongOutage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	// A ready member has certainly heard the leader.
	second := cluster.WaitForLeader()
	first := cluster.ListOthers(second)[0]
	var isInBackoff atomic.Bool
	connection := connectToBoth(t, first, second, withBackoffSwitch(&isInBackoff))
	isInBackoff.Store(true)
	harness.RequireNoError(t, first.Terminate(harness.Timeout))
	time.Sleep(15 * time.Second) // The backoff can then outlast the delay of a stop.
	harness.RequireNoError(t, first.Start())
	harness.WaitUntil(t, "the readiness probe names the client", func() bool {
		_, err := first.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil)
		if err == nil {
			t.Fatal("the member is ready without its client")
		}
		return strings.Contains(err.Error(), "1 clients of other members have not reconnected")
	})
	isInBackoff.Store(false)
	connection.ResetConnectBackoff()
	cluster.WaitForMembers(first)
}

// A balancer sends new connections to a member until several health checks have failed.
func TestStoppingMemberAcceptsTheFleetOfABalancer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	stopping := cluster.Members[0]
	connectThroughBalancer := func() { connectClient(t, stopping, grpc.WithAuthority("balancer.test:2379")) }
	for range 64 {
		connectThroughBalancer()
	}
	terminated := make(chan error, 1)
	go func() { terminated <- stopping.Terminate(harness.Timeout) }()
	harness.WaitUntil(t, "the readiness probe fails", func() bool {
		_, err := stopping.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil)
		return err != nil
	})
	connectThroughBalancer()
	harness.RequireNoError(t, <-terminated)
}

// Bug 1941. Peers that answer delay their own stops. After a power loss, all members would otherwise be unready together.
func TestReadinessIgnoresArrivalsBesideCurrentMembersInClusterVersion4(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=4"}})
	leader := cluster.WaitForLeader()
	restarted := cluster.ListOthers(leader)[0]
	for range 64 {
		connectClient(t, leader)
	}
	harness.RequireNoError(t, restarted.Terminate(harness.Timeout))
	harness.RequireNoError(t, restarted.Start())
	const maxDelayedProbeCount = 25
	delayedProbeCount := 0
	harness.WaitUntil(t, "the member is ready while its connections grow", func() bool {
		connectClient(t, restarted)
		time.Sleep(100 * time.Millisecond)
		_, err := restarted.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil)
		if err != nil && strings.Contains(err.Error(), "clients are still reconnecting") {
			delayedProbeCount++
		}
		if delayedProbeCount > maxDelayedProbeCount {
			t.Fatalf("%d probes have failed for arriving clients: %v", delayedProbeCount, err)
		}
		return err == nil
	})
}

// connectClient adds a client of member that has completed a call.
func connectClient(t *testing.T, member *harness.Member, options ...grpc.DialOption) {
	t.Helper()
	client, err := load.NewClient([]string{member.ClientURL}, nil, options...)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	_, err = client.Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
}

// Bug 1943. The 7 s of the stop's delay and an outage of 4 s would together be a long outage.
func TestDelayOfAStopIsNoPartOfTheOutage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	second := cluster.WaitForLeader()
	first := cluster.ListOthers(second)[0]
	var isInBackoff atomic.Bool
	for range 64 {
		connectClient(t, first, grpc.WithAuthority("balancer.test:2379"), withBackoffSwitch(&isInBackoff))
	}
	connectClient(t, second, grpc.WithAuthority("balancer.test:2379"))
	connectToBoth(t, first, second, withBackoffSwitch(&isInBackoff))
	isInBackoff.Store(true)
	earliestDrainTime := time.Now().Add(7 * time.Second)
	harness.RequireNoError(t, first.Terminate(harness.Timeout))
	time.Sleep(4 * time.Second)
	harness.RequireNoError(t, first.Start())
	harness.WaitUntil(t, "the member is ready", func() bool {
		_, err := first.Request(harness.NewContext(t), http.MethodGet, "/readyz", nil)
		if outage := time.Since(earliestDrainTime); err != nil && strings.Contains(err.Error(), "have not reconnected") && outage < 8*time.Second {
			t.Fatalf("readiness waits after an outage of at most %v: %v", outage, err)
		}
		return err == nil
	})
}

// withBackoffSwitch fails every dial while isInBackoff is set.
func withBackoffSwitch(isInBackoff *atomic.Bool) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if isInBackoff.Load() {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
}
