package config

import (
	"crypto/x509"
	"errors"
	"net/url"
	"path/filepath"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/base/vfs"
)

// SaveGeneratedCertificate makes --auto-tls use etcd's files in dataDirectory, which scripts pass to etcdctl.
// It writes them for the hosts of clientURLs unless they are valid. After an error, Load generates a certificate in memory.
func (t *TLS) SaveGeneratedCertificate(dataDirectory string, clientURLs []url.URL) error {
	if !t.IsEnabled || !t.IsSelfSigned {
		return nil
	}
	directory := filepath.Join(dataDirectory, "fixtures", "client")
	certFile, keyFile := filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem")
	if _, err := ReadKeyPair(certFile, keyFile); err != nil {
		certificate, err := generateCertificate(clientURLs...)
		if err != nil {
			return err
		}
		if err := (vfs.OS{}).MakeDirectory(directory); err != nil {
			return err
		}
		key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
		if err != nil {
			return err
		}
		if err := errors.Join(localca.WritePEM(certFile, "CERTIFICATE", certificate.Certificate[0]), localca.WritePEM(keyFile, "PRIVATE KEY", key)); err != nil {
			return err
		}
	}
	t.CertFile, t.KeyFile = certFile, keyFile
	return nil
}
