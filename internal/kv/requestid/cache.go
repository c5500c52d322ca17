package requestid

import "math/bits"

// A lookup among the 200,000 sessions of a fleet misses the CPU's cache at each level of the B-tree, on the applier's
// serial path. So the Table that applies writes also has a hash table. It is only a cache: every entry equals the row
// in Table.sessions, a session may be missing, and no clone has it.

const (
	// cacheProbeCount consecutive entries can hold a session.
	cacheProbeCount = 4
	// MaxPrefetchedIDs is the largest number of IDs for one Table.Prefetch.
	MaxPrefetchedIDs = 32
)

type cacheEntry struct {
	Session
	state *sessionState
}

// sessionCache is empty, or has a length that is a power of two.
type sessionCache []cacheEntry

// getEntry returns the entry at offset from the first one that can hold session. The cache must not be empty.
func (c sessionCache) getEntry(session Session, offset int) *cacheEntry {
	const multiplier = 0x9E3779B97F4A7C15
	hash := (session.Secret + session.Index) * multiplier >> 32
	return &c[(int(hash)+offset)&(len(c)-1)]
}

// findEntry returns nil unless the cache has session.
func (c sessionCache) findEntry(session Session) *cacheEntry {
	for offset := range min(cacheProbeCount, len(c)) {
		if entry := c.getEntry(session, offset); entry.Session == session && entry.state != nil {
			return entry
		}
	}
	return nil
}

// addEntry replaces another session if no entry is free. The cache must not have session, and must not be empty.
func (c sessionCache) addEntry(session Session, state *sessionState) *cacheEntry {
	entry := c.getEntry(session, 0)
	for offset := 1; offset < cacheProbeCount && entry.state != nil; offset++ {
		entry = c.getEntry(session, offset)
	}
	*entry = cacheEntry{session, state}
	return entry
}

// loadEntry returns the cache's entry of session, or nil if that is not open. The cache grows without a copy, so that no write waits for one.
func (t *Table) loadEntry(session Session) *cacheEntry {
	if entry := t.cache.findEntry(session); entry != nil {
		return entry
	}
	state := t.findState(session)
	if state == nil {
		return nil
	}
	if minLength := 2 * t.sessions.Len(); len(t.cache) < minLength {
		t.cache = make(sessionCache, 1<<bits.Len(uint(minLength)))
	}
	return t.cache.addEntry(session, state)
}

// Prefetch loads what PassFence and Admit access for ids into the CPU's cache, one level for all of them at a time, so that
// the misses overlap. It changes nothing, and returns a sum only to keep the loads.
//
//go:noinline
func (t *Table) Prefetch(ids []ID) (sum uint64) {
	if len(t.cache) == 0 {
		return 0
	}
	for _, id := range ids {
		sum += t.cache.getEntry(id.Session, 0).Index
	}
	states := make([]*sessionState, 0, MaxPrefetchedIDs)
	slots := make([]uint32, 0, MaxPrefetchedIDs)
	for _, id := range ids {
		if entry := t.cache.findEntry(id.Session); entry != nil {
			states, slots = append(states, entry.state), append(slots, id.Slot)
		}
	}
	for _, state := range states {
		sum += state.lastIndex
	}
	for index, state := range states {
		if slot := int(slots[index]); slot < len(state.records) {
			sum += state.records[FenceSlot].Sequence + state.records[slot].Sequence + uint64(state.records[slot].ErrorCode)
		}
	}
	return sum
}
