package auth_test

import (
	"os/exec"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestOnlyRootSetsDiskCopies(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	member := cluster.Members[0]
	for _, test := range []struct{ user, expected string }{{"", "any"}, {"agent:" + password, "any"}, {"root:wrong", "any"}, {"root:" + password, "0"}} {
		output, err := exec.Command(member.Binary, "member", "disk-copies", "0", "--user="+test.user, "--endpoints="+harness.ListEndpoints(cluster.Members)[0]).CombinedOutput()
		if actual := cluster.ReadStatus(member).DiskCopies; actual != test.expected || (err == nil) != (test.expected == "0") {
			t.Errorf("--user=%q printed %q with error %v and left %q, expected %q", test.user, output, err, actual, test.expected)
		}
	}
}
