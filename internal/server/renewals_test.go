package server

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/api"
	"steadykv/internal/transport"
	"steadykv/internal/vfs"
)

// The delay stands for the queue of a saturated link, over which no forwarding connection opens in time.
func TestRenewalSucceedsWhileForwardingTimesOut(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3, smallBufferFlag))
	ctx, slow, writer := newContext(t), followers[0], newClient(leader)
	leaseID := int64(requireValue(writer.Grant(ctx, 600)).ID)
	hangDiskUntilForwarding(slow, writer)
	// A single step would be a silence.
	faults := api.Faults{Disk: vfs.DiskFault{Hang: true}}
	for ; faults.Link.Delay < 2500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
		faults.Link = transport.LinkFault{Delay: faults.Link.Delay + 500*time.Millisecond}
		slow.setFaults(faults)
	}
	renewals := requireValue(pb.NewLeaseClient(slow.dial()).LeaseKeepAlive(ctx))
	for id, expectedTTL := range map[int64]int64{leaseID: 600, leaseID + 1: 0} {
		assertError(t, "send", renewals.Send(&pb.LeaseKeepAliveRequest{ID: id}), nil)
		if response, err := renewals.Recv(); response.GetID() != id || response.TTL != expectedTTL {
			t.Fatalf("response %v and error %v, expected ID %d and TTL %d", response, err, id, expectedTTL)
		}
	}
}
