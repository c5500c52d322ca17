package config

import (
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestSingleMemberNeedsNoAdvertisedURLForAWildcardPeerListener(t *testing.T) {
	knownbug.ExpectFailure(t, 1329, "--initial-advertise-peer-urls is required")
	load(t, "--listen-peer-urls=http://0.0.0.0:6667 --data-dir="+filepath.Join(t.TempDir(), "data"))
}

// In a rolling change to peer TLS, a member that still listens on http needs these files to dial those that use https.
func TestPeerCertificateMayPrecedeTheHTTPSListener(t *testing.T) {
	knownbug.ExpectFailure(t, 1329, "--listen-peer-urls has no https URL")
	load(t, "--name=a --initial-cluster=a=http://127.0.0.1:2380,b=https://127.0.0.2:2380 --listen-peer-urls=http://127.0.0.1:2380 "+
		"--peer-cert-file=member.pem --peer-key-file=key.pem --peer-trusted-ca-file=ca.pem")
}
