package config

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"time"
)

// A certificate expires soon in the last 1/expiryWarningDivisor of its validity, but at most maxExpiryWarning before its end.
const (
	expiryWarningDivisor = 5
	maxExpiryWarning     = 30 * 24 * time.Hour
)

// CertificateExpiry is the end of the validity of one file.
type CertificateExpiry struct {
	Flag, Path         string
	NotAfter, WarnTime time.Time
}

// Describe returns "" unless the certificate has expired, or will soon.
func (e CertificateExpiry) Describe(now time.Time) string {
	if now.Before(e.WarnTime) {
		return ""
	}
	verb := "expires"
	if now.After(e.NotAfter) {
		verb = "expired"
	}
	return fmt.Sprintf("the certificate in --%s %q %s at %s; replace the file", e.Flag, e.Path, verb, e.NotAfter.Format(time.RFC3339))
}

// ReadCertificateExpiries omits the files that have no readable certificate, which TLS.Load reports.
// A chain ends with its first certificate to expire, and a set of authorities with its last.
func (c *Config) ReadCertificateExpiries() (expiries []CertificateExpiry) {
	for _, t := range []*TLS{&c.ClientTLS, &c.PeerTLS} {
		for _, file := range []struct {
			flag, path string
			isChain    bool
		}{{"cert-file", t.CertFile, true}, {"client-cert-file", t.ClientCertFile, true}, {"trusted-ca-file", t.TrustedCAFile, false}} {
			var deciding *x509.Certificate
			content, _ := os.ReadFile(file.path)
			for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
				certificate, err := x509.ParseCertificate(block.Bytes)
				if err == nil && (deciding == nil || certificate.NotAfter.Before(deciding.NotAfter) == file.isChain) {
					deciding = certificate
				}
			}
			if deciding != nil {
				warningPeriod := min(deciding.NotAfter.Sub(deciding.NotBefore)/expiryWarningDivisor, maxExpiryWarning)
				expiries = append(expiries, CertificateExpiry{t.flagPrefix + file.flag, file.path, deciding.NotAfter, deciding.NotAfter.Add(-warningPeriod)})
			}
		}
	}
	return expiries
}
