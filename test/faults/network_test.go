package faults

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

func TestPartitionsAndLossDoNotStopWrites(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	all := []uint64{0}
	for _, buildFault := range []func(follower []uint64) transport.LinkFault{
		func([]uint64) transport.LinkFault { return transport.LinkFault{BlockedIn: all} },
		func([]uint64) transport.LinkFault { return transport.LinkFault{BlockedOut: all} },
		func(follower []uint64) transport.LinkFault {
			return transport.LinkFault{BlockedIn: follower, BlockedOut: follower}
		},
		func(follower []uint64) transport.LinkFault { return transport.LinkFault{BlockedIn: follower} },
		func([]uint64) transport.LinkFault { return transport.LinkFault{LossIn: 0.05, LossOut: 0.05} },
		func([]uint64) transport.LinkFault { return transport.LinkFault{LossIn: 0.3, LossOut: 0.3} },
	} {
		leader := cluster.WaitForLeader()
		cluster.SetFault(leader, harness.Fault{Link: buildFault([]uint64{cluster.GetMemberID(cluster.ListOthers(leader)[0])})})
		load.WaitForWrites(4 * progressWrites)
		cluster.SetFault(leader, harness.Fault{})
	}
	load.Finish()
}

// The isolated leader still has clients, which read and renew through it for longer than a TTL.
func TestIsolatedLeaderAnswersNothingStale(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	leader := cluster.WaitForLeader()
	cluster.SetFault(leader, harness.NewIsolation())
	time.Sleep(2500 * time.Millisecond)
	load.WaitForWrites(progressWrites)
	cluster.SetFault(leader, harness.Fault{})
	load.Finish()
}

// https://github.com/etcd-io/etcd/issues/20418
func TestPausedMembersServeNoStaleRead(t *testing.T) {
	cluster, load := startLoadedCluster(t, 5, workload.Options{})
	for _, duration := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2500 * time.Millisecond} {
		leader := cluster.WaitForLeader()
		paused := []*harness.Member{leader, cluster.ListOthers(leader)[0]}
		for _, member := range paused {
			harness.RequireNoError(t, member.Pause())
		}
		time.Sleep(duration)
		load.WaitForWrites(10)
		for _, member := range paused {
			harness.RequireNoError(t, member.Resume())
		}
		load.WaitForWrites(progressWrites)
	}
	load.Finish()
}

// A holder that stops renewing cannot know that it has lost its lock, so its
// writes compare the lock's revision.
func TestExpiredLockHolderIsFenced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	leader := cluster.WaitForLeader()
	client, ctx := cluster.NewClient(cluster.ListOthers(leader)...), harness.NewContext(t)
	newMutex := func(ttlSeconds int) (*concurrency.Mutex, *concurrency.Session) {
		session, err := concurrency.NewSession(client, concurrency.WithTTL(ttlSeconds))
		harness.RequireNoError(t, err)
		return concurrency.NewMutex(session, "lock"), session
	}
	holder, holderSession := newMutex(2)
	harness.RequireNoError(t, holder.Lock(ctx))

	revokedWaiter, revokedSession := newMutex(600)
	waiterResult := make(chan error, 1)
	go func() { waiterResult <- revokedWaiter.Lock(ctx) }()
	harness.WaitUntil(t, "the waiter has created its key", func() bool {
		response, err := client.Get(ctx, "lock/", clientv3.WithPrefix())
		return err == nil && response.Count == 2
	})
	_, err := client.Revoke(ctx, revokedSession.Lease())
	harness.RequireNoError(t, err)
	holderSession.Orphan()
	leader.Kill()

	if err := <-waiterResult; !errors.Is(err, concurrency.ErrSessionExpired) {
		t.Fatalf("Lock with a revoked lease returned %v, expected %v", err, concurrency.ErrSessionExpired)
	}
	successor, _ := newMutex(600)
	harness.RequireNoError(t, successor.Lock(ctx))
	for mutex, expected := range map[*concurrency.Mutex]bool{holder: false, successor: true} {
		response, err := client.Txn(ctx).If(mutex.IsOwner()).Then(clientv3.OpPut("guarded", mutex.Key())).Commit()
		harness.RequireNoError(t, err)
		if response.Succeeded != expected {
			t.Errorf("the write guarded by %q has Succeeded=%t", mutex.Key(), response.Succeeded)
		}
	}
}
