package quota

import (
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

const (
	growingDiskBytes = 128 << 20
	// growingQuotaBytes is the quota of growingDiskBytes.
	growingQuotaBytes = 0.6 * growingDiskBytes
	proposerDelay     = time.Second
)

// growingKeys has keys with values of one byte, which a follower repeats with ignore_value while the leader enlarges them.
type growingKeys struct {
	*fixture
	keyCount       int64
	follower       *harness.Member
	followerClient *clientv3.Client
}

func startGrowingKeys(t *testing.T, keyCount int64) growingKeys {
	f := startFixture(t, slices.Repeat([]machine{{diskBytes: growingDiskBytes}}, 3))
	leader := f.WaitForLeader()
	follower := f.ListOthers(leader)[0]
	f.client = f.NewClient(leader)
	g := growingKeys{f, keyCount, follower, f.NewClient(follower)}
	g.putValues(1)
	f.readKeptKey(g.followerClient)
	return g
}

func (g growingKeys) putValues(valueBytes int) {
	g.requireWrites(newPuts(1, g.keyCount, 0, valueBytes), g.keyCount)
}

// repeatValues sends one transaction to the follower, and accepts any result.
func (g growingKeys) repeatValues() {
	var puts []clientv3.Op
	for index := range g.keyCount {
		puts = append(puts, clientv3.OpPut(fmt.Sprint(fillPrefix, index, "/"), "", clientv3.WithIgnoreValue()))
	}
	_, err := g.followerClient.Txn(harness.NewContext(g.t)).Then(puts...).Commit()
	g.t.Logf("the transaction ended with the error %v", err)
}

// requireVersionsWithinQuota returns the bytes of the versions that have a large value.
func (g growingKeys) requireVersionsWithinQuota() (byteCount int64) {
	for index := range g.keyCount {
		for revision := int64(0); ; {
			response, err := g.client.Get(harness.NewContext(g.t), fmt.Sprint(fillPrefix, index, "/"), clientv3.WithRev(revision))
			harness.RequireNoError(g.t, err)
			if len(response.Kvs[0].Value) < keptValueBytes {
				break
			}
			byteCount, revision = byteCount+keptValueBytes, response.Kvs[0].ModRevision-1
		}
	}
	if share := float64(byteCount) / growingQuotaBytes; share > 1.2 {
		g.t.Errorf("the versions exceed the quota: they need %.2f of it, expected at most 1.2", share)
	}
	return byteCount
}

func TestIgnoreValueThroughLaggingMemberKeepsWithinTheQuota(t *testing.T) {
	// These puts end before the follower notices its lag and forwards its calls.
	g := startGrowingKeys(t, 26)
	g.DelayTrafficTo(g.follower, proposerDelay)
	g.putValues(keptValueBytes)
	g.repeatValues()
	// One such transaction of each voter does not fit, so a member with the current values rejects it.
	if byteCount, expected := g.requireVersionsWithinQuota(), g.keyCount*keptValueBytes; byteCount != expected {
		t.Errorf("the versions have %d bytes, expected %d and a rejected transaction", byteCount, expected)
	}
}

func TestIgnoreValueOfValuesThatGrowInFlightKeepsWithinTheQuota(t *testing.T) {
	knownbug.AllowFailure(t, 1663, "the versions exceed the quota")
	g := startGrowingKeys(t, 50)
	g.SetFault(g.follower, harness.Fault{Link: transport.LinkFault{Delay: proposerDelay}})
	var caller sync.WaitGroup
	defer caller.Wait()
	caller.Go(g.repeatValues)
	// The follower's read index takes one delay, and its proposal a second one.
	time.Sleep(proposerDelay * 5 / 4)
	g.putValues(keptValueBytes)
	caller.Wait()
	g.requireVersionsWithinQuota()
}
