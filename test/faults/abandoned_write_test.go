package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

const (
	peerCutDuration = 1500 * time.Millisecond
	callTimeout     = time.Second
	cutWorkerCount  = 20
)

var outboundCut = harness.Fault{Link: transport.LinkFault{BlockedOut: []uint64{0}}}

func callWithTimeout(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx)
}

// callWithCancellation gives call no deadline, so the server learns of its end only by the cancellation.
func callWithCancellation(ctx context.Context, delay time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(delay, cancel).Stop()
	return call(ctx)
}

// serverTimeoutContext sends timeout to the server, and leaves its enforcement to it. The server counts from the
// call's arrival, so a call that the client's own timer has ended may still be within its deadline there.
type serverTimeoutContext struct {
	context.Context
	timeout time.Duration
}

func (c serverTimeoutContext) Deadline() (time.Time, bool) { return time.Now().Add(c.timeout), true }

func newPutCall(client *clientv3.Client, key, value string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := client.Put(ctx, key, value)
		return err
	}
}

// healAndFlush ends the fault of member, and returns once the writes that its links held have reached the leader.
func healAndFlush(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
	t.Helper()
	cluster.SetFault(member, harness.Fault{})
	harness.RequireNoError(t, newPutCall(cluster.NewClient(member), "flush", "")(harness.NewContext(t)))
}

func requireKeyValue(t *testing.T, client *clientv3.Client, key, expected string) {
	t.Helper()
	response, err := client.Get(harness.NewContext(t), key)
	harness.RequireNoError(t, err)
	if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != expected {
		t.Errorf("%s has %.200v, expected the value %q", key, response.Kvs, expected)
	}
}

// findProxiedMember returns the member that gets the calls of a client of a proxy.
func findProxiedMember(t *testing.T, cluster *harness.Cluster, client *clientv3.Client) *harness.Member {
	t.Helper()
	response, err := client.Put(harness.NewContext(t), "probe", "")
	harness.RequireNoError(t, err)
	for _, member := range slices.Concat(cluster.Members, cluster.Replicas) {
		status, err := cluster.GetStatus(member)
		harness.RequireNoError(t, err)
		if status.Header.MemberId == response.Header.MemberId {
			return member
		}
	}
	t.Fatalf("no member has the ID %x", response.Header.MemberId)
	return nil
}

// demoteProxiedMember returns the result of findProxiedMember, after it has passed on any leadership.
func demoteProxiedMember(t *testing.T, cluster *harness.Cluster, client *clientv3.Client) *harness.Member {
	t.Helper()
	member := findProxiedMember(t, cluster, client)
	if cluster.WaitForLeader() == member {
		successor, err := cluster.GetStatus(cluster.ListOthers(member)[0])
		harness.RequireNoError(t, err)
		_, err = cluster.NewClient(member).MoveLeader(harness.NewContext(t), successor.Header.MemberId)
		harness.RequireNoError(t, err)
	}
	return member
}

func TestWriteIsNotAppliedAfterTheDeadlineOfItsCaller(t *testing.T) {
	t.Parallel()
	const timeout = 300 * time.Millisecond
	putOverGRPC := func(ctx context.Context, client *clientv3.Client, _ *harness.Member) error {
		return newPutCall(client, "key", "timed out")(serverTimeoutContext{ctx, timeout})
	}
	putLargeValue := func(ctx context.Context, client *clientv3.Client, _ *harness.Member) error {
		putErr := callWithTimeout(ctx, timeout, newPutCall(client, "key", strings.Repeat("x", admission.MaxSmallBytes+1)))
		// The member answers no large write while a link has it. It has read the put before this call, and counts its timeout from then.
		if _, err := pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &pb.StatusRequest{}); err != nil {
			t.Errorf("Status failed: %v", err)
		}
		time.Sleep(timeout)
		return putErr
	}
	putOverJSON := func(ctx context.Context, _ *clientv3.Client, member *harness.Member) error {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, member.ClientURL+"/v3/kv/put", strings.NewReader(`{"key":"a2V5"}`))
		request.Header.Set("Grpc-Timeout", fmt.Sprint(timeout.Milliseconds(), "m"))
		response, err := http.DefaultClient.Do(request)
		if err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("status %d", response.StatusCode)
		}
		return err
	}
	for name, test := range map[string]struct {
		put         func(context.Context, *clientv3.Client, *harness.Member) error
		isForwarded bool
	}{"gRPC": {put: putOverGRPC}, "large": {put: putLargeValue}, "JSON": {put: putOverJSON}, "forwarded": {putOverGRPC, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{harness.SmallBufferFlag}})
			leader := cluster.WaitForLeader()
			follower := cluster.ListOthers(leader)[0]
			leaderClient, followerClient, ctx := cluster.NewClient(leader), cluster.NewClient(follower), harness.NewContext(t)
			fault := outboundCut
			if test.isForwarded {
				cluster.HangDiskUntilForwarding(follower)
				// The member keeps forwarding. Its peer gets the call after the deadline, and the cancellation later still.
				fault = harness.Fault{Disk: vfs.DiskFault{Hang: true}, Link: transport.LinkFault{Delay: 2 * timeout}}
			}
			harness.RequireNoError(t, newPutCall(followerClient, "other", "")(ctx))

			cluster.SetFault(follower, fault)
			if test.put(ctx, followerClient, follower) == nil {
				t.Fatal("a put succeeded although it could reach no peer in time")
			}
			harness.RequireNoError(t, newPutCall(leaderClient, "key", "acknowledged")(ctx))
			if test.isForwarded {
				time.Sleep(2 * timeout)
			}
			healAndFlush(t, cluster, follower)
			requireKeyValue(t, leaderClient, "key", "acknowledged")
		})
	}
}

