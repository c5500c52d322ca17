package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/testing/testcert"
)

// performHandshake connects client to server over loopback and returns the server's common name.
func performHandshake(t *testing.T, server, client *tls.Config) (string, error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	serverErrors := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			err = conn.(*tls.Conn).Handshake()
			conn.Close()
		}
		serverErrors <- err
	}()
	conn, err := tls.DialWithDialer(&net.Dialer{}, "tcp", listener.Addr().String(), client)
	if err != nil {
		return "", errors.Join(err, <-serverErrors)
	}
	defer conn.Close()
	_, _ = io.Copy(io.Discard, conn)
	return conn.ConnectionState().PeerCertificates[0].Subject.CommonName, <-serverErrors
}

func loadPeerTLS(t *testing.T, authority, identity *testcert.Certificate, extraFlags string) (server, client *tls.Config) {
	t.Helper()
	settings := load(t, fmt.Sprintf("--listen-peer-urls=https://127.0.0.1:1 --peer-cert-file=%s --peer-key-file=%s --peer-trusted-ca-file=%s %s",
		identity.CertFile, identity.KeyFile, authority.CertFile, extraFlags))
	loaded, err := settings.PeerTLS.Load(slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return loaded.Server, loaded.Client
}

func TestCertificateRestrictions(t *testing.T) {
	authority := testcert.NewAuthority(t)
	peer := authority.Issue(t, "peer", "127.0.0.1", "peer.invalid")
	remote := authority.Issue(t, "peer", "192.0.2.1")
	for name, test := range map[string]struct {
		flags      string
		caller     *testcert.Certificate
		isAccepted bool
	}{
		"valid":                 {"", peer, true},
		"no certificate":        {"", nil, false},
		"other authority":       {"", testcert.NewAuthority(t).Issue(t, "peer", "127.0.0.1"), false},
		"allowed common name":   {"--peer-cert-allowed-cn=other,peer", peer, true},
		"other common name":     {"--peer-cert-allowed-cn=other", peer, false},
		"allowed hostname":      {"--peer-cert-allowed-hostname=peer.invalid", peer, true},
		"other hostname":        {"--peer-cert-allowed-hostname=other.invalid", peer, false},
		"revoked":               {"--peer-crl-file=" + authority.WriteRevocationList(t, peer), peer, false},
		"other is revoked":      {"--peer-crl-file=" + authority.WriteRevocationList(t, remote), peer, true},
		"other source address":  {"", remote, false},
		"address check skipped": {"--peer-skip-client-san-verification", remote, true},
	} {
		server, _ := loadPeerTLS(t, authority, peer, test.flags)
		if _, err := performHandshake(t, server, authority.NewClientConfig(test.caller)); (err == nil) != test.isAccepted {
			t.Errorf("%s: handshake error is %v, expected acceptance to be %v", name, err, test.isAccepted)
		}
	}
}

func TestDialerChecksTheServerName(t *testing.T) {
	authority := testcert.NewAuthority(t)
	server, _ := loadPeerTLS(t, authority, authority.Issue(t, "agent", "127.0.0.1"), "")
	_, client := loadPeerTLS(t, authority, authority.Issue(t, "peer", "127.0.0.1"), "--peer-cert-allowed-cn=peer")
	if _, err := performHandshake(t, server, client); err == nil {
		t.Error("a server with the common name agent was accepted")
	}
}

func TestVersionAndCipherSuiteLimits(t *testing.T) {
	authority := testcert.NewAuthority(t)
	peer := authority.Issue(t, "peer", "127.0.0.1")
	client := authority.NewClientConfig(peer)
	client.MaxVersion, client.CipherSuites = tls.VersionTLS12, []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}
	for flags, isAccepted := range map[string]bool{
		"--tls-min-version=TLS1.3":                                false,
		"--cipher-suites=TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384": false,
		"--cipher-suites=TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256": true,
	} {
		server, _ := loadPeerTLS(t, authority, peer, flags)
		if _, err := performHandshake(t, server, client); (err == nil) != isAccepted {
			t.Errorf("%s: handshake error is %v, expected acceptance to be %v", flags, err, isAccepted)
		}
	}
}

func TestFilesAreReloaded(t *testing.T) {
	authority := testcert.NewAuthority(t)
	first, second := authority.Issue(t, "first", "127.0.0.1"), authority.Issue(t, "second", "127.0.0.1")
	caller, revocationFile := authority.Issue(t, "caller"), authority.WriteRevocationList(t)
	server, _ := loadPeerTLS(t, authority, first, "--peer-crl-file="+revocationFile)
	for _, step := range []struct{ source, destination, expectedName string }{
		{second.CertFile, first.CertFile, "first"}, // the key does not match yet
		{second.KeyFile, first.KeyFile, "second"},
		{authority.WriteRevocationList(t, caller), revocationFile, ""},
	} {
		if err := os.Rename(step.source, step.destination); err != nil {
			t.Fatal(err)
		}
		name, err := performHandshake(t, server, authority.NewClientConfig(caller))
		if err != nil {
			name = ""
		}
		if name != step.expectedName {
			t.Errorf("handshake returned %q and %v, expected the name %q", name, err, step.expectedName)
		}
	}
}

func TestSelfSignedPeersConnect(t *testing.T) {
	loaded, err := load(t, "--listen-peer-urls=https://127.0.0.1:1 --peer-auto-tls").PeerTLS.Load(slog.New(slog.DiscardHandler))
	if err == nil {
		_, err = performHandshake(t, loaded.Server, loaded.Client)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestClientURLWithoutTLSIsReported(t *testing.T) {
	const flags = "--cert-file=c --key-file=k --trusted-ca-file=ca --client-cert-auth --listen-client-urls=http://127.0.0.1:1"
	if notices := load(t, flags+",https://127.0.0.1:2").Notices; len(notices) != 1 || !strings.Contains(notices[0].Reason, "http://127.0.0.1:1") {
		t.Errorf("notices are %v, expected one that names the http URL", notices)
	}
	if _, err := Load(strings.Fields(flags+" --listen-metrics-urls=https://127.0.0.1:2"), nil); err == nil {
		t.Error("--client-cert-auth was accepted although only the metrics URL uses TLS")
	}
}
