package config

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

func writeAuthorityFile(t *testing.T, authorities []*localca.Identity) string {
	var content []byte
	for _, authority := range authorities {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: certificateType, Bytes: authority.Parsed.Raw})...)
	}
	path := filepath.Join(t.TempDir(), "authorities.pem")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// isPeerKeyChecked takes a dialer under peers[0] that presents no intermediate. The member's --cert-file ends with ownChain.
func isPeerKeyChecked(t *testing.T, peers, clients []*localca.Identity, ownChain ...*localca.Identity) bool {
	identity, err := peers[0].Issue("member", "127.0.0.1")
	require.NoError(t, err)
	certFile, keyFile := filepath.Join(t.TempDir(), "member.pem"), filepath.Join(t.TempDir(), "member.key")
	require.NoError(t, identity.WriteFiles(certFile, keyFile))
	settings := load(t, fmt.Sprintf("--listen-peer-urls=https://127.0.0.1:1 --peer-cert-file=%s --peer-key-file=%s --peer-trusted-ca-file=%s --trusted-ca-file=%s "+
		"--listen-client-urls=https://127.0.0.1:2 --advertise-client-urls=https://127.0.0.1:2 --cert-file=%s --key-file=%[2]s",
		certFile, keyFile, writeAuthorityFile(t, peers), writeAuthorityFile(t, clients), writeAuthorityFile(t, append([]*localca.Identity{identity}, ownChain...))))
	loaded, err := settings.PeerTLS.Load(slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return loaded.MayBeClient(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{identity.Parsed, peers[0].Parsed}}})
}

// createCrossSignedAuthority returns a root, another root, and the second's certificate for the key of the first.
func createCrossSignedAuthority() (peerRoot, clientRoot, crossSigned *localca.Identity) {
	peerRoot, clientRoot = require.Value(localca.CreateAuthority(nil, "peers")), require.Value(localca.CreateAuthority(nil, "clients"))
	encoded := require.Value(x509.CreateCertificate(rand.Reader, peerRoot.Parsed, clientRoot.Parsed, peerRoot.Key.Public(), clientRoot.Key))
	return peerRoot, clientRoot, &localca.Identity{Parsed: require.Value(x509.ParseCertificate(encoded))}
}

// Bugs 2623 and 2711.
func TestPeerKeyIsCheckedIfTheOwnChainShowsACrossSignedAuthority(t *testing.T) {
	peerRoot, clientRoot, crossSigned := createCrossSignedAuthority()
	peers, clients := []*localca.Identity{peerRoot}, []*localca.Identity{clientRoot}
	if !isPeerKeyChecked(t, peers, clients, crossSigned) || isPeerKeyChecked(t, peers, clients, peerRoot) {
		t.Error("expected a check of the key with the cross-signed certificate in --cert-file, and none with the self-signed one")
	}
	peers = []*localca.Identity{require.Value(localca.CreateAuthority(peerRoot, "issuing")), peerRoot}
	if !isPeerKeyChecked(t, peers, clients, peers[0], crossSigned) {
		t.Error("expected a check of the key of a dialer that omits its issuer")
	}
}

func TestPeerKeyIsCheckedIfOnlyClientsHaveTheCrossSignedAuthority(t *testing.T) {
	knownbug.ExpectFailure(t, 2623, "the key is not checked")
	peerRoot, clientRoot, _ := createCrossSignedAuthority()
	if !isPeerKeyChecked(t, []*localca.Identity{peerRoot}, []*localca.Identity{clientRoot}) {
		t.Error("the key is not checked")
	}
}

// Bug 2570.
func TestPeerKeyIsCheckedIfAClientAuthorityMayBeAboveThePeers(t *testing.T) {
	createAuthority := func(issuer *localca.Identity, commonName string) *localca.Identity {
		authority, err := localca.CreateAuthority(issuer, commonName)
		require.NoError(t, err)
		return authority
	}
	root, otherRoot, sameNameRoot := createAuthority(nil, "root"), createAuthority(nil, "other root"), createAuthority(nil, "root")
	policy := createAuthority(root, "policy")
	issuing, sibling := createAuthority(policy, "issuing"), createAuthority(policy, "sibling")
	type authorities = []*localca.Identity
	for name, test := range map[string]struct {
		peers, clients authorities
		isChecked      bool
	}{
		"one authority":             {authorities{root}, authorities{root}, true},
		"issuer":                    {authorities{issuing}, authorities{policy}, true},
		"missing intermediate":      {authorities{issuing}, authorities{root}, true},
		"intermediate in peer file": {authorities{issuing, policy}, authorities{root}, true},
		"sibling and root":          {authorities{issuing}, authorities{sibling, root}, true},
		"sibling":                   {authorities{issuing}, authorities{sibling}, false},
		"other root":                {authorities{root}, authorities{otherRoot}, false},
		"root of the same name":     {authorities{root}, authorities{sameNameRoot}, false},
		"complete separate chain":   {authorities{issuing, policy, root}, authorities{otherRoot}, false},
	} {
		t.Run(name, func(t *testing.T) {
			if isChecked := isPeerKeyChecked(t, test.peers, test.clients); isChecked != test.isChecked {
				t.Errorf("MayBeClient returned %t, expected %t", isChecked, test.isChecked)
			}
		})
	}
}
