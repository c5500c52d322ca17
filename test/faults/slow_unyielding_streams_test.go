package faults

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

func TestSlowlyReadBackupsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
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
	waitForStreamsToFillTheirShare(t, cluster, cluster.Members[0])
	requireResponseWithin(t, cluster.NewClient(), clientv3.OpGet("k", clientv3.WithPrefix()), 10*time.Second)
}

func TestSlowForwardedRangeStreamsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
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
	waitForStreamsToFillTheirShare(t, cluster, forwarder)
	requireResponseWithin(t, client, list, 10*time.Second)
}

// waitForStreamsToFillTheirShare waits until the streams hold all the memory that they can get.
func waitForStreamsToFillTheirShare(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
	previousBytes := 0.0
	harness.WaitUntil(t, "the memory of the streams has stopped growing", func() bool {
		time.Sleep(time.Second)
		heldBytes := cluster.ReadMetric(member, "steadykv_client_response_bytes")
		isStable := heldBytes >= 20<<20 && heldBytes <= previousBytes
		previousBytes = heldBytes
		return isStable
	})
}
