package deployments

import (
	"crypto/tls"
	"crypto/x509"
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
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem"))
	if err != nil {
		t.Fatalf("the generated certificate is unreadable: %v", err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate.Leaf)
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: "127.0.0.1"}); err != nil {
		t.Errorf("a client with --cacert=cert.pem rejects the certificate: %v", err)
	}
}
