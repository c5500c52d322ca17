package hedging

import (
	"slices"

	"steadykv.example/steadykv/internal/kv/requestid"
)

// maxSlots bounds the slots of one proxy, and so its writes in flight.
const maxSlots = 8 * requestid.MaxSessionSlots

// Slots hands out the request IDs of a proxy's sessions. The zero value has none.
type Slots struct {
	// The first of sessions has requestid.FenceSlot.
	sessions []sessionSlots
}

type sessionSlots struct {
	requestid.Session
	// The first usedCount of slotCount slots have had a write.
	slotCount, usedCount uint32
	// free is a stack, because a member stores a session's slots only up to the highest that was used.
	free []freeSlot
}

type freeSlot struct {
	index    uint32
	sequence uint64
}

// Acquire returns an ID that no write has had, or false if all slots are in use.
func (s *Slots) Acquire() (requestid.ID, bool) {
	for i := range s.sessions {
		session := &s.sessions[i]
		if last := len(session.free) - 1; last >= 0 {
			slot := session.free[last]
			session.free = session.free[:last]
			return requestid.ID{Session: session.Session, Slot: slot.index, Sequence: slot.sequence + 1}, true
		}
		if session.usedCount < session.slotCount {
			session.usedCount++
			return requestid.ID{Session: session.Session, Slot: session.usedCount - 1, Sequence: 1}, true
		}
	}
	return requestid.ID{}, false
}

// Release frees the slot of id when its call has ended, even with an unknown outcome.
func (s *Slots) Release(id requestid.ID) {
	for i := range s.sessions {
		if session := &s.sessions[i]; session.Session == id.Session {
			session.free = append(session.free, freeSlot{id.Slot, id.Sequence})
		}
	}
}

// GetNextSlotCount returns the size of the session to open for waitingCount writes, or 0 if that would exceed maxSlots.
func (s *Slots) GetNextSlotCount(waitingCount int) int {
	totalCount := 0
	for _, session := range s.sessions {
		totalCount += int(session.slotCount)
	}
	slotCount := min(max(4*totalCount, 4*waitingCount, requestid.MinSessionSlots), requestid.MaxSessionSlots)
	if totalCount+slotCount > maxSlots {
		return 0
	}
	return slotCount
}

// AddSession adds the slots of a new session.
func (s *Slots) AddSession(session requestid.Session, slotCount int) {
	added := sessionSlots{Session: session, slotCount: uint32(slotCount)}
	if len(s.sessions) == 0 {
		added.usedCount = requestid.FenceSlot + 1
	}
	s.sessions = append(s.sessions, added)
}

// GetFenceSession returns requestid.Fence.Session for the ID that Acquire has just returned.
func (s *Slots) GetFenceSession() requestid.Session { return s.sessions[0].Session }

// IsEmpty reports whether there is no session.
func (s *Slots) IsEmpty() bool { return len(s.sessions) == 0 }

// HasSession reports whether session was added, and not removed.
func (s *Slots) HasSession(session requestid.Session) bool {
	return slices.ContainsFunc(s.sessions, func(known sessionSlots) bool { return known.Session == session })
}

// RemoveSession forgets a session that the cluster does not know. Its IDs may still be released.
// With the fence's session it forgets all. Their writes are rejected, so none can pass those behind the next fence.
// That holds only if the log has shown the eviction of session.
func (s *Slots) RemoveSession(session requestid.Session) {
	if len(s.sessions) > 0 && s.GetFenceSession() == session {
		s.sessions = nil
	}
	s.sessions = slices.DeleteFunc(s.sessions, func(known sessionSlots) bool { return known.Session == session })
}
