package config

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// addressLookupTimeout bounds the DNS queries that check a peer's source address.
const addressLookupTimeout = 30 * time.Second

// TLS has the TLS flags of the client side or of the peer side.
type TLS struct {
	// IsEnabled is set when a listen URL of this side uses TLS.
	IsEnabled                     bool
	CertFile, KeyFile             string
	ClientCertFile, ClientKeyFile string
	TrustedCAFile, CRLFile        string
	RequireClientCert             bool
	IsSelfSigned                  bool
	SkipAddressCheck              bool
	AllowedCommonNames            []string
	AllowedHostnames              []string
	CipherSuites                  []uint16
	MinVersion, MaxVersion        uint16

	flagPrefix string
	// clientCAFile is --trusted-ca-file, and clientPortCertFile is --cert-file. They are set only for the peer side.
	clientCAFile, clientPortCertFile string
	// checkLeaf, if not nil, is a further condition for a verified certificate.
	checkLeaf func(*x509.Certificate) error
}

func (p *parser) validateTLS() error {
	versions := map[string]uint16{"": 0, "TLS1.2": tls.VersionTLS12, "TLS1.3": tls.VersionTLS13}
	minVersion, isMinKnown := versions[p.minTLSVersion]
	maxVersion, isMaxKnown := versions[p.maxTLSVersion]
	if !isMinKnown || !isMaxKnown || maxVersion != 0 && maxVersion < minVersion {
		return fmt.Errorf("--tls-min-version is %q and --tls-max-version is %q, expected TLS1.2 or TLS1.3 in ascending order", p.minTLSVersion, p.maxTLSVersion)
	}
	var suites []uint16
	known := slices.Concat(tls.CipherSuites(), tls.InsecureCipherSuites())
	for _, name := range p.cipherSuites {
		index := slices.IndexFunc(known, func(suite *tls.CipherSuite) bool {
			return suite.Name == name || strings.HasSuffix(name, "_POLY1305") && suite.Name == name+"_SHA256"
		})
		if index < 0 {
			return fmt.Errorf("--cipher-suites has the unknown suite %q", name)
		}
		suites = append(suites, known[index].ID)
	}
	if len(suites) > 0 && minVersion == tls.VersionTLS13 {
		return errors.New("--cipher-suites cannot be honored with --tls-min-version=TLS1.3, whose suites are not configurable")
	}
	for _, t := range []*TLS{&p.ClientTLS, &p.PeerTLS} {
		t.CipherSuites, t.MinVersion, t.MaxVersion = suites, max(minVersion, tls.VersionTLS12), maxVersion
	}
	p.ClientTLS.SkipAddressCheck, p.PeerTLS.clientCAFile, p.PeerTLS.clientPortCertFile = true, p.ClientTLS.TrustedCAFile, p.ClientTLS.CertFile
	for _, u := range slices.Concat(p.ListenClientURLs, p.ListenClientHTTPURLs) {
		if p.ClientTLS.TrustedCAFile != "" && !UsesTLS(u) {
			p.addNotice("--trusted-ca-file", "clients of "+u.String()+" need no certificate, because that URL does not use TLS")
		}
	}
	return errors.Join(
		p.validateSide(&p.ClientTLS, "client", slices.Concat(p.ListenClientURLs, p.ListenClientHTTPURLs, p.ListenMetricsURLs)),
		p.validateSide(&p.PeerTLS, "peer", p.ListenPeerURLs),
		p.validateClientSchemes(),
		p.validatePeerSchemes(),
	)
}

