package proxy

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/kv/requestid"
)

const (
	maxCriticalTokens = 1 << 14
	// maxCriticalPrefixes bounds the prefixes of one token.
	maxCriticalPrefixes = 16
)

var tokenSeed = maphash.MakeSeed()

// priorities has the prefixes under which the last write of each token was critical, as its member reported. So a caller without
// permission gains nothing, and a change of a limit applies after one write. The zero value is empty and safe for concurrent use.
type priorities struct {
	// hasPrefixes spares the mutex in a cluster without priorities.
	hasPrefixes atomic.Bool
	mutex       sync.Mutex
	// prefixes is indexed by the hash of a token, and has the oldest first.
	prefixes map[uint64][][]byte
}

func (p *priorities) isCritical(token string, key []byte) bool {
	if !p.hasPrefixes.Load() {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.prefixes[maphash.String(tokenSeed, token)], func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// recordPriority takes the priority of a write whose keys have the common prefix key. It must differ from the result of isCritical.
func (p *priorities) recordPriority(token string, key []byte, priority requestid.Priority) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hash := maphash.String(tokenSeed, token)
	prefixes := slices.DeleteFunc(p.prefixes[hash], func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
	delete(p.prefixes, hash)
	if priority.IsCritical {
		prefixes = append(prefixes[max(len(prefixes)+1-maxCriticalPrefixes, 0):], bytes.Clone(key[:min(priority.PrefixLength, len(key))]))
	}
	if len(prefixes) > 0 {
		// Most of the tokens have expired by the time that the map is full.
		if len(p.prefixes) == 0 || len(p.prefixes) == maxCriticalTokens {
			p.prefixes = map[uint64][][]byte{}
		}
		p.prefixes[hash] = prefixes
	}
	p.hasPrefixes.Store(len(p.prefixes) > 0)
}
