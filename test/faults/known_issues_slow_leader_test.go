package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The injected cap drops all datagrams while it charges for one TCP read or write, which takes up to 260 ms.
func TestSaturatedLeaderBesideUnverifiedDisksIsReplacedOrReported(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 671, "no put succeeded")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
	checkSaturatedLeader(t, cluster, func(leader *harness.Member) {
		cluster.SetFault(leader, harness.Fault{Link: transport.LinkFault{BytesPerSecond: 500_000}})
	})
}

// This fails only if the former leader wins the election with its backlog, which is rare.
func TestLeaderWithShapedInterfaceBesideUnverifiedDisksIsReplaced(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 671, "no put succeeded")
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, UseNamespaces: true})
		checkSaturatedLeader(t, cluster, func(leader *harness.Member) {
			runInMemberNetwork(t, leader, "tc qdisc add dev peer root tbf rate 4mbit burst 16kb latency 50ms")
		})
	})
}

// Of five voters, one is down and two have rebooted, so every quorum includes the member whose interface is saturated.
func checkSaturatedLeader(t *testing.T, cluster *harness.Cluster, capLinks func(leader *harness.Member)) {
	cluster.SetDiskCopies("1")
	leader := cluster.WaitForLeader()
	others := cluster.ListOthers(leader)
	client, rebooted := cluster.NewClient(others[3]), others[1:3]
	others[0].Kill()
	capLinks(leader)
	for _, member := range rebooted {
		member.Kill()
		cluster.DeleteMarkers(member)
	}
	for index := range 100 {
		go func() { _, _ = client.Put(t.Context(), fmt.Sprint("load", index), harness.NewRandomValue(30_000)) }()
	}
	startWithoutWaiting(t, rebooted...)
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := client.Put(ctx, "key", "value")
		cancel()
		if err == nil {
			return
		}
	}
	if !slices.ContainsFunc([]*harness.Member{leader, others[3]}, func(member *harness.Member) bool { return harness.NeedsOperator(cluster.ReadStatus(member)) }) {
		t.Error("no put succeeded in 10 s, and status does not ask for the operator")
	}
}
