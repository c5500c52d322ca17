package server

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// clientv3 sends the same request again if its connection breaks before the response.
func TestRepeatedGrantCreatesOneLease(t *testing.T) {
	knownbug.ExpectFailure(t, 125, "created two leases")
	leader, _ := findLeader(startCluster(t, 1))
	ctx, leases, request := newContext(t), pb.NewLeaseClient(leader.dial()), &pb.LeaseGrantRequest{TTL: 600}
	firstID := require.Value(leases.LeaseGrant(ctx, request)).ID
	if require.Value(leases.LeaseGrant(ctx, request)).ID != firstID {
		t.Error("a Grant and its retry created two leases")
	}
}

func TestRepeatedRevokeSucceeds(t *testing.T) {
	knownbug.ExpectFailure(t, 125, "requested lease not found")
	leader, _ := findLeader(startCluster(t, 1))
	ctx, leases := newContext(t), pb.NewLeaseClient(leader.dial())
	request := &pb.LeaseRevokeRequest{ID: require.Value(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})).ID}
	require.Value(leases.LeaseRevoke(ctx, request))
	if _, err := leases.LeaseRevoke(ctx, request); err != nil {
		t.Errorf("the retry of a Revoke that took effect failed: %v", err)
	}
}

// The follower's proposal commits, but it does not learn that before its request timeout.
func TestGrantThatTimesOutIsNotRepeated(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3))
	ctx, client, finished := newContext(t), newClient(followers[0]), make(chan struct{})
	require.Value(client.Put(ctx, "key", ""))
	followers[0].setFaults(api.Faults{Link: transport.LinkFault{BlockedIn: []uint64{0}}})
	go func() {
		_, _ = client.Grant(ctx, 600)
		close(finished)
	}()
	select {
	case <-finished:
		followers[0].setFaults(api.Faults{})
	case <-time.After(10 * time.Second):
		followers[0].setFaults(api.Faults{})
		<-finished
	}
	if leases := require.Value(newClient(leader).Leases(newContext(t))).Leases; len(leases) > 1 {
		t.Errorf("one Grant created the leases %v", leases)
	}
}
