package clients

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// putUntilSuccess returns the revision of the put.
func putUntilSuccess(t *testing.T, client *clientv3.Client, key string) (revision int64) {
	harness.WaitUntil(t, "a put succeeds", func() bool {
		response, err := client.Put(harness.NewContext(t), key, "")
		if err == nil {
			revision = response.Header.Revision
		}
		return err == nil
	})
	return revision
}

func TestMassCancellationHangsNoOtherWatchOfTheStream(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	checkMassCancellation(t, cluster, cluster.Members[0])
}

func TestMassCancellationThroughTheProxyHangsNoOtherWatchOfTheStream(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	checkMassCancellation(t, cluster, cluster.StartProxy())
}

// clientv3 reads nothing while it sends the cancellations, so endpoint must read them while its responses are unread.
func checkMassCancellation(t *testing.T, cluster *harness.Cluster, endpoint *harness.Member) {
	const watchCount, timeout = 40_000, harness.Timeout
	client, writer := cluster.NewClient(endpoint), cluster.NewClient()
	remaining := client.Watch(t.Context(), "remaining")
	ctx, cancel := context.WithCancel(t.Context())
	for range watchCount {
		client.Watch(ctx, "idle")
	}
	cancel()
	time.Sleep(time.Second)
	putUntilSuccess(t, writer, "remaining")
	select {
	case response, isOpen := <-remaining:
		harness.RequireNoError(t, response.Err())
		if len(response.Events) == 0 {
			t.Errorf("the remaining watch has no event, and isOpen=%t", isOpen)
		}
	case <-time.After(timeout):
		t.Errorf("the remaining watch has no event after %v", timeout)
	}
}

func TestRebalancedStreamGetsRequestedProgress(t *testing.T) {
	t.Parallel()
	const streamCount, timeout = 60, 5 * time.Second
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	returning := cluster.ListOthers(cluster.WaitForLeader())[0]
	returning.Kill()
	client := cluster.NewClient()
	startRevision := putUntilSuccess(t, client, "other")
	streams := map[context.Context]clientv3.WatchChan{}
	for index := range streamCount {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "stream", fmt.Sprint(index))
		streams[ctx] = client.Watch(ctx, "key", clientv3.WithRev(startRevision))
	}
	requireProgress := func() {
		for ctx, responses := range streams {
			// A request is lost if its stream is moving.
			for deadline, hasProgress := time.Now().Add(timeout), false; !hasProgress; {
				harness.RequireNoError(t, client.RequestProgress(ctx))
				select {
				case response := <-responses:
					harness.RequireNoError(t, response.Err())
					hasProgress = true
				case <-time.After(500 * time.Millisecond):
					if time.Now().After(deadline) {
						t.Fatalf("a stream has no progress after %v of requests", timeout)
					}
				}
			}
		}
	}
	requireProgress()
	cluster.StartMembers(returning)
	for range 10 {
		time.Sleep(time.Second)
		requireProgress()
	}
}

func TestIdleWatchThatLeavesALaggingMemberOutlastsACompaction(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 920, "required revision has been compacted")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	leader := cluster.WaitForLeader()
	lagging := cluster.ListOthers(leader)[0]
	client, writer, ctx := cluster.NewClient(lagging), cluster.NewClient(leader), harness.NewContext(t)
	responses := client.Watch(ctx, "idle", clientv3.WithRev(putUntilSuccess(t, writer, "other")+1))
	cluster.DelayTrafficTo(lagging, 800*time.Millisecond)
	for range 15 {
		time.Sleep(100 * time.Millisecond)
		putUntilSuccess(t, writer, "other")
	}
	harness.WaitUntil(t, "a compaction succeeds", func() bool {
		_, err := writer.Compact(ctx, putUntilSuccess(t, writer, "other"))
		return err == nil
	})
	client.SetEndpoints(lagging.ClientURL, leader.ClientURL)
	harness.RequireNoError(t, lagging.Terminate(harness.Timeout))
	putUntilSuccess(t, writer, "idle")
	if response := <-responses; len(response.Events) != 1 {
		t.Errorf("the watch has %d events, expected 1: %v", len(response.Events), response.Err())
	}
}
