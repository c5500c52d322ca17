package config

import (
	"crypto/x509"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// maxRecheckWait is how long a handshake waits for DNS if its certificate and address matched last time.
	maxRecheckWait = 100 * time.Millisecond
	// maxAddressMatches bounds addressMatches, which is emptied when it is full.
	maxAddressMatches = 1024
)

// addressMatches keeps slow name servers from delaying every connection of a known peer.
// Each handshake repeats the check, and a late result applies to the next one.
type addressMatches struct {
	checks singleflight.Group

	mutex   sync.Mutex
	isMatch map[string]bool
}

var peerAddressMatches addressMatches

func (m *addressMatches) checkAddress(leaf *x509.Certificate, address net.IP, matches func(*x509.Certificate, net.IP) bool) bool {
	key := string(address.To16()) + string(leaf.Raw)
	var recheckTimeout <-chan time.Time
	m.mutex.Lock()
	if m.isMatch[key] {
		recheckTimeout = time.After(maxRecheckWait)
	}
	m.mutex.Unlock()
	results := m.checks.DoChan(key, func() (any, error) {
		isMatch := matches(leaf, address)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.isMatch == nil || len(m.isMatch) >= maxAddressMatches {
			m.isMatch = map[string]bool{}
		}
		m.isMatch[key] = isMatch
		return isMatch, nil
	})
	select {
	case result := <-results:
		return result.Val == true
	case <-recheckTimeout:
		return true
	}
}
