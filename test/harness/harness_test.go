package harness

import (
	"strings"
	"testing"
)

func TestEtcdClusterWithTLSSurvivesLeaderKill(t *testing.T) {
	cluster := StartCluster(t, Options{MemberCount: 3, UseEtcd: true, Authority: NewAuthority(t)})
	_, err := cluster.NewClient().Put(NewContext(t), "key", "value")
	RequireNoError(t, err)

	leader := cluster.WaitForLeader()
	leader.Kill()
	if successor := cluster.WaitForLeader(); successor == leader {
		t.Errorf("killed member %s is still the leader", leader.Name)
	}
	cluster.StartMembers(leader)
	if output := RunCommand(t, cluster.NewEtcdctl("get", "key", "--print-value-only")); strings.TrimSpace(output) != "value" {
		t.Errorf("etcdctl printed %q, expected %q", output, "value")
	}
}
