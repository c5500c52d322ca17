package deployments

import (
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestSingleVoterWithDefaultSettingsAddsTheListedPeers(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1329, "lacks members of --initial-cluster")
	cluster := harness.StartCluster(t, harness.Options{})
	first := cluster.Members[0]
	_, err := cluster.NewClient().Put(harness.NewContext(t), "key", "kept")
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, first.Terminate(harness.Timeout))
	cluster.ReinstallMachine(first)
	peer := listNewPeers(t, cluster, 2)[0]
	harness.RequireNoError(t, first.Start())
	for startTime := time.Now(); addMember(t, cluster, peer) != nil; time.Sleep(100 * time.Millisecond) {
		if text := strings.Join(cluster.ReadStatus(first).Errors, "; "); strings.Contains(text, "--initial-cluster") || time.Since(startTime) > harness.Timeout {
			t.Fatalf("the only voter adds no member: %s", text)
		}
	}
}
