package server

import (
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/require"
)

// The delay stands for the queue of a saturated link, over which no forwarding connection opens in time.
func TestRenewalSucceedsWhileForwardingTimesOut(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3, smallBufferFlag))
	ctx, slow, writer := newContext(t), followers[0], newClient(leader)
	leaseID := int64(require.Value(writer.Grant(ctx, 600)).ID)
	hangDiskUntilForwarding(slow, writer)
	// A single step would be a silence.
	faults := api.Faults{Disk: vfs.DiskFault{Hang: true}}
	for ; faults.Link.Delay < 2500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
		faults.Link = transport.LinkFault{Delay: faults.Link.Delay + 500*time.Millisecond}
		slow.setFaults(faults)
	}
	renewals := require.Value(pb.NewLeaseClient(slow.dial()).LeaseKeepAlive(ctx))
	for id, expectedTTL := range map[int64]int64{leaseID: 600, leaseID + 1: 0} {
		assertError(t, "send", renewals.Send(&pb.LeaseKeepAliveRequest{ID: id}), nil)
		if response, err := renewals.Recv(); response.GetID() != id || response.TTL != expectedTTL {
			t.Fatalf("response %v and error %v, expected ID %d and TTL %d", response, err, id, expectedTTL)
		}
	}
}

// The listeners are closed during a stop, so its duration is an outage for clients with one endpoint.
func TestStopGivesAnOldKeepAliveStreamNoGracePeriod(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1)[0]
	ctx, client := newContext(t), pb.NewLeaseClient(m.dial())
	renewLease := func(stream pb.Lease_LeaseKeepAliveClient) error {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv reports a failure.
		return getError(stream.Recv())
	}
	old := require.Value(client.LeaseKeepAlive(ctx))
	assertError(t, "renewal on the old stream", renewLease(old), nil)
	time.Sleep(serving.RenewalGracePeriod)
	recent := require.Value(client.LeaseKeepAlive(ctx))
	assertError(t, "renewal on the recent stream", renewLease(recent), nil)
	var stopping sync.WaitGroup
	defer stopping.Wait()
	stopping.Go(func() { assertError(t, "result of Run", m.stop(), nil) })
	if response, err := old.Recv(); err == nil {
		t.Errorf("response %v, expected the end of the old stream", response)
	}
	time.Sleep(50 * time.Millisecond)
	assertError(t, "renewal after the end of the old stream", renewLease(recent), nil)
}
