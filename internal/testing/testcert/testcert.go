// Package testcert issues certificates for tests.
package testcert

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/testing/require"
)

// Certificate is a certificate and its key, in memory and in PEM files.
type Certificate struct {
	CertFile, KeyFile string
	*localca.Identity
}

// NewAuthority returns a self-signed certificate that can issue others.
func NewAuthority(t testing.TB) *Certificate {
	identity, err := localca.NewAuthority()
	require.NoError(t, err)
	return writeFiles(t, identity)
}

// Issue returns a client and server certificate for commonName and hosts, which are addresses or DNS names.
func (c *Certificate) Issue(t testing.TB, commonName string, hosts ...string) *Certificate {
	identity, err := c.Identity.Issue(commonName, hosts...)
	require.NoError(t, err)
	return writeFiles(t, identity)
}

// WriteRevocationList writes a list of the revoked certificates, signed by c, and returns its path.
func (c *Certificate) WriteRevocationList(t testing.TB, revoked ...*Certificate) string {
	list := &x509.RevocationList{Number: c.Parsed.SerialNumber, ThisUpdate: time.Now(), NextUpdate: time.Now().Add(time.Hour)}
	for _, certificate := range revoked {
		entry := x509.RevocationListEntry{SerialNumber: certificate.Parsed.SerialNumber, RevocationTime: time.Now()}
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, entry)
	}
	encoded, err := x509.CreateRevocationList(rand.Reader, list, c.Parsed, c.Key)
	require.NoError(t, err)
	path := newFilePath(t)
	require.NoError(t, localca.WritePEM(path, "X509 CRL", encoded))
	return path
}

// NewClientConfig returns a configuration that trusts c and presents identity, which may be nil.
func (c *Certificate) NewClientConfig(identity *Certificate) *tls.Config {
	if identity == nil {
		identity = &Certificate{}
	}
	config := c.NewTLSConfig(identity.Identity)
	return &tls.Config{RootCAs: config.RootCAs, Certificates: config.Certificates, ServerName: "127.0.0.1"}
}

func writeFiles(t testing.TB, identity *localca.Identity) *Certificate {
	certificate := &Certificate{CertFile: newFilePath(t), KeyFile: newFilePath(t), Identity: identity}
	require.NoError(t, identity.WriteFiles(certificate.CertFile, certificate.KeyFile))
	return certificate
}

func newFilePath(t testing.TB) string { return filepath.Join(t.TempDir(), "file.pem") }
