package auth_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

func newRootClient(t *testing.T, endpoints []string, options ...grpc.DialOption) *clientv3.Client {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Username: "root", Password: password, Logger: zap.NewNop(), DialOptions: options})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func findLeaderAsRoot(t *testing.T, cluster *harness.Cluster) (leader *harness.Member) {
	t.Helper()
	client := newRootClient(t, cluster.Endpoints())
	harness.WaitUntil(t, "a member leads", func() bool {
		for _, member := range cluster.Members {
			if status, err := client.Status(harness.NewContext(t), member.ClientURL); err == nil && status.Leader == status.Header.MemberId {
				leader = member
			}
		}
		return leader != nil
	})
	return leader
}

// openWatches watches the key "event" on streamCount streams.
func openWatches(t *testing.T, client *clientv3.Client, streamCount int) (watches []clientv3.WatchChan) {
	t.Helper()
	for index := range streamCount {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "stream", strings.Repeat("x", index+1))
		watch := client.Watch(ctx, "event", clientv3.WithCreatedNotify(), clientv3.WithRev(1))
		if response := <-watch; !response.Created || response.Err() != nil {
			t.Fatalf("watch %d was not created: %v", index, response.Err())
		}
		watches = append(watches, watch)
	}
	return watches
}

// expectEvent writes the key "event" on member, and requires that all watches deliver it.
func expectEvent(t *testing.T, member *harness.Member, watches []clientv3.WatchChan) {
	t.Helper()
	_, err := newRootClient(t, []string{member.ClientURL}).Put(harness.NewContext(t), "event", "")
	harness.RequireNoError(t, err)
	for index, watch := range watches {
		for hasEvent := false; !hasEvent; {
			select {
			case response, isOpen := <-watch:
				// A stream gets progress before it moves.
				hasEvent = len(response.Events) == 1
				if !isOpen || response.Err() != nil {
					t.Fatalf("watch %d has %d events and the error %v", index, len(response.Events), response.Err())
				}
			case <-time.After(harness.Timeout):
				t.Fatalf("watch %d has no event", index)
			}
		}
	}
}

// With two endpoints, the login before each stream returns the round robin to the same member.
func TestStreamsWithPasswordLeaveCutOffMember(t *testing.T) {
	expectStreamsToLeave(t, func(cluster *harness.Cluster, member *harness.Member) {
		cluster.SetFault(member, harness.NewIsolation())
	})
}

// The member still hears peers that serve, but cannot forward to them.
func TestStreamsWithPasswordLeaveMemberThatCannotSend(t *testing.T) {
	expectStreamsToLeave(t, func(cluster *harness.Cluster, member *harness.Member) {
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{0}}})
	})
}

// expectStreamsToLeave requires that clients of both followers keep their leases and watches after injectFault on one of them.
func expectStreamsToLeave(t *testing.T, injectFault func(*harness.Cluster, *harness.Member)) {
	expectStreamsToLeaveMinority(t, 1, injectFault)
}

func TestStreamsWithPasswordLeaveTwoCutOffMembers(t *testing.T) {
	expectStreamsToLeaveMinority(t, 2, func(cluster *harness.Cluster, member *harness.Member) {
		cluster.SetFault(member, harness.NewIsolation())
	})
}

// expectStreamsToLeaveMinority gives the clients faultyCount followers that get injectFault, and one more.
func expectStreamsToLeaveMinority(t *testing.T, faultyCount int, injectFault func(*harness.Cluster, *harness.Member)) {
	const leaseTTL = 15
	cluster := startCluster(t, harness.NewFaultOptions(2*faultyCount+1))
	leader := findLeaderAsRoot(t, cluster)
	followers := cluster.ListOthers(leader)[:faultyCount+1]
	var watches []clientv3.WatchChan
	var leases []clientv3.LeaseID
	for index := range 16 {
		client := newRootClient(t, harness.ListEndpoints(followers))
		for range 5 + index%2 {
			_, err := client.Put(harness.NewContext(t), "other", "")
			harness.RequireNoError(t, err)
		}
		if index < 8 {
			watches = append(watches, openWatches(t, client, 1)...)
			continue
		}
		granted, err := client.Grant(harness.NewContext(t), leaseTTL)
		harness.RequireNoError(t, err)
		_, err = client.KeepAlive(t.Context(), granted.ID)
		harness.RequireNoError(t, err)
		leases = append(leases, granted.ID)
	}
	for _, follower := range followers[:faultyCount] {
		injectFault(cluster, follower)
	}
	time.Sleep((leaseTTL + 2) * time.Second)
	listed, err := newRootClient(t, []string{leader.ClientURL}).Leases(harness.NewContext(t))
	harness.RequireNoError(t, err)
	for _, id := range leases {
		if !slices.Contains(listed.Leases, clientv3.LeaseStatus{ID: id}) {
			t.Errorf("the renewed lease %x has expired", id)
		}
	}
	expectEvent(t, leader, watches)
}

