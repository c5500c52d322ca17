package config

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/testcert"
)

// The server accepts the dialer in every case, so only the dialer can end the handshake.
func TestDialerVerifiesTheServerCertificate(t *testing.T) {
	authority := testcert.NewAuthority(t)
	peer := authority.Issue(t, "peer", "127.0.0.1")
	for _, flags := range []string{"", "--peer-skip-client-san-verification", "--peer-auto-tls"} {
		_, client := loadPeerTLS(t, authority, peer, flags)
		for name, presented := range map[string]*testcert.Certificate{
			"valid":           peer,
			"other authority": testcert.NewAuthority(t).Issue(t, "peer", "127.0.0.1"),
			"other address":   authority.Issue(t, "peer", "127.0.0.2"),
		} {
			server, _ := loadPeerTLS(t, authority, presented, "")
			if _, err := performHandshake(t, server, client); (err == nil) != (presented == peer) {
				t.Errorf("flags %q, certificate %q: handshake error is %v, expected acceptance to be %t", flags, name, err, presented == peer)
			}
		}
	}
}
