package faults

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// grantRenewedLease returns a lease that was renewed through carrier for a second, and the time before its last renewal.
func grantRenewedLease(t *testing.T, cluster *harness.Cluster, carrier *harness.Member, ttl time.Duration) (id clientv3.LeaseID, renewedAt time.Time) {
	client := cluster.NewClient(carrier)
	granted, err := client.Grant(harness.NewContext(t), int64(ttl.Seconds()))
	harness.RequireNoError(t, err)
	for range 5 {
		renewedAt = time.Now()
		_, err = client.KeepAliveOnce(harness.NewContext(t), granted.ID)
		harness.RequireNoError(t, err)
		time.Sleep(200 * time.Millisecond)
	}
	return granted.ID, renewedAt
}

func startPermanentLearner(t *testing.T, cluster *harness.Cluster) *harness.Member {
	client := cluster.NewClient()
	learner, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = client.MemberAddAsLearner(harness.NewContext(t), []string{learner.PeerURL})
	harness.RequireNoError(t, err)
	cluster.StartMembers(learner)
	return learner
}

// A slow machine only delays the expiry.
func TestLeaseOfAFrozenMemberGetsOneMoreTTL(t *testing.T) {
	const ttl = 5 * time.Second
	t.Parallel()
	for _, role := range []string{"leader", "follower", "learner"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
			carrier := cluster.WaitForLeader()
			switch role {
			case "follower":
				carrier = cluster.ListOthers(carrier)[0]
			case "learner":
				carrier = startPermanentLearner(t, cluster)
			}
			id, renewedAt := grantRenewedLease(t, cluster, carrier, ttl)
			harness.RequireNoError(t, carrier.Pause())
			client := cluster.NewClient(cluster.ListOthers(carrier)...)
			harness.WaitUntil(t, "the lease has expired", func() bool {
				response, err := client.TimeToLive(harness.NewContext(t), id)
				return err == nil && response.TTL < 0
			})
			if lifetime := time.Since(renewedAt); lifetime < 2*ttl {
				t.Errorf("the lease expired %v after its renewal, expected at least %v", lifetime, 2*ttl)
			}
		})
	}
}
