package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// putRandomValues overwrites keyCount keys in turn.
func putRandomValues(t *testing.T, client *clientv3.Client, putCount, keyCount, valueBytes int) {
	t.Helper()
	for i := range putCount {
		harness.WaitUntil(t, "a put succeeds", func() bool {
			_, err := client.Put(harness.NewContext(t), fmt.Sprint("key", i%keyCount), harness.NewRandomValue(valueBytes))
			return err == nil
		})
	}
}

func requireResponseWithin(t *testing.T, client *clientv3.Client, operation clientv3.Op, timeout time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if _, err := client.Do(ctx, operation); err != nil {
		t.Fatalf("the call has no answer: %v", err)
	}
}

func readTerm(t *testing.T, cluster *harness.Cluster) uint64 {
	status, err := cluster.GetStatus(cluster.Members[0])
	harness.RequireNoError(t, err)
	return status.RaftTerm
}

func TestDisjointGapsLoseNoHistory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	putRandomValues(t, cluster.NewClient(), 10, 1, 10)
	for index, putCount := range []int{192, 64, 16} {
		member := cluster.Members[index]
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		putRandomValues(t, cluster.NewClient(cluster.ListOthers(member)...), putCount, 1, 128<<10)
		for _, peer := range cluster.ListOthers(member) {
			cluster.SetFault(peer, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 1 << 20}})
		}
		startWithoutWaiting(t, member)
		cluster.WaitForStatus(member, "serves", func(status harness.Status) bool {
			return status.Mode == "serve" && cluster.CountInLog(member, importLogText) > 0
		})
	}
	requireResponseWithin(t, cluster.NewClient(), clientv3.OpGet("key0", clientv3.WithRev(2)), harness.Timeout)
}

func TestCatchUpFinishesUnderLoss(t *testing.T) {
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() {
		options := harness.NewFaultOptions(3)
		options.UseNamespaces = true
		cluster := harness.StartCluster(t, options)
		putRandomValues(t, cluster.NewClient(), 256, 256, 256<<10)
		member := cluster.ListOthers(cluster.WaitForLeader())[0]
		for _, peer := range cluster.ListOthers(member) {
			cluster.SetFault(peer, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 8 << 20}})
		}
		harness.RequireNoError(t, member.Erase())
		startWithoutWaiting(t, member)
		cluster.WaitForStatus(member, "receives data", func(status harness.Status) bool { return getTransferredBytes(status) > 0 })
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{LossIn: 0.3, LossOut: 0.3}})
		cluster.WaitForStatus(member, "has caught up", func(status harness.Status) bool { return status.DiskStatus == "verified" })
	})
}
