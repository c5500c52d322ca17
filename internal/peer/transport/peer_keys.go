package transport

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
)

// If one authority signs for members and clients, a certificate does not show that its holder is a member. The configured
// peer URLs do: whoever passes TLS as the server at one is that member. So a member asks each URL for the key with which it
// dials, and accepts a dialer's key only if
//
//  1. it is this member's own, or the last that a peer has reported as its own;
//  2. a peer has just reported it as that of another peer, so that a member that missed an addition hears its leader.
//     If the dialer does not answer queries, its certificate then counts as its report;
//  3. a peer does not answer, as when this member cannot dial, and the certificate has the same names as the last that
//     this peer has reported. If it has reported none, the certificate must have the same names as this member's; or
//  4. a peer has just answered as release 0.4.0, which accepts every such certificate itself.
//
// The last reports outlast a restart (peer_key_reports.go), and a removal ends the trust in that member's key. See journal/peer-authentication.md.
//
// The response to a query with queryKeys is:
//
//	"SKVK" | version byte | SHA-256 of the names in the member's certificate | SHA-256 of its public key | the same of each peer that has answered it
const (
	keyListMagic   = "SKVK"
	keyListVersion = 1
	// maxListedKeys exceeds the number of members.
	maxListedKeys = 256

	// keyRefreshInterval is the period of the queries to a peer, and keyRetryInterval that until its first response.
	keyRefreshInterval = 30 * time.Second
	keyRetryInterval   = 2 * time.Second
	// minKeyQueryInterval bounds the queries that dialers with unknown keys cause.
	minKeyQueryInterval = 50 * time.Millisecond
	// maxKeyListAge is the age up to which rules 2 and 4 use a response.
	maxKeyListAge = 5 * time.Second
	// keyQueryGracePeriod is how long rule 3 waits for a peer whose previous query has failed.
	keyQueryGracePeriod = 250 * time.Millisecond
	// keyCheckTimeout ends before the dialer's handshakeTimeout.
	keyCheckTimeout = handshakeTimeout / 2
)

var errNoKeyList = errors.New("the answer is no list of keys")

type keyDigest [sha256.Size]byte

func computeKeyDigest(certificate *x509.Certificate) keyDigest {
	return sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
}

// computeNameDigest covers the subject and the alternative names, which a renewal keeps.
func computeNameDigest(certificate *x509.Certificate) [sha256.Size]byte {
	names := slices.Concat(certificate.DNSNames, certificate.EmailAddresses)
	for _, address := range certificate.IPAddresses {
		names = append(names, address.String())
	}
	for _, uri := range certificate.URIs {
		names = append(names, uri.String())
	}
	slices.Sort(names)
	return sha256.Sum256(wire.AppendStrings(wire.AppendString(nil, certificate.Subject.String()), names))
}

// keyList is the response to a query with queryKeys.
type keyList struct {
	nameDigest [sha256.Size]byte
	// keys begins with that of the member that answers.
	keys []keyDigest
}

func encodeKeyList(list keyList) []byte {
	encoded := slices.Concat([]byte(keyListMagic), []byte{keyListVersion}, list.nameDigest[:])
	for _, key := range list.keys {
		encoded = append(encoded, key[:]...)
	}
	return encoded
}

// decodeKeyList returns at least one key, or an error. Release 0.4.0 answers with its identity, which gives errNoKeyList.
func decodeKeyList(response []byte) (list keyList, err error) {
	body, hasMagic := bytes.CutPrefix(response, []byte(keyListMagic))
	if !hasMagic {
		return keyList{}, errNoKeyList
	}
	reader := wire.NewReader(body)
	reader.Version("key list", keyListVersion)
	copy(list.nameDigest[:], reader.Raw(sha256.Size))
	if length := reader.Remaining(); length == 0 || length%sha256.Size != 0 || length > maxListedKeys*sha256.Size {
		reader.Fail("expected 1 to 256 key digests")
	}
	for reader.Err() == nil && reader.Remaining() > 0 {
		list.keys = append(list.keys, keyDigest(reader.Raw(sha256.Size)))
	}
	return list, reader.Finish()
}

// keySource is what the peer at urls has reported.
type keySource struct {
	id     uint64
	urls   []string
	wake   chan struct{}
	cancel context.CancelFunc

	// These fields are guarded by peerKeys.mutex.

	// keyList is the last response, also to an earlier process or at other URLs. Its keys are nil if there was none, or if that was from release 0.4.0.
	keyList
	// queriedAt is the start of the last query that has ended, and respondedAt that of the last one with a response.
	queriedAt, respondedAt time.Time
}

// peerKeys decides which dialers are members. It is safe for concurrent use.
type peerKeys struct {
	transport *Transport

	mutex   sync.Mutex
	sources map[uint64]*keySource // by member ID
	// changed is closed and replaced when a query ends.
	changed chan struct{}
	// reports has the names and the own key that each member has last reported, by member ID. reported follows each response.
	reports  map[uint64]keyList
	reported chan struct{}
}

func newPeerKeys(t *Transport) *peerKeys {
	return &peerKeys{transport: t, sources: map[uint64]*keySource{}, changed: make(chan struct{}), reports: map[uint64]keyList{}, reported: make(chan struct{}, 1)}
}

