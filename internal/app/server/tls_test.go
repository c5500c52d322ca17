package server

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
)

// replaceFile atomically gives destination the concatenated content of sources.
func replaceFile(t *testing.T, destination string, sources ...string) {
	var content []byte
	for _, source := range sources {
		content = append(content, require.Value(os.ReadFile(source))...)
	}
	if err := os.WriteFile(destination+".new", content, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(destination+".new", destination); err != nil {
		t.Fatal(err)
	}
}

func formatTLSFlags(certificate *testcert.Certificate, authorityFile string) (flags []string) {
	for _, prefix := range []string{"--", "--peer-"} {
		flags = append(flags, prefix+"cert-file", certificate.CertFile, prefix+"key-file", certificate.KeyFile,
			prefix+"trusted-ca-file", authorityFile, prefix+"client-cert-auth")
	}
	return flags
}

func TestAuthorityIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	oldAuthority, newAuthority := testcert.NewAuthority(t), testcert.NewAuthority(t)
	certificate, replacement := oldAuthority.Issue(t, "member", "127.0.0.1"), newAuthority.Issue(t, "member", "127.0.0.1")
	authorityFile := filepath.Join(t.TempDir(), "authorities.pem")
	replaceFile(t, authorityFile, oldAuthority.CertFile)
	oldClient := oldAuthority.NewClientConfig(oldAuthority.Issue(t, "client"))
	oldClient.RootCAs.AddCert(newAuthority.Parsed)
	// A resumed session must not outlive its authority.
	oldClient.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	members := startMembers(newMembers(t, 3, oldClient, formatTLSFlags(certificate, authorityFile)...))

	replaceFile(t, authorityFile, oldAuthority.CertFile, newAuthority.CertFile)
	replaceFile(t, certificate.CertFile, replacement.CertFile)
	replaceFile(t, certificate.KeyFile, replacement.KeyFile)
	members[0].assertResponse(http.MethodGet, "/version", "", 200, "")
	replaceFile(t, authorityFile, newAuthority.CertFile)
	members[0].assertResponse(http.MethodGet, "/version", "", 0, "")

	// In turn, each member reconnects to peers that have not restarted.
	for _, m := range members {
		m.clientTLS = newAuthority.NewClientConfig(newAuthority.Issue(t, "client"))
		require.Value(newClient(m).Put(newContext(t), "a", "1"))
	}
	for _, m := range members {
		assertError(t, "result of Run", m.stop(), nil)
		require.Value(newClient(startMembers([]*testMember{m})...).Put(newContext(t), "a", "1"))
		waitUntil(t, m.name+" has a session with every peer", func() bool {
			for _, peer := range m.getStatus().Members {
				if peer.Link != nil && !peer.Health.IsReachable {
					return false
				}
			}
			return true
		})
	}
}
