package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"
)

// The UDP keys of a session outlive the connection whose handshake verified the peer. An open connection keeps its right
// to continue, but a session without one ends once that handshake's certificate is revoked, expired or no longer trusted.
// A peer that has replaced its certificate gets time for a new handshake, which resumes the session.
const (
	trustCheckInterval = 500 * time.Millisecond
	// closedTrustTimeout is that time after the connection has closed. An unresponsive one, as on a lossy link, gets handshakeTimeout.
	closedTrustTimeout = time.Second
)

// monitorTrust ends the session as described above, or returns when it has ended otherwise.
func (s *session) monitorTrust() {
	ticker := time.NewTicker(trustCheckInterval)
	defer ticker.Stop()
	for connectedAt := s.transport.getTime(); ; {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
		s.mutex.Lock()
		now, chain, timeout := s.transport.getTime(), s.peerCertificates, closedTrustTimeout
		if s.connection != nil {
			timeout = handshakeTimeout
			if !s.channel.isTCPUnresponsive(now) {
				connectedAt = now
			}
		}
		s.mutex.Unlock()
		if now-connectedAt < timeout {
			continue
		}
		if err := s.transport.verifyPeerCertificates(chain); err != nil {
			s.cancel(fmt.Errorf("the peer has no connection, and no right to a new one: %w", err))
		}
	}
}

// verifyPeerCertificates repeats a handshake's verification of chain with the current time, authorities and revocation lists.
func (t *Transport) verifyPeerCertificates(chain []*x509.Certificate) error {
	config := t.getClientTLS()
	if config == nil || config.InsecureSkipVerify || len(chain) == 0 {
		return nil
	}
	options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	verifiedChains, err := chain[0].Verify(options)
	if err != nil || config.VerifyConnection == nil {
		return err
	}
	return config.VerifyConnection(tls.ConnectionState{PeerCertificates: chain, VerifiedChains: verifiedChains})
}
