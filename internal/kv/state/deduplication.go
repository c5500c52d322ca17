package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
)

const (
	// defaultMaxSessions bounds the incarnations that are remembered. The
	// least recently active one is forgotten first.
	defaultMaxSessions = 256
	// maxSessionSequences bounds the applied sequences above a session's
	// floor. Beyond it, the batches missing below them count as abandoned.
	maxSessionSequences = 1 << 16
)

// session records which batches of one incarnation were applied.
type session struct {
	incarnation uint64
	// floor is the lowest sequence that can still be applied.
	floor uint64
	// applied is the sorted list of applied sequences above floor.
	applied []uint64
	// lastIndex is the log index of the last applied batch.
	lastIndex uint64
	// horizon is sessionTable.horizon at the session's creation.
	horizon uint64
}

// sessionTable applies each batch at most once.
//
// A batch is first applied at an index above its header's AppliedIndex. So a
// batch whose AppliedIndex is at least horizon cannot have been applied in a
// forgotten session, and any other batch of a new session is dropped.
type sessionTable struct {
	sessions []session // sorted by incarnation
	// horizon is the highest lastIndex of any forgotten session.
	horizon uint64
}

// admit reports whether the batch with header, at log index, must be applied,
// and if so records it.
func (t *sessionTable) admit(header BatchHeader, index uint64, maxSessions int) bool {
	position, exists := slices.BinarySearchFunc(t.sessions, header.Incarnation, func(candidate session, incarnation uint64) int {
		return cmp.Compare(candidate.incarnation, incarnation)
	})
	if exists {
		return t.sessions[position].admit(header, index)
	}
	created := session{incarnation: header.Incarnation, floor: 1, horizon: t.horizon}
	if !created.admit(header, index) {
		return false
	}
	t.sessions = slices.Insert(t.sessions, position, created)
	if len(t.sessions) > maxSessions {
		t.horizon = slices.MinFunc(t.sessions, func(left, right session) int {
			return cmp.Compare(left.lastIndex, right.lastIndex)
		}).lastIndex
		t.sessions = slices.DeleteFunc(t.sessions, func(candidate session) bool { return candidate.lastIndex == t.horizon })
	}
	return true
}

func (s *session) admit(header BatchHeader, index uint64) bool {
	position, isDuplicate := slices.BinarySearch(s.applied, header.Sequence)
	if isDuplicate || header.Sequence < s.floor || header.AppliedIndex < s.horizon {
		return false
	}
	s.applied = slices.Insert(s.applied, position, header.Sequence)
	s.lastIndex = index
	s.floor = max(s.floor, header.Floor)
	if len(s.applied) > maxSessionSequences {
		s.floor = max(s.floor, s.applied[0])
	}
	count := 0
	for ; count < len(s.applied) && s.applied[count] <= s.floor; count++ {
		s.floor = max(s.floor, s.applied[count]+1)
	}
	s.applied = slices.Delete(s.applied, 0, count)
	return true
}

func (t *sessionTable) clone() sessionTable {
	clone := sessionTable{sessions: slices.Clone(t.sessions), horizon: t.horizon}
	for index := range clone.sessions {
		clone.sessions[index].applied = slices.Clone(clone.sessions[index].applied)
	}
	return clone
}

// appendTo appends t. Every field is a uvarint.
//
//	horizon | count | count * (incarnation | floor | last index | horizon | count | sequences)
func (t *sessionTable) appendTo(destination []byte) []byte {
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, t.horizon), uint64(len(t.sessions)))
	for _, session := range t.sessions {
		fields := []uint64{session.incarnation, session.floor, session.lastIndex, session.horizon, uint64(len(session.applied))}
		for _, field := range append(fields, session.applied...) {
			destination = binary.AppendUvarint(destination, field)
		}
	}
	return destination
}

func readSessionTable(reader *wire.Reader) sessionTable {
	table := sessionTable{horizon: reader.Uvarint()}
	for index := range reader.Count() {
		decoded := session{incarnation: reader.Uvarint(), floor: reader.Uvarint(), lastIndex: reader.Uvarint(), horizon: reader.Uvarint()}
		for range reader.Count() {
			decoded.applied = append(decoded.applied, reader.Uvarint())
		}
		if !slices.IsSorted(decoded.applied) || index > 0 && decoded.incarnation <= table.sessions[index-1].incarnation {
			reader.Fail("unsorted sessions or sequences")
			break
		}
		table.sessions = append(table.sessions, decoded)
	}
	return table
}
