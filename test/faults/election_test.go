package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

func waitForWrite(t *testing.T, cluster *harness.Cluster, member *harness.Member) {
	t.Helper()
	client := cluster.NewClient(member)
	harness.WaitUntil(t, "a write at "+member.Name+" succeeds", func() bool {
		_, err := client.Put(harness.NewContext(t), "key", "value")
		return err == nil
	})
}

func TestLeaderIsReplacedOverLongLinks(t *testing.T) {
	t.Parallel()
	for name, farCount := range map[string]int{"one far member": 1, "two far members": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
			leader := cluster.WaitForLeader()
			remainingMembers := cluster.ListOthers(leader)
			for _, member := range remainingMembers[:farCount] {
				cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{Delay: 350 * time.Millisecond}})
			}
			harness.RequireNoError(t, leader.Pause())
			waitForWrite(t, cluster, remainingMembers[1])
			harness.RequireNoError(t, leader.Resume())
		})
	}
}

// Each fault recurs within the TTL, so the lease never expires if each one causes an election.
func TestAbandonedLeaseExpiresDespiteRecurringFault(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testing.T, *harness.Cluster){
		"outage of all links": func(_ *testing.T, cluster *harness.Cluster) {
			for _, fault := range []harness.Fault{harness.NewIsolation(), {}, {}} {
				for _, member := range cluster.Members {
					cluster.SetFault(member, fault)
				}
				time.Sleep(500 * time.Millisecond)
			}
		},
		"pause of the leader": func(t *testing.T, cluster *harness.Cluster) {
			pauseMembers(t, []*harness.Member{cluster.WaitForLeader()}, 150*time.Millisecond)
			time.Sleep(50 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
			client := cluster.NewClient(cluster.Members...)
			granted, err := client.Grant(harness.NewContext(t), 2)
			harness.RequireNoError(t, err)
			harness.WaitUntil(t, "the lease has expired", func() bool {
				injectFault(t, cluster)
				response, err := client.TimeToLive(harness.NewContext(t), granted.ID)
				return err == nil && response.TTL == -1
			})
		})
	}
}
