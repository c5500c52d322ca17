package faults

import (
	"cmp"
	"context"

	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

const openLoopInterval, openLoopTimeout = 10 * time.Millisecond, 3 * time.Second

// putResult is the outcome of one put of runOpenLoopPuts.
type putResult struct {
	latency time.Duration
	err     error
}

// runOpenLoopPuts starts a put in each openLoopInterval of warmup and duration, and returns the results of the latter.
func runOpenLoopPuts(t *testing.T, client *clientv3.Client, valueBytes int, warmup, duration time.Duration) []putResult {
	results, startTime := make([]putResult, (warmup+duration)/openLoopInterval), time.Now()
	var puts sync.WaitGroup
	for index := range results {
		dueTime := startTime.Add(time.Duration(index) * openLoopInterval)
		time.Sleep(time.Until(dueTime))
		puts.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), openLoopTimeout)
			defer cancel()
			_, err := client.Put(ctx, fmt.Sprint("/steady/", index%100), harness.NewRandomValue(valueBytes))
			results[index] = putResult{time.Since(dueTime), err}
		})
	}
	puts.Wait()
	return results[warmup/openLoopInterval:]
}

func requireNoFailedPut(t *testing.T, results []putResult) {
	t.Helper()
	if failures := slices.DeleteFunc(slices.Clone(results), func(result putResult) bool { return result.err == nil }); len(failures) > 0 {
		t.Errorf("%d of %d puts failed, the last with: %v", len(failures), len(results), failures[len(failures)-1].err)
	}
}

func TestBareMajorityWithADistantVoterRejectsNoWrite(t *testing.T) {
	t.Parallel()
	const oneWayDelay = 175 * time.Millisecond
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	leader := cluster.WaitForLeader()
	near, distant := cluster.ListOthers(leader)[0], cluster.ListOthers(leader)[1]
	cluster.SetFault(distant, harness.Fault{Link: transport.LinkFault{Delay: oneWayDelay}})
	for _, member := range cluster.ListOthers(distant) {
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{Delay: oneWayDelay, Peers: []uint64{cluster.GetMemberID(distant)}}})
	}
	defer time.AfterFunc(2*time.Second, leader.Kill).Stop()
	requireNoFailedPut(t, runOpenLoopPuts(t, cluster.NewClient(near), 4000, 12*time.Second, 4*time.Second))
}

// Bug 1286. The warmup covers the change of the leader, which is bug 1090.
func TestTwoCappedMembersOfFiveFailNoWrite(t *testing.T) {
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, UseNamespaces: true})
		leader, client, results := cluster.WaitForLeader(), cluster.NewClient(), make(chan []putResult, 1)
		go func() { results <- runOpenLoopPuts(t, client, 200, 12*time.Second, 4*time.Second) }()
		time.Sleep(3 * time.Second)
		// The cap of harness.Fault applies both ways and has a large burst, with which the bug did not show.
		for _, member := range []*harness.Member{leader, cluster.ListOthers(leader)[0]} {
			runInMemberNetwork(t, member, "tc qdisc add dev peer root tbf rate 500kbit burst 16kb latency 200ms")
		}
		requireNoFailedPut(t, <-results)
	})
}

func TestFloodThatSaturatesTheDisksDelaysNoOtherClient(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1288, "beside the flood")
	const floodCallCount, maxP99 = 200, 250 * time.Millisecond
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseBlockDevices: true})
		for _, member := range cluster.Members {
			cluster.SetFault(member, harness.Fault{Process: harness.ProcessFault{DiskIOPS: 100}})
		}
		client, floodClient, value := cluster.NewClient(), cluster.NewClient(), harness.NewRandomValue(512<<10)
		runOpenLoopPuts(t, client, 1000, 2*time.Second, 0) // The members learn the usual load.
		ctx, stopFlood := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		for index := range floodCallCount {
			flood.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(openLoopInterval) {
					_, _ = floodClient.Put(ctx, fmt.Sprint("/flood/", index), value) // The flood may be rejected.
				}
			})
		}
		results := runOpenLoopPuts(t, client, 1000, 2*time.Second, 6*time.Second)
		stopFlood()
		flood.Wait()
		slow := slices.DeleteFunc(slices.Clone(results), func(result putResult) bool { return result.err == nil && result.latency <= maxP99 })
		if len(slow) > len(results)/100 {
			t.Errorf("%d of %d puts failed or took over %v beside the flood", len(slow), len(results), maxP99)
		}
	})
}

func TestFrozenFollowerFailsNoCallOfAStockClient(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1513, "puts failed")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	follower, client := cluster.ListOthers(cluster.WaitForLeader())[0], cluster.NewClient()
	followerID := cluster.GetMemberID(follower)
	harness.WaitUntil(t, "the client uses the follower", func() bool {
		response, err := client.Get(harness.NewContext(t), "key")
		return err == nil && response.Header.MemberId == followerID
	})
	harness.RequireNoError(t, follower.Pause())
	requireNoFailedPut(t, runOpenLoopPuts(t, client, 10, time.Second, time.Second))
}

func TestLargeRangeDeleteDelaysNoOtherWrite(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1517, "beside the delete")
	const txnCount, putsPerTxn, maxLatency = 100, 6000, 100 * time.Millisecond
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{fmt.Sprint("--max-txn-ops=", putsPerTxn)}})
	client := cluster.NewClient()
	for txnIndex := range txnCount {
		puts := make([]clientv3.Op, putsPerTxn)
		for index := range puts {
			puts[index] = clientv3.OpPut(fmt.Sprintf("/large/%03d/%04d", txnIndex, index), "")
		}
		harness.WaitUntil(t, "the keys are written", func() bool {
			_, err := client.Txn(harness.NewContext(t)).Then(puts...).Commit()
			return err == nil
		})
	}
	deleter, deleteErr := cluster.NewClient(), make(chan error, 1)
	time.AfterFunc(1500*time.Millisecond, func() {
		_, err := deleter.Delete(t.Context(), "/large/", clientv3.WithPrefix())
		deleteErr <- err
	})
	results := runOpenLoopPuts(t, client, 10, time.Second, 2*time.Second)
	if slowest := slices.MaxFunc(results, func(a, b putResult) int { return cmp.Compare(a.latency, b.latency) }); slowest.latency > maxLatency {
		t.Errorf("a put took %v beside the delete of %d keys, expected at most %v", slowest.latency, txnCount*putsPerTxn, maxLatency)
	}
	harness.RequireNoError(t, <-deleteErr)
}
