package harness

import (
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/testing/testcert"
)

func TestClusterWithTLSSurvivesLeaderKill(t *testing.T) {
	for name, useEtcd := range map[string]bool{"steadykv": false, "etcd": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := StartCluster(t, Options{MemberCount: 3, UseEtcd: useEtcd, Authority: testcert.NewAuthority(t)})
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
		})
	}
}
