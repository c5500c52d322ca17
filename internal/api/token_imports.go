package api

import (
	"slices"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/kv/auth"
)

const (
	maxTokenImportAge = 5 * time.Second
	// maxRoundInterval is the time between two rounds of fetches beyond which the process counts as paused.
	maxRoundInterval = 4 * fetchInterval
)

// getMaxImportAge returns the age at which the extensions from a peer no longer justify the rejection of a token.
func (a *authorizer) getMaxImportAge() time.Duration {
	return min(maxTokenImportAge, a.tokens.GetPublicationInterval())
}

// tokenImports records how far and when each peer's token extensions were read. It is safe for concurrent use.
type tokenImports struct {
	// roundRequests starts the next round of fetches early.
	roundRequests chan struct{}

	mutex sync.Mutex
	peers map[uint64]*tokenImport
	// waitDeadline ends all waits for imports.
	waitDeadline time.Time
	// roundTime is that of the last round of fetches.
	roundTime time.Time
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

// importFromPeer reads the extensions of the peer with id, up to the end of its list.
func (t *tokenImports) importFromPeer(id uint64, tokens *auth.Tokens, callPeer func(request []byte) ([]byte, error)) error {
	for hasMore := true; hasMore; {
		requestTime, cursor := time.Now(), t.getCursor(id)
		response, err := callPeer(cursor.EncodeRequest())
		if err != nil {
			return err
		}
		next, err := tokens.ImportExtensions(response, requestTime)
		// The extensions count from requestTime, so those of a late response are fetched again.
		if err != nil || time.Since(requestTime) > tokens.GetPublicationInterval() {
			return err
		}
		hasMore = next.MayPrecedeMore(cursor)
		t.recordImport(id, next, requestTime, hasMore)
	}
	return nil
}

func (t *tokenImports) recordImport(id uint64, cursor auth.ExtensionCursor, requestTime time.Time, hasMore bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.ensurePeer(id)
	peer.cursor = cursor
	if !hasMore {
		peer.requestTime = requestTime
	}
}

// areCurrent reports whether each of the peers with ids has answered a request from minRequestTime or later.
func (t *tokenImports) areCurrent(ids []uint64, minRequestTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(ids, func(id uint64) bool { return t.ensurePeer(id).requestTime.Before(minRequestTime) })
}

func (t *tokenImports) recordRound(isUnavailable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isUnavailable || time.Since(t.roundTime) > maxRoundInterval {
		t.waitDeadline = time.Now().Add(maxTokenImportWait)
	}
	t.roundTime = time.Now()
}

// getRemainingWait also covers the time between the end of a pause and the next round.
func (t *tokenImports) getRemainingWait() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.roundTime) > maxRoundInterval {
		return maxTokenImportWait
	}
	return time.Until(t.waitDeadline)
}
