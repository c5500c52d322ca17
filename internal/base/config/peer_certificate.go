package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
)

// rejectClientCertificates makes server, the configuration of the peer port, reject the certificates
// of clients if one authority signs both kinds. A list of allowed names replaces this check.
func (t *TLS) rejectClientCertificates(server *tls.Config, getOwnCertificate func() *tls.Certificate, logger *slog.Logger) error {
	if t.clientCAFile == "" || len(t.AllowedCommonNames)+len(t.AllowedHostnames) > 0 {
		return nil
	}
	getClientAuthorities, err := (&TLS{TrustedCAFile: t.clientCAFile}).loadAuthorities(logger)
	if err != nil {
		return fmt.Errorf("--trusted-ca-file: %w", err)
	}
	verify := server.VerifyConnection
	server.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		leaf := state.PeerCertificates[0]
		name := leaf.Subject.CommonName
		hasOwnName := name != "" && name == getOwnCertificate().Leaf.Subject.CommonName
		if hasOwnName || isServerCertificate(leaf) || !isTrustedClient(state.VerifiedChains, getClientAuthorities()) {
			return nil
		}
		return fmt.Errorf("certificate %q is valid for --trusted-ca-file and for no server, so it counts as a client's; "+
			"if it is a member's, list all members' common names in --peer-cert-allowed-cn", name)
	}
	return nil
}

func isServerCertificate(leaf *x509.Certificate) bool {
	usages := leaf.ExtKeyUsage
	return len(leaf.IPAddresses)+len(leaf.DNSNames) > 0 &&
		(len(usages) == 0 || slices.Contains(usages, x509.ExtKeyUsageServerAuth) || slices.Contains(usages, x509.ExtKeyUsageAny))
}

// isTrustedClient reports whether authorities verify the leaf of chains.
func isTrustedClient(chains [][]*x509.Certificate, authorities *x509.CertPool) bool {
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, certificate := range slices.Concat(chains...) {
		options.Intermediates.AddCert(certificate)
	}
	_, err := chains[0][0].Verify(options)
	return err == nil
}
