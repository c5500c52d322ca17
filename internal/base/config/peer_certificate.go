package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
)

// loadClientTest returns a function that reports whether the client port would trust a certificate that the peer
// port has verified. It is nil if the client port has no authority, or a list of allowed names identifies the members.
func (t *TLS) loadClientTest(logger *slog.Logger) (mayBeClient func(tls.ConnectionState) bool, _ error) {
	if t.clientCAFile == "" || len(t.AllowedCommonNames)+len(t.AllowedHostnames) > 0 {
		return nil, nil
	}
	getClientAuthorities, err := (&TLS{TrustedCAFile: t.clientCAFile}).loadAuthorities(logger)
	if err != nil {
		return nil, fmt.Errorf("--trusted-ca-file: %w", err)
	}
	return func(state tls.ConnectionState) bool {
		return isTrustedClient(state.VerifiedChains, getClientAuthorities())
	}, nil
}

// rejectClientCertificates makes server, the configuration of the peer port, reject the certificates
// that can only be clients'. The transport checks the keys of the others.
func rejectClientCertificates(server *tls.Config, getOwnCertificate func() *tls.Certificate, mayBeClient func(tls.ConnectionState) bool) {
	verify := server.VerifyConnection
	server.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		leaf := state.PeerCertificates[0]
		name := leaf.Subject.CommonName
		hasOwnName := name != "" && name == getOwnCertificate().Leaf.Subject.CommonName
		if hasOwnName || isServerCertificate(leaf) || !mayBeClient(state) {
			return nil
		}
		return fmt.Errorf("certificate %q is valid for --trusted-ca-file and for no server, so it counts as a client's; "+
			"if it is a member's, list all members' common names in --peer-cert-allowed-cn", name)
	}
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
