package transport

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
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
//  2. a peer has just reported it as that of another peer, so that a member that missed an addition hears its leader;
//  3. a peer has never answered, as when this member cannot dial, and the certificate is valid for that
//     peer's host or has this member's common name; or
//  4. a peer has just answered as release 0.4.0, which accepts every such certificate itself.
//
// Nothing is stored, and a removal ends the trust in that member's key. See journal/peer-authentication.md.
//
// The answer to a query with queryKeys is:
//
//	"SKVK" | version byte | SHA-256 of the member's public key | the same of each peer that has answered it
const (
	keyListMagic   = "SKVK"
	keyListVersion = 1
	// maxListedKeys exceeds the number of members.
	maxListedKeys = 256

	// keyRefreshInterval is the period of the queries to a peer, and keyRetryInterval that until its first answer.
	keyRefreshInterval = 30 * time.Second
	keyRetryInterval   = 2 * time.Second
	// minKeyQueryInterval bounds the queries that dialers with unknown keys cause.
	minKeyQueryInterval = 50 * time.Millisecond
	// maxKeyListAge is the age up to which rules 2 and 4 use an answer.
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

func encodeKeyList(keys []keyDigest) []byte {
	encoded := append([]byte(keyListMagic), keyListVersion)
	for _, key := range keys {
		encoded = append(encoded, key[:]...)
	}
	return encoded
}

// decodeKeyList returns at least one key, or an error. Release 0.4.0 answers with its identity, which gives errNoKeyList.
func decodeKeyList(answer []byte) (keys []keyDigest, err error) {
	body, hasMagic := bytes.CutPrefix(answer, []byte(keyListMagic))
	if !hasMagic {
		return nil, errNoKeyList
	}
	reader := wire.NewReader(body)
	reader.Version("key list", keyListVersion)
	if length := reader.Remaining(); length == 0 || length%sha256.Size != 0 || length > maxListedKeys*sha256.Size {
		reader.Fail("expected 1 to 256 key digests")
	}
	for reader.Err() == nil && reader.Remaining() > 0 {
		keys = append(keys, keyDigest(reader.Raw(sha256.Size)))
	}
	return keys, reader.Finish()
}

// keySource is what the peer at urls has reported.
type keySource struct {
	urls   []string
	wake   chan struct{}
	cancel context.CancelFunc

	// These fields are guarded by peerKeys.mutex.

	// keys is the last answer. It is nil if there was none, or if that was from release 0.4.0.
	keys []keyDigest
	// queriedAt is the start of the last query that has ended, and answeredAt that of the last one with an answer.
	queriedAt, answeredAt time.Time
}

// peerKeys decides which dialers are members. It is safe for concurrent use.
type peerKeys struct {
	transport *Transport

	mutex   sync.Mutex
	sources map[uint64]*keySource // by member ID
	// changed is closed and replaced when a query ends.
	changed chan struct{}
}

func newPeerKeys(t *Transport) *peerKeys {
	return &peerKeys{transport: t, sources: map[uint64]*keySource{}, changed: make(chan struct{})}
}

// setPeers starts and stops the queries. It requires the mutex of an open transport.
func (k *peerKeys) setPeers(peerURLs map[uint64][]string, ownID uint64) {
	t := k.transport
	if t.config.MayBeClient == nil {
		return
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for id, source := range k.sources {
		if t.removed[id] || !slices.Equal(source.urls, peerURLs[id]) {
			source.cancel()
			delete(k.sources, id)
		}
	}
	for id, urls := range peerURLs {
		if id != ownID && !t.removed[id] && k.sources[id] == nil {
			ctx, cancel := context.WithCancel(t.ctx)
			source := &keySource{urls: urls, wake: make(chan struct{}, 1), cancel: cancel}
			k.sources[id] = source
			t.tasks.Go(func() { k.runQueries(ctx, source) })
		}
	}
}

func (k *peerKeys) runQueries(ctx context.Context, source *keySource) {
	for interval := keyRetryInterval; ctx.Err() == nil; {
		startTime := time.Now()
		keys, hasAnswered := k.queryKeys(ctx, source.urls)
		k.mutex.Lock()
		source.queriedAt = startTime
		if hasAnswered {
			source.keys, source.answeredAt, interval = keys, startTime, keyRefreshInterval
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

func (k *peerKeys) queryKeys(ctx context.Context, urls []string) (keys []keyDigest, hasAnswered bool) {
	for _, peerURL := range urls {
		// The link to the same peer logs why it cannot be reached.
		answer, err := k.transport.newQueryDialer().queryURL(ctx, peerURL, queryKeys)
		if err != nil {
			continue
		}
		keys, err = decodeKeyList(answer)
		if err == nil || errors.Is(err, errNoKeyList) {
			return keys, true
		}
	}
	return nil, false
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

// answerQuery returns nil if this member has no certificate.
func (k *peerKeys) answerQuery() []byte {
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
	return encodeKeyList(keys)
}

// keyCheck is the check of one accepted connection.
type keyCheck struct {
	certificate *x509.Certificate
	key         keyDigest
	hasOwnName  bool
	startTime   time.Time
}

// verifyDialer returns an error that wraps RejectionCertificate unless the dialer of stream counts as a member.
func (k *peerKeys) verifyDialer(ctx context.Context, stream net.Conn) error {
	mayBeClient := k.transport.config.MayBeClient
	secured, isSecured := stream.(*tls.Conn)
	if mayBeClient == nil || !isSecured || !mayBeClient(secured.ConnectionState()) {
		return nil
	}
	certificate, own := secured.ConnectionState().PeerCertificates[0], k.getOwnCertificate()
	check := keyCheck{certificate: certificate, key: computeKeyDigest(certificate), startTime: time.Now()}
	if own != nil && computeKeyDigest(own) == check.key {
		return nil
	}
	check.hasOwnName = own != nil && own.Subject.CommonName != "" && own.Subject.CommonName == certificate.Subject.CommonName
	ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	gracePeriodEnd := time.After(keyQueryGracePeriod)
	for ctx.Err() == nil {
		isAccepted, changed := k.evaluateCheck(check)
		if isAccepted {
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
	if s.answeredAt.IsZero() {
		hasFailed := !s.queriedAt.Before(check.startTime) || !s.queriedAt.IsZero() && time.Since(check.startTime) >= keyQueryGracePeriod
		return hasFailed && (check.hasOwnName || slices.ContainsFunc(s.urls, check.isValidForURL))
	}
	if check.startTime.Sub(s.answeredAt) > maxKeyListAge {
		return s.keys != nil && s.keys[0] == check.key
	}
	return s.keys == nil || slices.Contains(s.keys, check.key)
}

func (c keyCheck) isValidForURL(peerURL string) bool {
	parsed, err := parsePeerURL(peerURL)
	return err == nil && c.certificate.VerifyHostname(parsed.Hostname()) == nil
}
