package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

// endConnections closes the TCP connection of member's session, and keeps both sides from getting another.
func endConnections(member, peer *testMember) {
	for _, listener := range append(member.listeners, peer.listeners...) {
		listener.Close()
	}
	session := member.getLink(peer.id).getSession()
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.connection.socket.Close()
}

func TestSessionWithoutConnectionEndsWithThePeersRightToConnect(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"none", "revocation", "authority"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			var isChanged atomic.Bool
			config := generateTLSConfig(t)
			config.VerifyConnection = func(tls.ConnectionState) error {
				if isChanged.Load() && change == "revocation" {
					return errors.New("revoked")
				}
				return nil
			}
			first, second := startPair(t, Config{ServerTLS: config, ClientTLS: config, GetAuthorities: func() *x509.CertPool {
				if isChanged.Load() && change == "authority" {
					return x509.NewCertPool()
				}
				return config.RootCAs
			}})
			session := first.getLink(second.id).getSession()
			isChanged.Store(true)
			time.Sleep(2 * closedTrustTimeout)
			if session.ctx.Err() != nil {
				t.Fatal("a session with an open connection ended")
			}
			endConnections(first, second)
			if change != "none" {
				waitUntil(t, "the end of the session", func() bool { return session.ctx.Err() != nil })
				return
			}
			time.Sleep(2 * closedTrustTimeout)
			exchangeMessages(t, first, second, generateMessages(1, 10, 100))
		})
	}
}
