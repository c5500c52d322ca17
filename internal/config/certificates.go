package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"steadykv/internal/vfs"
)

// watchFiles calls load now and returns a function that yields its latest
// successful result, calling it again if one of paths has changed. A failed
// reload, such as between the writes of a certificate and its key, keeps the old result.
func watchFiles[T any](paths []string, logger *slog.Logger, load func() (T, error)) (func() T, error) {
	statFiles := func() []os.FileInfo {
		infos := make([]os.FileInfo, len(paths))
		for i, path := range paths {
			infos[i], _ = os.Stat(path)
		}
		return infos
	}
	var mutex sync.Mutex
	loadedInfos := statFiles()
	value, err := load()
	return func() T {
		mutex.Lock()
		defer mutex.Unlock()
		if infos := statFiles(); !slices.EqualFunc(infos, loadedInfos, isSameVersion) {
			reloaded, err := load()
			if !vfs.IsExhausted(err) {
				loadedInfos = infos
			}
			if err != nil {
				logger.Warn("cannot reload TLS files; keeping the previous version", "files", paths, "error", err)
			} else {
				logger.Info("reloaded TLS files", "files", paths)
				value = reloaded
			}
		}
		return value
	}, err
}

func isSameVersion(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == nil && b == nil
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// ReadAuthorities returns the certificates in the PEM file at path.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%q has no PEM certificate", path)
	}
	return pool, nil
}

// revocationSet holds the serial numbers of revoked certificates. As in etcd,
// the issuer is not compared.
type revocationSet map[string]bool

func (s revocationSet) contains(certificate *x509.Certificate) bool {
	return s[certificate.SerialNumber.String()]
}

// readRevocations reads one revocation list in DER, or several in PEM.
func readRevocations(path string) (revocationSet, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var encodedLists [][]byte
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		encodedLists = append(encodedLists, block.Bytes)
	}
	if encodedLists == nil {
		encodedLists = [][]byte{content}
	}
	revoked := make(revocationSet)
	for _, encoded := range encodedLists {
		list, err := x509.ParseRevocationList(encoded)
		if err != nil {
			return nil, err
		}
		for _, entry := range list.RevokedCertificateEntries {
			revoked[entry.SerialNumber.String()] = true
		}
	}
	return revoked, nil
}

// generateCertificate returns the self-signed certificate of --auto-tls and --peer-auto-tls.
func generateCertificate() (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{Organization: []string{"steadykv"}},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().AddDate(10, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}