func (p *parser) validateSide(t *TLS, side string, listenURLs []url.URL) error {
	prefix := "--" + t.flagPrefix
	t.IsEnabled = slices.ContainsFunc(listenURLs, UsesTLS)
	for _, restriction := range []struct {
		flag  string
		isSet bool
	}{
		{prefix + "client-cert-auth", t.RequireClientCert},
		{"--" + side + "-crl-file", t.CRLFile != ""},
		{"--" + side + "-cert-allowed-cn", len(t.AllowedCommonNames) > 0},
		{"--" + side + "-cert-allowed-hostname", len(t.AllowedHostnames) > 0},
	} {
		switch {
		case !restriction.isSet:
		case !t.IsEnabled:
			return fmt.Errorf("%s cannot be honored: --listen-%s-urls has no https URL", restriction.flag, side)
		case t.TrustedCAFile == "":
			return fmt.Errorf("%s requires %strusted-ca-file", restriction.flag, prefix)
		}
	}
	switch {
	case !t.IsEnabled && t.CertFile+t.KeyFile+t.TrustedCAFile != "":
		return fmt.Errorf("%[1]scert-file, %[1]skey-file and %[1]strusted-ca-file cannot be honored: --listen-%[2]s-urls has no https URL", prefix, side)
	case !t.IsEnabled && t.IsSelfSigned:
		p.addNotice(prefix+"auto-tls", "--listen-"+side+"-urls has no https URL")
	case (t.CertFile == "") != (t.KeyFile == ""):
		return fmt.Errorf("%[1]scert-file and %[1]skey-file must be set together", prefix)
	case (t.ClientCertFile == "") != (t.ClientKeyFile == ""):
		return fmt.Errorf("%[1]sclient-cert-file and %[1]sclient-key-file must be set together", prefix)
	case t.IsEnabled && t.CertFile == "" && !t.IsSelfSigned:
		return fmt.Errorf("an https URL for %[2]ss requires %[1]scert-file and %[1]skey-file", prefix, side)
	case t.CertFile != "" && t.IsSelfSigned:
		t.IsSelfSigned = false
		p.addNotice(prefix+"auto-tls", prefix+"cert-file is set")
	case t.IsSelfSigned && side == "peer" && t.TrustedCAFile != "":
		return errors.New("--peer-trusted-ca-file cannot be honored with --peer-auto-tls")
	}
	return nil
}

// validateClientSchemes rejects client certificates that only the metrics URLs would ask for.
func (p *parser) validateClientSchemes() error {
	if t := p.ClientTLS; t.IsEnabled && t.RequireClientCert && !slices.ContainsFunc(slices.Concat(p.ListenClientURLs, p.ListenClientHTTPURLs), UsesTLS) {
		return errors.New("--client-cert-auth cannot be honored: --listen-client-urls has no https URL")
	}
	return nil
}

// validatePeerSchemes rejects a mixture, because all peer links share one TLS configuration.
func (p *parser) validatePeerSchemes() error {
	texts := FormatURLs(p.ListenPeerURLs)
	for _, peer := range p.InitialCluster {
		texts = append(texts, peer.PeerURLs...)
	}
	for _, text := range texts {
		if strings.HasPrefix(text, "https:") != strings.HasPrefix(texts[0], "https:") {
			return fmt.Errorf("--listen-peer-urls and --initial-cluster must use one scheme, but have %q and %q", texts[0], text)
		}
	}
	return nil
}

// LoadedTLS has the TLS configurations of one side. All fields are nil without TLS.
type LoadedTLS struct {
	// Server is for accepted connections, and Client for dialed ones.
	Server, Client *tls.Config
	// GetAuthorities, if not nil, returns the RootCAs for the next use of Client.
	GetAuthorities func() *x509.CertPool
	// MayBeClient, if not nil, reports whether the client port may trust a certificate that the peer port has accepted.
	MayBeClient func(tls.ConnectionState) bool
}

// Load reads the files. Each is read again at the first handshake after it changes.
func (t *TLS) Load(logger *slog.Logger) (LoadedTLS, error) {
	if !t.IsEnabled {
		return LoadedTLS{}, nil
	}
	getServerCertificate, err := t.loadCertificate(t.CertFile, t.KeyFile, logger)
	if err != nil {
		return LoadedTLS{}, fmt.Errorf("--%[1]scert-file, --%[1]skey-file: %[2]w", t.flagPrefix, err)
	}
	getClientCertificate := getServerCertificate
	if t.ClientCertFile != "" {
		if getClientCertificate, err = t.loadCertificate(t.ClientCertFile, t.ClientKeyFile, logger); err != nil {
			return LoadedTLS{}, fmt.Errorf("--%[1]sclient-cert-file, --%[1]sclient-key-file: %[2]w", t.flagPrefix, err)
		}
	}
	verify, err := t.loadVerifier(logger)
	if err != nil {
		return LoadedTLS{}, err
	}
	server := &tls.Config{MinVersion: t.MinVersion, MaxVersion: t.MaxVersion, CipherSuites: t.CipherSuites, VerifyConnection: verify}
	client := server.Clone()
	server.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getServerCertificate(), nil }
	client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return getClientCertificate(), nil }
	client.InsecureSkipVerify = t.IsSelfSigned
	if t.TrustedCAFile == "" {
		return LoadedTLS{Server: server, Client: client}, nil
	}
	getAuthoritySet, err := t.loadAuthorities(logger)
	if err != nil {
		return LoadedTLS{}, fmt.Errorf("--%strusted-ca-file: %w", t.flagPrefix, err)
	}
	getAuthorities := func() *x509.CertPool { return getAuthoritySet().pool }
	server.ClientAuth, server.ClientCAs, client.RootCAs = tls.RequireAndVerifyClientCert, getAuthorities(), getAuthorities()
	isClient, mayBeClient, err := t.loadClientTests(getAuthoritySet, logger)
	if err != nil {
		return LoadedTLS{}, err
	}
	if isClient != nil {
		rejectClientCertificates(server, getClientCertificate, isClient)
	}
	template := server.Clone()
	// A connection retains its configuration, so they share one until the authorities change.
	var shared atomic.Pointer[tls.Config]
	shared.Store(template)
	server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := shared.Load()
		if authorities := getAuthorities(); config.ClientCAs != authorities {
			config = template.Clone()
			config.ClientCAs = authorities
			shared.Store(config)
		}
		if address, isTCP := hello.Conn.RemoteAddr().(*net.TCPAddr); isTCP && !t.SkipAddressCheck {
			config = config.Clone()
			requireMatchingAddress(config, address.IP)
		}
		return config, nil
	}
	return LoadedTLS{Server: server, Client: client, GetAuthorities: getAuthorities, MayBeClient: mayBeClient}, nil
}

