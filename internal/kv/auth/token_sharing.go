package auth

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
)

// Each member keeps a list of the extensions of simple tokens that it has granted or imported, which its peers read:
//
//	request:   version byte | incarnation uvarint | index of the first unread extension uvarint
//	response:  the next request | extension*
//	extension: token | remaining milliseconds uvarint
const (
	extensionsVersion = 1
	// maxExtensionsPerResponse bounds the time for which an exchange holds the mutex.
	maxExtensionsPerResponse = 8192
	maxListedExtensions      = 2 * maxCachedTokens
	// publicationsPerTTL calls of PublishExtensions are expected in each TTL.
	publicationsPerTTL = 4
	// minRelistedGain keeps an extension from circulating among members whose clocks run at different rates.
	minRelistedGain = 100 * time.Millisecond
)

type extension struct {
	token  string
	expiry time.Time
}

func (e extension) appendTo(destination []byte, now time.Time) []byte {
	return binary.AppendUvarint(wire.AppendString(destination, e.token), uint64(e.expiry.Sub(now).Milliseconds()))
}

// extensionList is guarded by Tokens.mutex.
type extensionList struct {
	// incarnation is 0 until the first request.
	incarnation uint64
	// published starts at firstIndex.
	firstIndex uint64
	published  []extension
	// deferred has the tokens with isDeferred, at most maxCachedTokens.
	deferred []*verifiedToken
}

// GetPublicationInterval returns the period at which to call PublishExtensions, and to use the tokens of open streams.
func (t *Tokens) GetPublicationInterval() time.Duration { return t.ttl / publicationsPerTTL }

// recordExtension publishes the expiry of verified, or defers that while the peers know one that is far enough.
func (t *Tokens) recordExtension(verified *verifiedToken, now time.Time) {
	switch l := &t.extensions; {
	case verified.sharedExpiry.Sub(now) < 2*t.GetPublicationInterval():
		l.publish(verified)
	case verified.isDeferred:
	case len(l.deferred) == maxCachedTokens:
		l.publish(verified)
	default:
		verified.isDeferred, l.deferred = true, append(l.deferred, verified)
	}
}

func (l *extensionList) publish(verified *verifiedToken) {
	if len(l.published) == maxListedExtensions {
		l.dropFirst()
	}
	verified.sharedExpiry, l.published = verified.expiry, append(l.published, extension{verified.token, verified.expiry})
}

func (l *extensionList) dropFirst() {
	l.published[0], l.published, l.firstIndex = extension{}, l.published[1:], l.firstIndex+1
}

// PublishExtensions publishes the deferred extensions, and drops expired ones.
func (t *Tokens) PublishExtensions(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := &t.extensions
	for _, verified := range l.deferred {
		verified.isDeferred = false
		l.publish(verified)
	}
	for l.deferred = nil; len(l.published) > 0 && l.published[0].expiry.Before(now); {
		l.dropFirst()
	}
}

// ExtensionCursor is a position in the extensions of one peer. The zero value is the start.
type ExtensionCursor struct{ incarnation, index uint64 }

// EncodeRequest returns the argument for the peer's ListExtensions.
func (c ExtensionCursor) EncodeRequest() []byte {
	return binary.AppendUvarint(binary.AppendUvarint([]byte{extensionsVersion}, c.incarnation), c.index)
}

// MayPrecedeMore reports whether the response that led from previous to c may have been full.
func (c ExtensionCursor) MayPrecedeMore(previous ExtensionCursor) bool {
	return c.incarnation != previous.incarnation && c.index >= maxExtensionsPerResponse || c.index >= previous.index+maxExtensionsPerResponse
}

func readExtensionCursor(reader *wire.Reader) ExtensionCursor {
	reader.Version("token extensions", extensionsVersion)
	return ExtensionCursor{incarnation: reader.Uvarint(), index: reader.Uvarint()}
}

// ListExtensions answers a peer's request.
func (t *Tokens) ListExtensions(request []byte, now time.Time) ([]byte, error) {
	reader := wire.NewReader(request)
	cursor := readExtensionCursor(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	unread := t.copyExtensions(&cursor)
	response := cursor.EncodeRequest()
	for _, listed := range unread {
		if listed.expiry.After(now) {
			response = listed.appendTo(response, now)
		}
	}
	return response, nil
}

// copyExtensions advances cursor past the extensions that it returns.
func (t *Tokens) copyExtensions(cursor *ExtensionCursor) []extension {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := &t.extensions
	if l.incarnation == 0 {
		l.incarnation = rand.Uint64() | 1
	}
	var offset uint64
	if cursor.incarnation == l.incarnation && cursor.index > l.firstIndex {
		offset = min(cursor.index-l.firstIndex, uint64(len(l.published)))
	}
	unread := l.published[offset:]
	unread = slices.Clone(unread[:min(len(unread), maxExtensionsPerResponse)])
	*cursor = ExtensionCursor{l.incarnation, l.firstIndex + offset + uint64(len(unread))}
	return unread
}

// ImportExtensions takes a peer's response to a request that was sent at requestTime, so that a delay
// prolongs no token. It returns the next cursor. A token's signature is still verified at its first use.
func (t *Tokens) ImportExtensions(response []byte, requestTime time.Time) (ExtensionCursor, error) {
	return t.importResponse(response, requestTime, t.ttl)
}

func (t *Tokens) importResponse(response []byte, requestTime time.Time, maxRemaining time.Duration) (ExtensionCursor, error) {
	reader := wire.NewReader(response)
	cursor := readExtensionCursor(reader)
	for reader.Err() == nil && reader.Remaining() > 0 {
		if token, milliseconds := reader.Text(), reader.Uvarint(); reader.Err() == nil {
			t.importExtension(token, requestTime.Add(time.Duration(min(milliseconds, uint64(maxRemaining.Milliseconds())))*time.Millisecond), requestTime)
		}
	}
	return cursor, reader.Finish()
}

func (t *Tokens) importExtension(token string, expiry, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known, _ := t.findCached(token, now)
	if known == nil {
		known = &verifiedToken{token: token}
	}
	// The member that granted the extension reads it back after a restart.
	isNew := expiry.Sub(known.sharedExpiry) > minRelistedGain
	known.takeSharedExpiry(expiry)
	if isNew {
		t.extensions.publish(known)
	}
	t.current[known.token] = known
}

func (v *verifiedToken) takeSharedExpiry(expiry time.Time) {
	if expiry.After(v.expiry) {
		v.expiry = expiry
	}
	if expiry.After(v.sharedExpiry) {
		v.sharedExpiry = expiry
	}
}
