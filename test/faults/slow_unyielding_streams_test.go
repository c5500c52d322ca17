package faults

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// These tests can pass if their readers are starved of CPU, because the member then ends the streams.

func TestSlowlyReadBackupsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 609, "the call has no answer")
	cluster := startClusterWithLargeRange(t)
	for range 10 {
		stream, err := pb.NewMaintenanceClient(dialWithSmallWindow(t, cluster.Members[0])).Snapshot(t.Context(), &pb.SnapshotRequest{})
		harness.RequireNoError(t, err)
		go func() {
			// A chunk has 256 KiB, so this rate exceeds the 0.5 MiB/s below which a connection is closed.
			for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
				time.Sleep(300 * time.Millisecond)
			}
		}()
	}
	waitForResponseMemoryShortage(t, cluster, cluster.Members[0])
	requireAnswerWithin(t, cluster.NewClient(), clientv3.OpGet("k", clientv3.WithPrefix()), 10*time.Second)
}

func TestSlowForwardedRangeStreamsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 609, "the call has no answer")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{harness.SmallBufferFlag, "--max-inflight-response-bytes=268435456"}})
	putRandomValues(t, cluster.NewClient(), 500, 500, 40<<10)
	forwarder := cluster.ListOthers(cluster.WaitForLeader())[0]
	cluster.HangDiskUntilForwarding(forwarder)
	client, list := cluster.NewClient(forwarder), clientv3.OpGet("k", clientv3.WithPrefix())
	_, err := client.Do(harness.NewContext(t), list)
	harness.RequireNoError(t, err)
	for range 10 {
		startSlowRangeStreams(t, forwarder, 2*time.Second, 3)
	}
	waitForResponseMemoryShortage(t, cluster, forwarder)
	requireAnswerWithin(t, client, list, 10*time.Second)
}

// waitForResponseMemoryShortage waits until 256 MiB for responses have no room for a list of 20 MB.
func waitForResponseMemoryShortage(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
	harness.WaitUntil(t, "the streams hold the memory for large responses", func() bool {
		return cluster.ReadMetric(member, "steadykv_client_response_bytes") >= 140<<20
	})
}
