package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// The two followers cannot form a quorum without the leader, which relays between them.
func TestOnlyVoterThatConnectsTheOthersCannotBeStoppedOrRemoved(t *testing.T) {
	t.Parallel()
	for name, requestChange := range map[string]func(*testing.T, *harness.Cluster, *harness.Member) error{
		"can-stop": func(_ *testing.T, cluster *harness.Cluster, relay *harness.Member) error {
			_, err := runMemberCommand(cluster, "can-stop "+relay.Name)
			return err
		},
		"remove": func(t *testing.T, cluster *harness.Cluster, relay *harness.Member) error {
			_, err := cluster.NewClient(relay).MemberRemove(harness.NewContext(t), cluster.GetMemberID(relay))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
			leader := cluster.WaitForLeader()
			followers := cluster.ListOthers(leader)
			cluster.SetFault(followers[0], harness.Fault{Link: transport.LinkFault{BlockedIn: []uint64{cluster.GetMemberID(followers[1])}}})
			time.Sleep(6 * time.Second) // The probes report the cut, and a removal requires peers that have been connected for 5 s.
			if requestChange(t, cluster, leader) == nil {
				t.Errorf("%s was approved, although the other voters have no link", name)
			}
		})
	}
}
