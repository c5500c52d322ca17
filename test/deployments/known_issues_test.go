package deployments

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The scripts of some containers pass these files to etcdctl.
func TestAutoTLSWritesItsCertificateToTheDataDirectory(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1329, "the generated certificate is unreadable")
	cluster := harness.StartCluster(t, harness.Options{ConfigureMember: func(member *harness.Member) {
		member.Arguments = append(member.Arguments, "--auto-tls", "--listen-client-urls="+member.ClientURL+",https://127.0.0.1:0")
	}})
	directory := filepath.Join(cluster.Members[0].DataDirectory, "fixtures", "client")
	if _, err := tls.LoadX509KeyPair(filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem")); err != nil {
		t.Errorf("the generated certificate is unreadable: %v", err)
	}
}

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
