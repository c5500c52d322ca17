package faults

import (
	"context"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// No other leader could commit either, and this one still confirms reads. It hands off for its send backlog before the hang shows.
func TestReadsSucceedBesideStalledLinkAndCutVoterWithIdleHungDisk(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1603, "the read failed")
	// A leader resigns for an unheard voter with a working disk after about 3 s.
	const faultDuration = 6 * time.Second
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: true})
		leader := cluster.WaitForLeader()
		linked, cut := cluster.ListOthers(leader)[0], cluster.ListOthers(leader)[1]
		leaderIDs, client := []uint64{cluster.GetMemberID(leader)}, cluster.NewClient(leader)
		time.Sleep(time.Second) // The syncs of the formation end.
		cluster.SetFault(cut, harness.Fault{Disk: vfs.DiskFault{Hang: true}, Link: transport.LinkFault{BlockedIn: leaderIDs, BlockedOut: leaderIDs}})
		runInMemberNetwork(t, leader, `nft 'table ip size_filter { chain input { type filter hook input priority 0; iifname "peer" meta length > 520 drop; }; `+
			`chain output { type filter hook output priority 0; oifname "peer" meta length > 520 drop; }; }'`)
		for _, member := range []*harness.Member{linked, cut} {
			writer := cluster.NewClient(member)
			go func() { _, _ = writer.Put(t.Context(), "key", harness.NewRandomValue(2000)) }()
		}
		time.Sleep(faultDuration)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := client.Get(ctx, "key"); err != nil {
			t.Errorf("the read failed: %v", err)
		}
	})
}
