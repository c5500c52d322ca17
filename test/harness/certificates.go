package harness

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// Authority is a certificate authority that lasts for one test.
type Authority struct {
	CAFile string

	t           testing.TB
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// Certificate names the PEM files of one identity.
type Certificate struct {
	CertFile, KeyFile, CAFile string
}

// NewAuthority returns an authority that no other one trusts.
func NewAuthority(t testing.TB) *Authority {
	t.Helper()
	authority := &Authority{t: t}
	authority.certificate, authority.key = authority.sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: "test authority " + rand.Text()},
		IsCA:    true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	authority.CAFile = writePEM(t, "CERTIFICATE", authority.certificate.Raw)
	return authority
}

// IssueCertificate returns a certificate for clients and for servers on loopback.
func (a *Authority) IssueCertificate(commonName string) Certificate {
	a.t.Helper()
	certificate, key := a.sign(&x509.Certificate{
		Subject:     pkix.Name{CommonName: commonName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	})
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	RequireNoError(a.t, err)
	return Certificate{writePEM(a.t, "CERTIFICATE", certificate.Raw), writePEM(a.t, "PRIVATE KEY", encodedKey), a.CAFile}
}

// sign returns a self-signed certificate while the authority has none.
func (a *Authority) sign(template *x509.Certificate) (*x509.Certificate, *ecdsa.PrivateKey) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	RequireNoError(a.t, err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	parent, parentKey := a.certificate, a.key
	if parent == nil {
		parent, parentKey = template, key
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	RequireNoError(a.t, err)
	certificate, err := x509.ParseCertificate(encoded)
	RequireNoError(a.t, err)
	return certificate, key
}

func writePEM(t testing.TB, blockType string, content []byte) string {
	path := filepath.Join(t.TempDir(), "file.pem")
	RequireNoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
	return path
}

// NewTLSConfig returns a client configuration that presents the certificate and
// trusts CAFile. With empty CertFile and KeyFile it presents none.
func (c Certificate) NewTLSConfig(t testing.TB) *tls.Config {
	t.Helper()
	config, err := transport.TLSInfo{CertFile: c.CertFile, KeyFile: c.KeyFile, TrustedCAFile: c.CAFile}.ClientConfig()
	RequireNoError(t, err)
	return config
}

// FormatServerFlags returns the flags for mutual TLS with clients and peers.
func (c Certificate) FormatServerFlags() []string {
	var flags []string
	for _, prefix := range []string{"--", "--peer-"} {
		flags = append(flags, prefix+"cert-file="+c.CertFile, prefix+"key-file="+c.KeyFile, prefix+"trusted-ca-file="+c.CAFile, prefix+"client-cert-auth")
	}
	return flags
}
