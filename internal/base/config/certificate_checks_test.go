package config

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/testing/testcert"
)

// watchChangedFile returns the getter of a file that loaded as "old", and has changed since.
func watchChangedFile(t *testing.T, reload func() (string, error)) func() string {
	path, load := filepath.Join(t.TempDir(), "file"), func() (string, error) { return "old", nil }
	getValue, _ := watchFiles([]string{path}, slog.New(slog.DiscardHandler), func() (string, error) { return load() })
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	load = reload
	return getValue
}

func TestFailedReloadIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readError := os.ErrPermission
		getValue := watchChangedFile(t, func() (string, error) { return "new", readError })
		first := getValue()
		readError = nil
		if second := getValue(); first != "old" || second != "new" {
			t.Errorf("the values are %q and %q, expected old and new", first, second)
		}
	})
}

func TestHandshakesDoNotWaitForAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan string)
		getValue := watchChangedFile(t, func() (string, error) { return <-results, nil })
		startTime := time.Now()
		if values := getValue() + getValue(); values != "oldold" || time.Since(startTime) != fileCheckTimeout {
			t.Errorf("two calls returned %q after %v, expected the old value after one timeout", values, time.Since(startTime))
		}
		results <- "new"
		synctest.Wait()
		if getValue() != "new" {
			t.Error("the late result was not used")
		}
	})
}

func TestRevokedSerialOfTheRootRejectsNoOtherCertificate(t *testing.T) {
	authority := testcert.NewAuthority(t)
	peer := authority.Issue(t, "peer", "127.0.0.1")
	server, client := loadPeerTLS(t, authority, peer, "--peer-crl-file="+authority.WriteRevocationList(t, authority))
	if _, err := performHandshake(t, server, client); err != nil {
		t.Error(err)
	}
}

func TestIntermediateAuthorityIsRevokedOnlyByItsIssuer(t *testing.T) {
	chain := []*x509.Certificate{{SerialNumber: big.NewInt(2)}, {SerialNumber: big.NewInt(1), Issuer: pkix.Name{CommonName: "root"}, RawIssuer: []byte("root")}}
	for issuer, expected := range map[string]bool{"CN=root": true, "CN=intermediate": false} {
		if isRevoked := (revocationSet{"1": {issuer}}).revokesChain(chain); isRevoked != expected {
			t.Errorf("list of %s: isRevoked=%t, expected %t", issuer, isRevoked, expected)
		}
	}
}

func TestPeerPortRejectsClientCertificatesOfASharedAuthority(t *testing.T) {
	authority := testcert.NewAuthority(t)
	peer, agent := authority.Issue(t, "peer", "127.0.0.1"), authority.Issue(t, "agent")
	for name, test := range map[string]struct {
		clientAuthority, caller *testcert.Certificate
		flags                   string
		isAccepted              bool
	}{
		"client":             {authority, agent, "", false},
		"no address check":   {authority, agent, "--peer-skip-client-san-verification", false},
		"other member":       {authority, authority.Issue(t, "other", "127.0.0.1"), "", true},
		"own common name":    {authority, authority.Issue(t, "peer"), "", true},
		"allowed name":       {authority, agent, "--peer-cert-allowed-cn=agent", true},
		"separate authority": {testcert.NewAuthority(t), agent, "", true},
	} {
		server, _ := loadPeerTLS(t, authority, peer, formatClientTLSFlags(test.clientAuthority, peer)+test.flags)
		if _, err := performHandshake(t, server, authority.NewClientConfig(test.caller)); (err == nil) != test.isAccepted {
			t.Errorf("%s: handshake error is %v, expected acceptance to be %v", name, err, test.isAccepted)
		}
	}
}

func formatClientTLSFlags(authority, identity *testcert.Certificate) string {
	return "--listen-client-urls=https://127.0.0.1:2 --advertise-client-urls=https://127.0.0.1:2 --cert-file=" + identity.CertFile +
		" --key-file=" + identity.KeyFile + " --trusted-ca-file=" + authority.CertFile + " "
}
