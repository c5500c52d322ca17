// Package localca is a certificate authority for the temporary clusters of tests
// and benchmarks.
package localca

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"time"
)

const validity = 24 * time.Hour

// Identity is a certificate and its key.
type Identity struct {
	Parsed *x509.Certificate
	Key    crypto.Signer
}

// NewAuthority returns a self-signed identity that can issue others.
func NewAuthority() (*Identity, error) {
	return CreateAuthority(nil, "test authority")
}

// CreateAuthority returns an identity that can issue others. It is self-signed if issuer is nil.
func CreateAuthority(issuer *Identity, commonName string) (*Identity, error) {
	return createIdentity(issuer, &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	})
}

// Issue returns a client and server identity for commonName and hosts, which are addresses or DNS names.
func (i *Identity) Issue(commonName string, hosts ...string) (*Identity, error) {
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
	return createIdentity(i, template)
}

func createIdentity(issuer *Identity, template *x509.Certificate) (*Identity, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &Identity{template, key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Parsed, key.Public(), issuer.Key)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParseCertificate(encoded)
	return &Identity{parsed, key}, err
}

// NewTLSConfig returns a client or server configuration that requires a peer
// certificate issued by i, and presents identity, which may be nil.
func (i *Identity) NewTLSConfig(identity *Identity) *tls.Config {
	pool := x509.NewCertPool()
	pool.AddCert(i.Parsed)
	config := &tls.Config{RootCAs: pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert}
	if identity != nil {
		config.Certificates = []tls.Certificate{{Certificate: [][]byte{identity.Parsed.Raw}, PrivateKey: identity.Key}}
	}
	return config
}

// IssueTLSConfig combines Issue and NewTLSConfig.
func (i *Identity) IssueTLSConfig(commonName string, hosts ...string) (*tls.Config, error) {
	identity, err := i.Issue(commonName, hosts...)
	if err != nil {
		return nil, err
	}
	return i.NewTLSConfig(identity), nil
}

// WriteFiles writes the certificate and the key in PEM format.
func (i *Identity) WriteFiles(certificatePath, keyPath string) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(i.Key)
	if err != nil {
		return err
	}
	return errors.Join(WritePEM(certificatePath, "CERTIFICATE", i.Parsed.Raw), WritePEM(keyPath, "PRIVATE KEY", encodedKey))
}

// ReadFiles is the inverse of WriteFiles.
func ReadFiles(certificatePath, keyPath string) (*Identity, error) {
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	return &Identity{pair.Leaf, pair.PrivateKey.(crypto.Signer)}, nil
}

// WritePEM writes one PEM block to a file that only its owner can read.
func WritePEM(path, blockType string, content []byte) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600)
}