// setPeers starts and stops the queries. It requires the mutex of an open transport.
func (k *peerKeys) setPeers(peerURLs map[uint64][]string, ownID uint64) {
	t := k.transport
	if t.config.MayBeClient == nil {
		return
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	maps.DeleteFunc(k.reports, func(id uint64, _ keyList) bool { return t.removed[id] })
	for id, source := range k.sources {
		if t.removed[id] || !slices.Equal(source.urls, peerURLs[id]) {
			source.cancel()
			delete(k.sources, id)
		}
	}
	for id, urls := range peerURLs {
		if id != ownID && !t.removed[id] && k.sources[id] == nil {
			ctx, cancel := context.WithCancel(t.ctx)
			source := &keySource{id: id, urls: urls, wake: make(chan struct{}, 1), cancel: cancel, keyList: k.reports[id]}
			k.sources[id] = source
			t.tasks.Go(func() { k.runQueries(ctx, source) })
		}
	}
}

func (k *peerKeys) runQueries(ctx context.Context, source *keySource) {
	for interval := keyRetryInterval; ctx.Err() == nil; {
		startTime := time.Now()
		list, hasResponded := k.queryKeys(ctx, source.urls)
		k.mutex.Lock()
		source.queriedAt = startTime
		if hasResponded {
			source.keyList, source.respondedAt, interval = list, startTime, keyRefreshInterval
			k.recordReport(source)
		}
		close(k.changed)
		k.changed = make(chan struct{})
		k.mutex.Unlock()
		select {
		case <-source.wake:
			_ = wait.Sleep(ctx, minKeyQueryInterval-time.Since(startTime)) // The loop checks ctx.
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

func (k *peerKeys) queryKeys(ctx context.Context, urls []string) (list keyList, hasResponded bool) {
	for _, peerURL := range urls {
		// The link to the same peer logs why it cannot be reached.
		response, err := k.transport.newQueryDialer().queryURL(ctx, peerURL, handshakeRequest{to: queryKeys})
		if err != nil {
			continue
		}
		list, err = decodeKeyList(response)
		if err == nil || errors.Is(err, errNoKeyList) {
			return list, true
		}
	}
	return keyList{}, false
}

// getOwnCertificate returns the certificate with which this member dials, or nil.
func (k *peerKeys) getOwnCertificate() *x509.Certificate {
	config := k.transport.config.ClientTLS
	if config == nil || config.GetClientCertificate == nil {
		return nil
	}
	presented, err := config.GetClientCertificate(&tls.CertificateRequestInfo{})
	if err != nil || len(presented.Certificate) == 0 {
		return nil
	}
	// A certificate that does not parse fails every handshake too.
	parsed, _ := x509.ParseCertificate(presented.Certificate[0])
	return parsed
}

// respondToQuery returns nil if this member has no certificate.
func (k *peerKeys) respondToQuery() []byte {
	own := k.getOwnCertificate()
	if own == nil {
		return nil
	}
	keys := []keyDigest{computeKeyDigest(own)}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, source := range k.sources {
		if source.keys != nil && len(keys) < maxListedKeys {
			keys = append(keys, source.keys[0])
		}
	}
	return encodeKeyList(keyList{nameDigest: computeNameDigest(own), keys: keys})
}

// keyCheck is the check of one accepted connection.
type keyCheck struct {
	key         keyDigest
	nameDigest  [sha256.Size]byte
	hasOwnNames bool
	startTime   time.Time
}

// verifyDialer returns an error that wraps RejectionCertificate unless the dialer of stream counts as a member.
func (k *peerKeys) verifyDialer(ctx context.Context, stream net.Conn, dialerID uint64) error {
	mayBeClient := k.transport.config.MayBeClient
	secured, isSecured := stream.(*tls.Conn)
	if mayBeClient == nil || !isSecured || !mayBeClient(secured.ConnectionState()) {
		return nil
	}
	certificate, own := secured.ConnectionState().PeerCertificates[0], k.getOwnCertificate()
	check := keyCheck{key: computeKeyDigest(certificate), nameDigest: computeNameDigest(certificate), startTime: time.Now()}
	if own != nil && computeKeyDigest(own) == check.key {
		return nil
	}
	check.hasOwnNames = own != nil && computeNameDigest(own) == check.nameDigest
	ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	gracePeriodEnd := time.After(keyQueryGracePeriod)
	for ctx.Err() == nil {
		isAccepted, changed := k.evaluateCheck(check)
		if isAccepted {
			k.recordConfirmedKey(dialerID, check)
			return nil
		}
		if changed == nil {
			break
		}
		select {
		case <-changed:
		case <-gracePeriodEnd:
		case <-ctx.Done():
		}
	}
	return fmt.Errorf("%w (common name %q)", RejectionCertificate, certificate.Subject.CommonName)
}

// evaluateCheck requests a query of each peer whose last one began before check. changed is nil if there is none.
func (k *peerKeys) evaluateCheck(check keyCheck) (isAccepted bool, changed <-chan struct{}) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, source := range k.sources {
		if source.acceptsKey(check) {
			return true, nil
		}
	}
	for _, source := range k.sources {
		if source.queriedAt.Before(check.startTime) {
			wait.Notify(source.wake)
			changed = k.changed
		}
	}
	return false, changed
}

func (s *keySource) acceptsKey(check keyCheck) bool {
	if s.keys != nil && s.keys[0] == check.key {
		return true
	}
	if check.startTime.Sub(s.respondedAt) <= maxKeyListAge && (s.keys == nil || slices.Contains(s.keys, check.key)) {
		return true
	}
	hasWaited := !s.queriedAt.Before(check.startTime) || time.Since(check.startTime) >= keyQueryGracePeriod
	if !hasWaited || !s.queriedAt.After(s.respondedAt) {
		return false
	}
	if s.keys != nil {
		return s.nameDigest == check.nameDigest
	}
	return check.hasOwnNames
}
