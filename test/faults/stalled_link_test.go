package faults

import (
	"context"
	"net/url"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// runWithStalledLinks drops the large packets of the leader's links, and with isCut all packets of one follower, which gets diskFault.
// It starts a large put at each follower, and passes a client of the leader and one of the other follower to check.
func runWithStalledLinks(t *testing.T, isCut bool, diskFault vfs.DiskFault, check func(leaderClient, linkedClient *clientv3.Client)) {
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: true})
		leader := cluster.WaitForLeader()
		linked, faulty := cluster.ListOthers(leader)[0], cluster.ListOthers(leader)[1]
		client, linkedClient := cluster.NewClient(leader), cluster.NewClient(linked)
		var inputRule, outputRule string
		if isCut {
			peerURL, err := url.Parse(faulty.PeerURL)
			harness.RequireNoError(t, err)
			inputRule, outputRule = "ip saddr "+peerURL.Hostname()+" drop; ", "ip daddr "+peerURL.Hostname()+" drop; "
		}
		time.Sleep(time.Second) // The syncs of the formation end.
		cluster.SetFault(faulty, harness.Fault{Disk: diskFault})
		runInMemberNetwork(t, leader, `nft 'table ip size_filter { chain input { type filter hook input priority 0; `+inputRule+`iifname "peer" meta length > 520 drop; }; `+
			`chain output { type filter hook output priority 0; `+outputRule+`oifname "peer" meta length > 520 drop; }; }'`)
		for _, writer := range []*clientv3.Client{linkedClient, cluster.NewClient(faulty)} {
			go func() { _, _ = writer.Put(t.Context(), "key", harness.NewRandomValue(2000)) }()
		}
		check(client, linkedClient)
	})
}

// checkReadBesideIdleHungDisk expects the leader to stay: no other one could commit either, and this one still confirms reads.
func checkReadBesideIdleHungDisk(t *testing.T, isCut bool) {
	// A leader resigns for an unheard voter with a working disk after about 3 s.
	const faultDuration = 6 * time.Second
	runWithStalledLinks(t, isCut, vfs.DiskFault{Hang: true}, func(client, _ *clientv3.Client) {
		time.Sleep(faultDuration)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := client.Get(ctx, "key"); err != nil {
			t.Errorf("the read failed: %v", err)
		}
	})
}

func TestReadsSucceedBesideStalledLinkAndCutVoterWithIdleHungDisk(t *testing.T) {
	t.Parallel()
	checkReadBesideIdleHungDisk(t, true)
}

// Both followers look healthy when the leader hands off for its send backlog.
func TestReadsSucceedBesideTwoStalledLinksAndIdleHungDisk(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1603, "the read failed")
	checkReadBesideIdleHungDisk(t, false)
}

func TestWritesResumeBesideStalledLinkAndCutVoterWithWorkingDisk(t *testing.T) {
	t.Parallel()
	runWithStalledLinks(t, true, vfs.DiskFault{}, func(_, client *clientv3.Client) {
		ctx, startTime := harness.NewContext(t), time.Now()
		for {
			_, err := client.Put(ctx, "key", harness.NewRandomValue(2000))
			if err == nil {
				break
			}
			if ctx.Err() != nil {
				t.Fatalf("no put has succeeded: %v", err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		t.Logf("a put succeeded after %v", time.Since(startTime))
	})
}
