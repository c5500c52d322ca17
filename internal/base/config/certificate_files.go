package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"os"
	"regexp"
)

const certificateType = "CERTIFICATE"

// decodePEM returns the blocks of content. It fails if one of requiredType is malformed, which pem.Decode would skip.
func decodePEM(content []byte, requiredType string) (blocks []*pem.Block, err error) {
	// pem.Decode would skip a block that follows a byte order mark.
	content = bytes.ReplaceAll(content, []byte("\ufeff-----BEGIN"), []byte("\n-----BEGIN"))
	decodedCount := 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
		if _, err := asn1.Unmarshal(block.Bytes, new(asn1.RawValue)); err == nil && block.Type == requiredType {
			decodedCount++
		}
	}
	// A first line does not count if it is commented out. UTF-16 adds the zero bytes.
	firstLine := "-----BEGIN " + requiredType
	expectedCount := len(regexp.MustCompile(`(?m)^[^#\n]*`+firstLine+`(-|$)`).FindAll(bytes.ReplaceAll(content, []byte{0}, nil), -1))
	if lastLine := content[bytes.LastIndexByte(content, '\n')+1:]; blocks != nil && len(lastLine) > 0 && bytes.HasPrefix([]byte(firstLine[:len(firstLine)-1]), lastLine) {
		expectedCount++
	}
	if expectedCount > decodedCount {
		return nil, fmt.Errorf("%d of %d PEM blocks of type %s are truncated or malformed", expectedCount-decodedCount, expectedCount, requiredType)
	}
	return blocks, nil
}

// readCertificateFile returns the PEM blocks of the file at path, unless a certificate in it is malformed.
func readCertificateFile(path string) (encoded []byte, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks, err := decodePEM(content, certificateType)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", path, err)
	}
	for _, block := range blocks {
		encoded = append(encoded, pem.EncodeToMemory(block)...)
	}
	return encoded, nil
}

// ReadAuthorities returns the certificates in the PEM file at path.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	authorities, err := readAuthoritySet(path)
	return authorities.pool, err
}

// authoritySet has the same certificates twice, because a pool does not list them.
type authoritySet struct {
	pool         *x509.CertPool
	certificates []*x509.Certificate
}

func readAuthoritySet(path string) (authoritySet, error) {
	content, err := readCertificateFile(path)
	if err != nil {
		return authoritySet{}, err
	}
	authorities := authoritySet{pool: x509.NewCertPool()}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		// As in AppendCertsFromPEM, a bundle may have keys, and certificates that Go does not support.
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == certificateType {
			authorities.pool.AddCert(certificate)
			authorities.certificates = append(authorities.certificates, certificate)
		}
	}
	if len(authorities.certificates) == 0 {
		return authoritySet{}, fmt.Errorf("%q has no PEM certificate", path)
	}
	return authorities, nil
}

// ReadKeyPair is tls.LoadX509KeyPair, but rejects a chain with a malformed certificate.
func ReadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	chain, err := readCertificateFile(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := os.ReadFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}
