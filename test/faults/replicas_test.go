package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

func startClusterWithReplicas(t *testing.T, replicaCount int) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	harness.RequireNoError(t, cluster.StartReplicas(harness.NewContext(t), replicaCount, nil))
	return cluster
}

// findSource returns the voter or replica that feeds replica.
func findSource(cluster *harness.Cluster, replica *harness.Member) *harness.Member {
	sourceID := cluster.WaitForStatus(replica, "has a source", func(status harness.Status) bool { return status.Source != 0 }).Source
	members := slices.Concat(cluster.Members, cluster.Replicas)
	return members[slices.IndexFunc(members, func(member *harness.Member) bool { return cluster.ReadStatus(member).ID == sourceID })]
}

func TestClientOfAReplicaLosesNothingWhenItsSourceFreezes(t *testing.T) {
	t.Parallel()
	// Two followers feed eight replicas, so one of nine has a replica as its source.
	cluster := startClusterWithReplicas(t, 9)
	var replica, source *harness.Member
	harness.WaitUntil(t, "a replica feeds a replica", func() bool {
		return slices.ContainsFunc(cluster.Replicas, func(candidate *harness.Member) bool {
			replica, source = candidate, findSource(cluster, candidate)
			return slices.Contains(cluster.Replicas, source)
		})
	})
	ctx, client, voterClient := harness.NewContext(t), cluster.NewClient(replica), cluster.NewClient(cluster.Members...)
	lease, err := client.Grant(ctx, 600)
	harness.RequireNoError(t, err)
	events := client.Watch(ctx, "key", clientv3.WithRev(lease.Revision+1))
	const writeCount = 40
	for index := range writeCount {
		if index == writeCount/2 {
			harness.RequireNoError(t, source.Pause())
		}
		_, err := []*clientv3.Client{client, voterClient}[index%2].Put(ctx, "key", fmt.Sprint(index))
		harness.RequireNoError(t, err)
		requireKeyValue(t, client, "key", fmt.Sprint(index))
		_, err = client.KeepAliveOnce(ctx, lease.ID)
		harness.RequireNoError(t, err)
	}
	for receivedCount := 0; receivedCount < writeCount; {
		response, isOpen := <-events
		if !isOpen {
			t.Fatalf("the watch ended after %d events", receivedCount)
		}
		for _, event := range response.Events {
			if value := string(event.Kv.Value); value != fmt.Sprint(receivedCount) {
				t.Fatalf("event %d has the value %s", receivedCount, value)
			}
			receivedCount++
		}
	}
	if sourceID := cluster.ReadStatus(replica).Source; sourceID == 0 {
		t.Error("the replica has no source")
	}
}

func TestReplicaKeepsItsIdentityAndCanBePromoted(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithReplicas(t, 2)
	putKey(t, cluster, "before", cluster.Members...)
	replica := cluster.Replicas[0]
	id := cluster.ReadStatus(replica).ID

	// A restart needs no endpoint.
	replica.Kill()
	cluster.Kill()
	startWithoutWaiting(t, replica)
	cluster.WaitForStatus(replica, "has its ID", func(status harness.Status) bool { return status.ID == id })
	cluster.StartMembers(cluster.Members...)
	requireKey(t, cluster, "before", replica)

	replica.Kill()
	harness.RequireNoError(t, replica.Erase())
	cluster.StartMembers(replica)
	requireKey(t, cluster, "before", replica)

	client := cluster.NewClient(cluster.Members...)
	harness.WaitUntil(t, "the replica is a voter", func() bool {
		_, _ = client.MemberPromote(harness.NewContext(t), id) // It fails until the leader knows that the replica has caught up.
		return !cluster.ReadStatus(replica).IsLearner
	})
	cluster.Members[0].Kill()
	cluster.WaitForLeader(cluster.Members[1], cluster.Members[2], replica)
	putKey(t, cluster, "after", cluster.Replicas[1])
	if count := len(cluster.ReadStatus(replica).Members); count != 5 {
		t.Errorf("the cluster has %d members, expected 5", count)
	}
}

func TestReplicaCommandAddsNoMemberThatCannotWork(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	voter := cluster.Members[0]
	for expected, arguments := range map[string][]string{
		"give the replica its own --listen-peer-urls": {"--", "--listen-peer-urls=" + voter.PeerURL},
		"--initial-advertise-peer-urls is required":   {"--", "--listen-peer-urls=http://0.0.0.0:1"},
		"put member flags after --":                   {"--name=replica"},
	} {
		command := exec.CommandContext(harness.NewContext(t), voter.Binary, append([]string{"replica", "--endpoints=" + voter.ClientURL}, arguments...)...)
		command.Dir = t.TempDir()
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("%q returned %v and %q, expected an error with %q", arguments, err, output, expected)
		}
	}
	if count := len(cluster.ReadStatus(voter).Members); count != 1 {
		t.Errorf("the cluster has %d members, expected 1", count)
	}
}

// kubeadm adds each control plane node as a learner.
func TestReplicasDoNotCountAgainstMaxLearners(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	ctx, voter := harness.NewContext(t), cluster.Members[0]
	harness.RequireNoError(t, cluster.StartReplicas(ctx, 1, nil))
	voter.Kill()
	cluster.StartMembers(voter)
	client := cluster.NewClient(voter)
	for _, expectedErr := range []error{nil, rpctypes.ErrTooManyLearners} {
		learner, err := cluster.NewMember()
		harness.RequireNoError(t, err)
		_, err = client.MemberAddAsLearner(ctx, []string{learner.PeerURL})
		if !errors.Is(err, expectedErr) {
			t.Fatalf("the addition of %s returned %v, expected %v", learner.Name, err, expectedErr)
		}
	}
}

func TestReplicaJoinsAfterAKillDuringItsFirstStart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	voter := cluster.Members[0]
	replica, err := cluster.NewReplica()
	harness.RequireNoError(t, err)
	// With the command's flags and no running peer, a member stays in the phase that a join passes in milliseconds.
	voter.Kill()
	replica.JoinEndpoints, replica.InitialClusterState = nil, "existing"
	replica.InitialCluster = localcluster.FormatInitialCluster([]*harness.Member{voter, replica})
	startWithoutWaiting(t, replica)
	harness.WaitUntil(t, "the replica has an identity file", func() bool {
		_, err := os.Stat(filepath.Join(harness.FindStateDirectory(replica), "identity"))
		return err == nil
	})
	replica.Kill()

	cluster.StartMembers(voter)
	replica.JoinEndpoints = cluster.Endpoints()
	cluster.StartMembers(replica)
	putKey(t, cluster, "key", replica)
}
