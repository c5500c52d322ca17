package backup_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// A member that was started with only the variables of `etcdctl member add` has the default token.
func TestRestoredMembersReportDifferentTokensAndFormWithEqualOnes(t *testing.T) {
	t.Parallel()
	source := harness.StartCluster(t, harness.Options{})
	putKey(t, source.NewClient(), "saved")
	cluster := harness.NewCluster(t, harness.Options{MemberCount: 2})
	initialMember, added := cluster.Members[0], cluster.Members[1]
	restoreMembers(t, saveSnapshot(t, source), cluster.Members, "--initial-cluster-token", initialMember.InitialClusterToken)

	added.InitialClusterToken = "etcd-cluster"
	harness.RequireNoError(t, errors.Join(initialMember.Start(), added.Start()))
	harness.WaitUntil(t, "a member exits and names the correction", func() bool {
		return slices.ContainsFunc(cluster.Members, func(member *harness.Member) bool {
			return !member.IsRunning() && strings.Contains(member.ReadLogTail(4096), "start every restored member with the same token")
		})
	})
	cluster.Kill()

	added.InitialClusterToken = initialMember.InitialClusterToken
	cluster.StartMembers(cluster.Members...)
	if keys := readKeys(t, cluster.NewClient(added), 0); keys.Count != 1 {
		t.Fatalf("the cluster has the keys {%v}, expected the saved key", keys)
	}
}