func TestBalancerClientLeavesCutOffMember(t *testing.T) {
	cluster := startCluster(t, harness.NewFaultOptions(3))
	leader := findLeaderAsRoot(t, cluster)
	var backend atomic.Pointer[harness.Member]
	backend.Store(cluster.ListOthers(leader)[0])
	dialBackend := func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(backend.Load().ClientURL, "http://"))
	}
	watches := openWatches(t, newRootClient(t, []string{"http://127.0.0.1:1"}, grpc.WithContextDialer(dialBackend)), 1)
	cluster.SetFault(backend.Swap(leader), harness.NewIsolation())
	expectEvent(t, leader, watches)
}

// The balancer returns the client to the cut-off member once, and the client makes no call besides its renewals.
func TestBalancerClientWithPasswordKeepsItsLease(t *testing.T) {
	const leaseTTL = 15
	cluster := startCluster(t, harness.NewFaultOptions(3))
	leader := findLeaderAsRoot(t, cluster)
	follower := cluster.ListOthers(leader)[0]
	var dialCount atomic.Int32
	dialBackend := func(ctx context.Context, _ string) (net.Conn, error) {
		backend := leader
		if dialCount.Add(1) <= 2 {
			backend = follower
		}
		return new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(backend.ClientURL, "http://"))
	}
	client := newRootClient(t, []string{"http://127.0.0.1:1"}, grpc.WithContextDialer(dialBackend))
	granted, err := client.Grant(harness.NewContext(t), leaseTTL)
	harness.RequireNoError(t, err)
	renewals, err := client.KeepAlive(t.Context(), granted.ID)
	harness.RequireNoError(t, err)
	<-renewals
	cluster.SetFault(follower, harness.NewIsolation())
	if _, isOpen := <-renewals; !isOpen {
		t.Errorf("the renewed lease has expired after %d connections", dialCount.Load())
	}
}

func TestIsolatedLeaderBecomesUnavailableWithinItsTerm(t *testing.T) {
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3, "--election-timeout=2000", "--heartbeat-interval=100"))
	leader := cluster.WaitForLeader()
	cluster.SetFault(leader, harness.NewIsolation())
	cluster.WaitForStatus(leader, "is unavailable", func(status harness.Status) bool { return status.Mode == "unavailable" })
	status, err := cluster.GetStatus(leader)
	harness.RequireNoError(t, err)
	if status.Leader != status.Header.MemberId {
		t.Error("the isolated leader kept its streams until it gave up its term")
	}
}

func TestFailoverShedsNoWrite(t *testing.T) {
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3, "--election-timeout=2500", "--heartbeat-interval=100"))
	leader := cluster.WaitForLeader()
	client, ctx := cluster.NewClient(cluster.ListOthers(leader)...), harness.NewContext(t)
	cluster.SetFault(leader, harness.NewIsolation())
	var writers sync.WaitGroup
	var shedCount atomic.Int64
	for range 100 {
		writers.Go(func() {
			if _, err := client.Put(ctx, "key", ""); errors.Is(err, rpctypes.ErrTooManyRequests) {
				shedCount.Add(1)
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	writers.Wait()
	if shedCount.Load() > 0 {
		t.Errorf("%d writes were shed without an overload", shedCount.Load())
	}
}

func TestShedLoginEndsNoWatch(t *testing.T) {
	cluster := startCluster(t, harness.NewFaultOptions(3, "--max-inflight-requests=100"))
	follower := cluster.ListOthers(findLeaderAsRoot(t, cluster))[0]
	client := newRootClient(t, []string{follower.ClientURL})
	cluster.DelayTrafficTo(follower, 20*time.Millisecond)
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var hasShed atomic.Bool
	defer writers.Wait()
	defer cancel()
	for range 400 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := client.Put(ctx, "load", ""); errors.Is(err, rpctypes.ErrTooManyRequests) {
					hasShed.Store(true)
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	harness.WaitUntil(t, "a write is shed", hasShed.Load)
	time.AfterFunc(2*time.Second, cancel)
	watches := openWatches(t, client, 30)
	writers.Wait()
	expectEvent(t, follower, watches)
}