// cutWorkload has workers that each release a lock or put a key, and repeat with a later write if that fails.
type cutWorkload struct {
	// first gets the abandoned calls, and second the later ones.
	first, second *clientv3.Client
	abandon       func(context.Context, time.Duration, func(context.Context) error) error
	timeout       time.Duration
	cut           harness.Fault
}

// run cuts the peer links of a member, checks the locks and keys, and returns the number of first calls that failed.
func (w cutWorkload) run(t *testing.T, cluster *harness.Cluster, selectFaultTarget func() *harness.Member) (failureCount int64) {
	ctx := harness.NewContext(t)
	session, err := concurrency.NewSession(w.first)
	harness.RequireNoError(t, err)
	defer session.Orphan()
	// Both sessions have one lease, and so the same lock keys.
	laterSession, err := concurrency.NewSession(w.second, concurrency.WithLease(session.Lease()))
	harness.RequireNoError(t, err)
	defer laterSession.Orphan()
	mutexes := make([]*concurrency.Mutex, cutWorkerCount)
	for index := range mutexes {
		mutexes[index] = concurrency.NewMutex(session, fmt.Sprint("lock", index))
		harness.RequireNoError(t, mutexes[index].Lock(ctx))
	}
	// A proxy must have a request slot for each worker before the cut, or it holds their writes back.
	var workers sync.WaitGroup
	for range 4 * cutWorkerCount {
		workers.Go(func() { _ = newPutCall(w.first, "warm-up", "")(ctx) })
	}
	workers.Wait()
	faultTarget := selectFaultTarget()
	observer := cluster.NewClient(cluster.ListOthers(faultTarget)...)

	var failures atomic.Int64
	// Concurrent later writes would reuse the request slots of all abandoned ones, which rejects those too.
	var laterMutex sync.Mutex
	startWorker := func(firstCall, laterCall func(context.Context) error) {
		workers.Go(func() {
			if w.abandon(ctx, w.timeout, firstCall) != nil {
				failures.Add(1)
			}
			laterMutex.Lock()
			defer laterMutex.Unlock()
			if err := laterCall(ctx); err != nil {
				t.Errorf("a later write failed: %v", err)
			}
		})
	}
	cluster.SetFault(faultTarget, w.cut)
	for index, mutex := range mutexes {
		key := fmt.Sprint("key", index)
		startWorker(mutex.Unlock, concurrency.NewMutex(laterSession, fmt.Sprint("lock", index)).Lock)
		startWorker(newPutCall(w.first, key, "abandoned"), newPutCall(w.second, key, "acknowledged"))
	}
	time.Sleep(peerCutDuration)
	healAndFlush(t, cluster, faultTarget)
	workers.Wait()

	rivalSession, err := concurrency.NewSession(observer)
	harness.RequireNoError(t, err)
	defer rivalSession.Orphan()
	for index := range mutexes {
		if concurrency.NewMutex(rivalSession, fmt.Sprint("lock", index)).TryLock(ctx) == nil {
			t.Errorf("lock%d has two holders", index)
		}
		requireKeyValue(t, observer, fmt.Sprint("key", index), "acknowledged")
	}
	return failures.Load()
}

func TestPeerCutGivesNoLockTwoHoldersAndOverwritesNoPut(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
	faultTarget := cluster.ListOthers(cluster.WaitForLeader())[0]
	workload := cutWorkload{cluster.NewClient(faultTarget), cluster.NewClient(cluster.ListOthers(faultTarget)...), callWithTimeout, callTimeout, harness.NewIsolation()}
	if workload.run(t, cluster, func() *harness.Member { return faultTarget }) == 0 {
		t.Error("no call was abandoned")
	}
}

func TestProxyMasksAPeerCutOfItsMember(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
	client := cluster.NewClient(cluster.StartProxy())
	selectFaultTarget := func() *harness.Member { return demoteProxiedMember(t, cluster, client) }
	if failureCount := (cutWorkload{client, client, callWithTimeout, callTimeout, harness.NewIsolation()}).run(t, cluster, selectFaultTarget); failureCount > 0 {
		t.Errorf("%d of %d writes failed", failureCount, 2*cutWorkerCount)
	}
}

// The calls are canceled before the proxy has sent most of them to another member.
// The member keeps its leader, so its link keeps their frames.
func TestCanceledWriteDoesNotOvertakeALaterOneThroughTheProxy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
	client := cluster.NewClient(cluster.StartProxy())
	selectFaultTarget := func() *harness.Member { return demoteProxiedMember(t, cluster, client) }
	if (cutWorkload{client, client, callWithCancellation, 30 * time.Millisecond, outboundCut}).run(t, cluster, selectFaultTarget) == 0 {
		t.Error("no call was abandoned")
	}
}

// A change of roles has no request ID, so the proxy sends no copy of it.
func TestCanceledAuthChangeDoesNotOvertakeALaterWriteThroughTheProxy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	client := cluster.NewClient(cluster.StartProxy())
	ctx, faultTarget := harness.NewContext(t), demoteProxiedMember(t, cluster, client)
	cluster.SetFault(faultTarget, outboundCut)
	err := callWithCancellation(ctx, 300*time.Millisecond, func(ctx context.Context) error {
		_, err := client.RoleAdd(ctx, "role")
		return err
	})
	if err == nil {
		t.Fatal("a role was added through a member that can send to no peer")
	}
	harness.RequireNoError(t, newPutCall(client, "key", "")(ctx))
	healAndFlush(t, cluster, faultTarget)
	roles, err := client.RoleList(ctx)
	harness.RequireNoError(t, err)
	if len(roles.Roles) > 0 {
		t.Errorf("the roles are %v: the canceled change was applied after a later write", roles.Roles)
	}
}
