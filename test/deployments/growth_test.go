// Package deployments runs the steps that charts, operators and entry points take with etcd.
package deployments

import (
	"context"
	"fmt"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

func TestSingleVoterWithoutDiskCopiesAddsTheListedPeers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	first := cluster.Members[0]
	cluster.SetDiskCopies("0")
	_, err := cluster.NewClient().Put(harness.NewContext(t), "key", "kept")
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, first.Terminate(harness.Timeout))
	cluster.ReinstallMachine(first)
	peers := listNewPeers(t, cluster, 2)
	harness.RequireNoError(t, first.Start())
	for _, peer := range peers {
		harness.WaitUntil(t, "the addition succeeds", func() bool { return addMember(t, cluster, peer) == nil })
		cluster.StartMembers(peer)
		response, err := cluster.NewClient(peer).Get(harness.NewContext(t), "key")
		harness.RequireNoError(t, err)
		if response.Count != 1 {
			t.Errorf("%s has %d keys, expected 1", peer.Name, response.Count)
		}
	}
}

// The first member has the files, flags and calls of a single voter whose cluster is about to grow.
func TestOldCopyOfSingleVoterKeepsWaitingAfterAnAddition(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	first := cluster.Members[0]
	harness.RequireNoError(t, first.Terminate(harness.Timeout))
	cluster.CopyData(first)
	cluster.StartMembers(first)
	for _, peer := range listNewPeers(t, cluster, 2) {
		harness.WaitUntil(t, "the addition succeeds", func() bool { return addMember(t, cluster, peer) == nil })
		cluster.StartMembers(peer)
	}
	_, err := cluster.NewClient(first).Put(harness.NewContext(t), "key", "kept")
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, cluster.Terminate(harness.Timeout))
	cluster.RollBackData(first)
	cluster.ReinstallMachine(first)
	harness.RequireNoError(t, first.Start())
	cluster.WaitForError(first, "lacks members of --initial-cluster")

	for _, peer := range cluster.ListOthers(first) {
		if addMember(t, cluster, peer) == nil {
			response, err := cluster.NewClient(first).Get(harness.NewContext(t), "key")
			t.Fatalf("the old copy added %s, and answers a get of an acknowledged key with %v, error %v", peer.Name, response, err)
		}
	}
	if phase := cluster.ReadStatus(first).Phase; phase == "running" {
		t.Errorf("the phase is %q, expected the member to wait for its peers", phase)
	}
}

// listNewPeers adds peerCount members to the first member's --initial-cluster, and not to the cluster.
func listNewPeers(t *testing.T, cluster *harness.Cluster, peerCount int) (peers []*harness.Member) {
	first := cluster.Members[0]
	for range peerCount {
		peer, err := cluster.NewMember()
		harness.RequireNoError(t, err)
		first.InitialCluster += fmt.Sprintf(",%s=%s", peer.Name, peer.PeerURL)
		peer.InitialCluster, peer.InitialClusterState = first.InitialCluster, "existing"
		peers = append(peers, peer)
	}
	return peers
}

func addMember(t *testing.T, cluster *harness.Cluster, peer *harness.Member) error {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := cluster.NewClient(cluster.Members[0]).MemberAdd(ctx, []string{peer.PeerURL})
	return err
}