func (t *TLS) loadAuthorities(logger *slog.Logger) (func() authoritySet, error) {
	return watchFiles([]string{t.TrustedCAFile}, logger, func() (authoritySet, error) { return readAuthoritySet(t.TrustedCAFile) })
}

func (t *TLS) loadCertificate(certFile, keyFile string, logger *slog.Logger) (func() *tls.Certificate, error) {
	if certFile == "" {
		certificate, err := generateCertificate()
		return func() *tls.Certificate { return certificate }, err
	}
	return watchFiles([]string{certFile, keyFile}, logger, func() (*tls.Certificate, error) {
		certificate, err := ReadKeyPair(certFile, keyFile)
		return &certificate, err
	})
}

// loadVerifier returns the check of names and revocation that follows chain verification.
func (t *TLS) loadVerifier(logger *slog.Logger) (func(tls.ConnectionState) error, error) {
	if t.TrustedCAFile == "" {
		return nil, nil
	}
	getRevoked := func() revocationSet { return nil }
	if t.CRLFile != "" {
		var err error
		getRevoked, err = watchFiles([]string{t.CRLFile}, logger, func() (revocationSet, error) { return readRevocations(t.CRLFile) })
		if err != nil {
			return nil, fmt.Errorf("revocation list %q: %w", t.CRLFile, err)
		}
	}
	return func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("no certificate was presented")
		}
		leaf := state.PeerCertificates[0]
		name := leaf.Subject.CommonName
		if len(t.AllowedCommonNames) > 0 && !slices.Contains(t.AllowedCommonNames, name) {
			return fmt.Errorf("certificate has the common name %q, expected one of %q", name, t.AllowedCommonNames)
		}
		isValidFor := func(hostname string) bool { return leaf.VerifyHostname(hostname) == nil }
		if len(t.AllowedHostnames) > 0 && !slices.ContainsFunc(t.AllowedHostnames, isValidFor) {
			return fmt.Errorf("certificate %q is valid for none of %q", name, t.AllowedHostnames)
		}
		if t.checkLeaf != nil {
			if err := t.checkLeaf(leaf); err != nil {
				return err
			}
		}
		if slices.ContainsFunc(state.VerifiedChains, getRevoked().revokesChain) {
			return fmt.Errorf("certificate %q or its issuer is revoked", name)
		}
		return nil
	}, nil
}

// requireMatchingAddress makes config reject a certificate whose alternative
// names exclude address, the source of the connection.
func requireMatchingAddress(config *tls.Config, address net.IP) {
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verify(state); err != nil {
			return err
		}
		if leaf := state.PeerCertificates[0]; !peerAddressMatches.checkAddress(leaf, address, matchesAddress) {
			return fmt.Errorf("certificate %q does not name the source address %s; see --peer-skip-client-san-verification",
				leaf.Subject.CommonName, address)
		}
		return nil
	}
}

func matchesAddress(leaf *x509.Certificate, address net.IP) bool {
	if len(leaf.IPAddresses)+len(leaf.DNSNames) == 0 || slices.ContainsFunc(leaf.IPAddresses, address.Equal) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), addressLookupTimeout)
	defer cancel()
	return slices.ContainsFunc(leaf.DNSNames, func(name string) bool {
		if !strings.HasPrefix(name, "*.") {
			resolved, _ := net.DefaultResolver.LookupIP(ctx, "ip", name)
			return slices.ContainsFunc(resolved, address.Equal)
		}
		hostnames, _ := net.DefaultResolver.LookupAddr(ctx, address.String())
		return slices.ContainsFunc(hostnames, func(hostname string) bool { return leaf.VerifyHostname(hostname) == nil })
	})
}
