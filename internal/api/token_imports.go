package api

import (
	"slices"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/kv/auth"
)

const maxTokenImportAge = 5 * time.Second

// getMaxImportAge returns the age at which the extensions from a peer no longer justify the refusal of a token.
func (a *authorizer) getMaxImportAge() time.Duration {
	return min(maxTokenImportAge, a.tokens.GetPublicationInterval())
}

// tokenImports records how far and when each peer's token extensions were read. It is safe for concurrent use.
type tokenImports struct {
	mutex sync.Mutex
	peers map[uint64]*tokenImport
	// waitDeadline ends all waits for imports.
	waitDeadline time.Time
}

type tokenImport struct {
	cursor      auth.ExtensionCursor
	requestTime time.Time
}

// ensurePeer requires mutex.
func (t *tokenImports) ensurePeer(id uint64) *tokenImport {
	if t.peers == nil {
		t.peers = make(map[uint64]*tokenImport)
	}
	if t.peers[id] == nil {
		t.peers[id] = new(tokenImport)
	}
	return t.peers[id]
}

func (t *tokenImports) getCursor(id uint64) auth.ExtensionCursor {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.ensurePeer(id).cursor
}

func (t *tokenImports) recordImport(id uint64, cursor auth.ExtensionCursor, requestTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.ensurePeer(id)
	peer.cursor, peer.requestTime = cursor, requestTime
}

// areCurrent reports whether each of the peers with ids has answered a request from minRequestTime or later.
func (t *tokenImports) areCurrent(ids []uint64, minRequestTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(ids, func(id uint64) bool { return t.ensurePeer(id).requestTime.Before(minRequestTime) })
}

func (t *tokenImports) recordUnavailability() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waitDeadline = time.Now().Add(maxTokenImportWait)
}

func (t *tokenImports) getRemainingWait() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Until(t.waitDeadline)
}
