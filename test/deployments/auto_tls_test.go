package deployments

import (
	"crypto/tls"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// The scripts of some containers pass these files to etcdctl.
func TestAutoTLSWritesItsCertificateToTheDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{ConfigureMember: func(member *harness.Member) {
		member.Arguments = append(member.Arguments, "--auto-tls", "--listen-client-urls="+member.ClientURL+",https://127.0.0.1:0")
	}})
	directory := filepath.Join(cluster.Members[0].DataDirectory, "fixtures", "client")
	if _, err := tls.LoadX509KeyPair(filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem")); err != nil {
		t.Errorf("the generated certificate is unreadable: %v", err)
	}
}
