package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
)

// A proxy has access that its callers may lack: its client certificate, its permissions on a member's
// Unix socket, and its position in the network. A caller must prove that it may use them.

const (
	adviceMutualTLS = "an https URL with --cert-file, --key-file and --trusted-ca-file"
	adviceUnsafe    = "if only trusted processes can connect, pass --unsafe-allow-any-caller"
)

func isUnix(u url.URL) bool {
	network, _ := GetAddress(u)
	return network == "unix"
}

func isLoopback(u url.URL) bool {
	return !isUnix(u) && (u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback())
}

// validateAccess rejects each listener whose callers would gain access.
func (p *Proxy) validateAccess() error {
	var privilege string
	if p.MemberTLS.CertFile != "" {
		privilege = "the certificate of --cert"
	} else if slices.ContainsFunc(p.Endpoints, isUnix) {
		privilege = "the Unix socket in --endpoints"
	}
	var problems []error
	for _, u := range p.ListenClientURLs {
		switch {
		case p.AllowsAnyCaller, UsesTLS(u) && p.ClientTLS.TrustedCAFile != "":
		case isUnix(u):
			if privilege != "" && p.SocketMode&0o002 != 0 {
				problems = append(problems, fmt.Errorf("--socket-mode %#o would let every local user use %s; use 0600, or 0660 for the proxy's group; %s", p.SocketMode, privilege, adviceUnsafe))
			}
		case privilege != "":
			problems = append(problems, fmt.Errorf("every process that can connect to %s could use %s; set --listen-client-urls to unix:///PATH, or to %s; %s", u.String(), privilege, adviceMutualTLS, adviceUnsafe))
		case !isLoopback(u):
			problems = append(problems, fmt.Errorf("other machines could reach the members through %s; set --listen-client-urls to a loopback address, or to %s; %s", u.String(), adviceMutualTLS, adviceUnsafe))
		}
	}
	return errors.Join(problems...)
}

// ProxyTLS has the TLS configurations of a proxy. Each is nil if its URLs do not use TLS.
type ProxyTLS struct {
	// Clients and Metrics are for accepted connections, and Members for dialed ones.
	Clients, Metrics, Members *tls.Config
	// GetAuthorities, if not nil, returns the RootCAs for the next use of Members.
	GetAuthorities func() *x509.CertPool
}

// LoadTLS reads the files. Each is read again at the first handshake after it changes.
func (p *Proxy) LoadTLS(logger *slog.Logger) (ProxyTLS, error) {
	accepting, err := p.ClientTLS.Load(logger)
	loaded, t := ProxyTLS{Clients: accepting.Server, Metrics: accepting.Server}, &p.MemberTLS
	if err != nil || !t.IsEnabled {
		return loaded, err
	}
	loaded.Members = &tls.Config{MinVersion: p.ClientTLS.MinVersion, MaxVersion: p.ClientTLS.MaxVersion, CipherSuites: p.ClientTLS.CipherSuites}
	if t.TrustedCAFile != "" {
		getAuthoritySet, err := t.loadAuthorities(logger)
		if err != nil {
			return ProxyTLS{}, fmt.Errorf("--cacert: %w", err)
		}
		loaded.GetAuthorities = func() *x509.CertPool { return getAuthoritySet().pool }
		loaded.Members.RootCAs = loaded.GetAuthorities()
	}
	if t.CertFile == "" {
		return loaded, nil
	}
	getCertificate, err := t.loadCertificate(t.CertFile, t.KeyFile, logger)
	if err != nil {
		return ProxyTLS{}, fmt.Errorf("--cert, --key: %w", err)
	}
	loaded.Members.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return getCertificate(), nil }
	if restricted := p.ClientTLS; !p.AllowsAnyCaller && len(restricted.AllowedCommonNames)+len(restricted.AllowedHostnames) == 0 {
		restricted.checkLeaf = func(leaf *x509.Certificate) error { return requireSameKey(leaf, getCertificate().Leaf) }
		accepting, err = restricted.Load(logger)
		loaded.Clients = accepting.Server
	}
	return loaded, err
}

// requireSameKey passes a caller that could present own to the members itself. An equal name would
// not prove that, because members have their own authorities and revocation lists.
func requireSameKey(caller, own *x509.Certificate) error {
	if !bytes.Equal(caller.RawSubjectPublicKeyInfo, own.RawSubjectPublicKeyInfo) {
		return fmt.Errorf("client %[1]q would act as %[2]q without holding the key of --cert; to allow that, pass --client-cert-allowed-cn=%[1]q",
			caller.Subject.CommonName, own.Subject.CommonName)
	}
	return nil
}
