package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
)

// loadClientTests returns two tests of a certificate that the peer port has verified: whether the client port trusts its
// chain, and whether it may trust that or another chain of it. They are nil if the client port has no authority, or a
// list of allowed names identifies the members.
func (t *TLS) loadClientTests(getPeerAuthorities func() authoritySet, logger *slog.Logger) (isClient, mayBeClient func(tls.ConnectionState) bool, _ error) {
	if t.clientCAFile == "" || len(t.AllowedCommonNames)+len(t.AllowedHostnames) > 0 {
		return nil, nil, nil
	}
	getClientAuthorities, err := (&TLS{TrustedCAFile: t.clientCAFile}).loadAuthorities(logger)
	if err != nil {
		return nil, nil, fmt.Errorf("--trusted-ca-file: %w", err)
	}
	getOwnChain := func() authoritySet { return authoritySet{} }
	if t.clientPortCertFile != "" {
		if getOwnChain, err = (&TLS{TrustedCAFile: t.clientPortCertFile}).loadAuthorities(logger); err != nil {
			return nil, nil, fmt.Errorf("--cert-file: %w", err)
		}
	}
	isClient = func(state tls.ConnectionState) bool {
		return isTrustedClient(state.VerifiedChains, getClientAuthorities().pool)
	}
	mayBeClient = func(state tls.ConnectionState) bool {
		clients, peers := getClientAuthorities().certificates, getPeerAuthorities().certificates
		return isClient(state) ||
			slices.ContainsFunc(state.VerifiedChains, func(chain []*x509.Certificate) bool { return mayDescendFrom(chain[len(chain)-1], clients, peers) }) ||
			slices.ContainsFunc(peers, func(authority *x509.Certificate) bool {
				return isCrossSigned(authority, getOwnChain().certificates) || isCrossSigned(authority, clients)
			})
	}
	return isClient, mayBeClient, nil
}

// rejectClientCertificates makes server, the configuration of the peer port, reject the certificates
// that can only be clients'. The transport checks the keys of the others.
func rejectClientCertificates(server *tls.Config, getOwnCertificate func() *tls.Certificate, isClient func(tls.ConnectionState) bool) {
	verify := server.VerifyConnection
	server.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		leaf := state.PeerCertificates[0]
		name := leaf.Subject.CommonName
		hasOwnName := name != "" && name == getOwnCertificate().Leaf.Subject.CommonName
		if hasOwnName || isServerCertificate(leaf) || !isClient(state) {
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

// mayDescendFrom reports whether one of clientAuthorities may be above peerAuthority. It uses only the configured
// certificates, because a dialer can omit the intermediates that it gives to the client port.
func mayDescendFrom(peerAuthority *x509.Certificate, clientAuthorities, peerAuthorities []*x509.Certificate) bool {
	known := slices.Concat(peerAuthorities, clientAuthorities)
	issuers, hasRoot := listIssuers(peerAuthority, known)
	return slices.ContainsFunc(clientAuthorities, func(clientAuthority *x509.Certificate) bool {
		if slices.Contains(issuers, string(clientAuthority.RawSubject)) {
			// Two roots can have one name.
			return !bytes.Equal(peerAuthority.RawIssuer, peerAuthority.RawSubject)
		}
		// Any authority may be above an unknown issuer, except one that is below it.
		clientIssuers, _ := listIssuers(clientAuthority, known)
		return !hasRoot && !slices.Contains(clientIssuers, issuers[len(issuers)-1])
	})
}

// isCrossSigned reports whether chain has the key of authority under another issuer.
func isCrossSigned(authority *x509.Certificate, chain []*x509.Certificate) bool {
	return slices.ContainsFunc(chain, func(other *x509.Certificate) bool {
		return bytes.Equal(other.RawSubjectPublicKeyInfo, authority.RawSubjectPublicKeyInfo) && !bytes.Equal(other.RawIssuer, authority.RawIssuer)
	})
}

// listIssuers returns the names above certificate, up to a root or to the first that known lacks.
func listIssuers(certificate *x509.Certificate, known []*x509.Certificate) (names []string, hasRoot bool) {
	for !slices.Contains(names, string(certificate.RawIssuer)) {
		names = append(names, string(certificate.RawIssuer))
		index := slices.IndexFunc(known, func(issuer *x509.Certificate) bool { return bytes.Equal(issuer.RawSubject, certificate.RawIssuer) })
		if index < 0 {
			return names, false
		}
		certificate = known[index]
	}
	return names, true
}
