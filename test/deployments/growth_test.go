// Package deployments runs the steps that charts, operators and entry points take with etcd.
package deployments

import (
	"context"
	"fmt"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

// startReplacedPod returns a sole voter that restarts without its marker and host record, and lists peerCount members that are not added yet.
func startReplacedPod(t *testing.T, peerCount int, prepare func(*harness.Cluster)) (*harness.Cluster, []*harness.Member) {
	cluster := harness.StartCluster(t, harness.Options{})
	first := cluster.Members[0]
	prepare(cluster)
	harness.RequireNoError(t, first.Terminate(harness.Timeout))
	cluster.DeleteMarkers(first)
	first.HostRecordDirectory = t.TempDir()
	var peers []*harness.Member
	for range peerCount {
		peer, err := cluster.NewMember()
		harness.RequireNoError(t, err)
		first.InitialCluster += fmt.Sprintf(",%s=%s", peer.Name, peer.PeerURL)
		peer.InitialCluster, peer.InitialClusterState = first.InitialCluster, "existing"
		peers = append(peers, peer)
	}
	harness.RequireNoError(t, first.Start())
	cluster.WaitForError(first, "lacks members of --initial-cluster")
	return cluster, peers
}

func addLearner(t *testing.T, cluster *harness.Cluster, peer *harness.Member) error {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := cluster.NewClient(cluster.Members[0]).MemberAddAsLearner(ctx, []string{peer.PeerURL})
	return err
}

func TestSoleVoterServesOnceMostListedPeersAskToBeAdded(t *testing.T) {
	t.Parallel()
	cluster, peers := startReplacedPod(t, 2, func(cluster *harness.Cluster) {
		_, err := cluster.NewClient().Put(harness.NewContext(t), "key", "kept")
		harness.RequireNoError(t, err)
	})
	harness.WaitUntil(t, "the addition succeeds", func() bool { return addLearner(t, cluster, peers[0]) == nil })
	cluster.StartMembers(peers[0])
	response, err := cluster.NewClient(peers[0]).Get(harness.NewContext(t), "key")
	harness.RequireNoError(t, err)
	if response.Count != 1 {
		t.Errorf("the added member has %d keys, expected 1", response.Count)
	}
}

func TestSoleVoterKeepsWaitingAfterAnAdditionThatProvesNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		peerCount   int
		enablesAuth bool
	}{"a minority": {4, false}, "an unchecked caller": {2, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, peers := startReplacedPod(t, test.peerCount, func(cluster *harness.Cluster) {
				if test.enablesAuth {
					harness.RunCommand(t, cluster.NewEtcdctl("user", "add", "root:secret"))
					harness.RunCommand(t, cluster.NewEtcdctl("auth", "enable"))
				}
			})
			for range 2 {
				if addLearner(t, cluster, peers[0]) == nil {
					t.Fatal("the addition succeeded")
				}
			}
			if phase := cluster.ReadStatus(cluster.Members[0]).Phase; phase == "running" {
				t.Errorf("the phase is %q, expected the member to wait for its peers", phase)
			}
		})
	}
}
