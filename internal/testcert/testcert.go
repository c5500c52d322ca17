// Package testcert issues certificates for tests.
package testcert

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
)

// Certificate is a certificate and its key, in memory and in PEM files.
type Certificate struct {
	CertFile, KeyFile string
	Parsed            *x509.Certificate
	key               *ecdsa.PrivateKey
}

// NewAuthority returns a self-signed certificate that can issue others.
func NewAuthority(t testing.TB) *Certificate {
	return create(t, nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: "test authority"}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	})
}

// Issue returns a client and server certificate for commonName and hosts, which are addresses or DNS names.
func (c *Certificate) Issue(t testing.TB, commonName string, hosts ...string) *Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return create(t, c, template)
}

// WriteRevocationList writes a list of the revoked certificates, signed by c, and returns its path.
func (c *Certificate) WriteRevocationList(t testing.TB, revoked ...*Certificate) string {
	list := &x509.RevocationList{Number: c.Parsed.SerialNumber, ThisUpdate: time.Now(), NextUpdate: time.Now().Add(time.Hour)}
	for _, certificate := range revoked {
		entry := x509.RevocationListEntry{SerialNumber: certificate.Parsed.SerialNumber, RevocationTime: time.Now()}
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, entry)
	}
	encoded, err := x509.CreateRevocationList(rand.Reader, list, c.Parsed, c.key)
	failOnError(t, err)
	return writePEM(t, "X509 CRL", encoded)
}

// NewClientConfig returns a configuration that trusts c and presents identity, which may be nil.
func (c *Certificate) NewClientConfig(identity *Certificate) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AddCert(c.Parsed)
	if identity != nil {
		config.Certificates = []tls.Certificate{{Certificate: [][]byte{identity.Parsed.Raw}, PrivateKey: identity.key}}
	}
	return config
}

func create(t testing.TB, issuer *Certificate, template *x509.Certificate) *Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	failOnError(t, err)
	if issuer == nil {
		issuer = &Certificate{Parsed: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Parsed, key.Public(), issuer.key)
	failOnError(t, err)
	parsed, err := x509.ParseCertificate(encoded)
	failOnError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	failOnError(t, err)
	return &Certificate{CertFile: writePEM(t, "CERTIFICATE", encoded), KeyFile: writePEM(t, "PRIVATE KEY", encodedKey), Parsed: parsed, key: key}
}

func writePEM(t testing.TB, blockType string, content []byte) string {
	path := filepath.Join(t.TempDir(), "file.pem")
	failOnError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
	return path
}

func failOnError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
