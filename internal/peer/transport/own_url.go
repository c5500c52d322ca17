package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// maxQueriedURLs bounds queriedURLs. The oldest are dropped.
const maxQueriedURLs = 256

// queriedURLs has the digests of the URLs by which queries have reached this transport.
// A query carries that digest in the place of the cluster ID. Releases up to 0.5.0 send 0, and ignore it.
type queriedURLs struct {
	mutex   sync.Mutex
	digests []uint64
}

func computeURLDigest(peerURL string) uint64 { return xxhash.Sum64String(peerURL) }

func (q *queriedURLs) addDigest(digest uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !slices.Contains(q.digests, digest) {
		q.digests = append(q.digests[max(0, len(q.digests)+1-maxQueriedURLs):], digest)
	}
}

func (q *queriedURLs) hasURL(peerURL string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Contains(q.digests, computeURLDigest(peerURL))
}

// IsAtURL reports whether a listener is bound to the IP address and port of peerURL, or a query of peerURL has arrived here.
// That query can be this transport's own, and covers host names, wildcard listeners and forwarded ports.
func (t *Transport) IsAtURL(peerURL string) bool {
	parsed, err := parsePeerURL(peerURL)
	if err != nil {
		return false
	}
	address, err := netip.ParseAddrPort(parsed.Host)
	isBound := err == nil && slices.ContainsFunc(t.listeners, func(listener net.Listener) bool { return getAddress(listener.Addr()) == address })
	return isBound || t.queriedURLs.hasURL(peerURL)
}
