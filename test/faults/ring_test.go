package faults

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// startRing returns a cluster of three in which no member receives the packets of the next one.
func startRing(t *testing.T) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	for _, member := range cluster.Members {
		cluster.WaitForStatus(member, "has both sessions", func(status harness.Status) bool {
			sessionCount := 0
			for _, peer := range status.Members {
				if peer.Link != nil && peer.Link.Mode == transport.ModeUDP {
					sessionCount++
				}
			}
			return sessionCount == 2
		})
	}
	for index, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BlockedIn: []uint64{cluster.GetMemberID(cluster.Members[(index+1)%3])}}})
	}
	return cluster
}

func TestRingOfOneWayCutsStopsNoWrites(t *testing.T) {
	t.Parallel()
	cluster := startRing(t)
	requireResponseWithin(t, cluster.NewClient(), clientv3.OpPut("key", ""), 10*time.Second)
	for _, member := range cluster.Members {
		putRandomValues(t, cluster.NewClient(member), 3, 1, 100<<10)
	}
}

func TestRestartInARingOfOneWayCutsStopsNoWrites(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 604, "the call has no answer")
	cluster := startRing(t)
	restarted, restartedID := cluster.Members[0], cluster.GetMemberID(cluster.Members[0])
	harness.RequireNoError(t, restarted.Terminate(harness.Timeout))
	// An injected fault ends with its process, so the peer keeps that direction cut.
	cluster.SetFault(cluster.Members[1], harness.Fault{Link: transport.LinkFault{
		BlockedIn: []uint64{cluster.GetMemberID(cluster.Members[2])}, BlockedOut: []uint64{restartedID},
	}})
	startWithoutWaiting(t, restarted)
	requireResponseWithin(t, cluster.NewClient(), clientv3.OpPut("key", ""), 10*time.Second)
}
