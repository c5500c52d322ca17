package requestid

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

	"steadykv.example/steadykv/internal/base/wire"
)

// DefaultMaxSlots bounds the slots of all sessions.
const DefaultMaxSlots = 1 << 21

// Record is the last write of a slot, and what is needed to rebuild its response.
type Record struct {
	// Digest covers the user and the request.
	Sequence, Digest uint64
	// Revision is that of the store after the write. HasChanges means that the write created it.
	Revision int64
	// LeaseID and LeaseTTL are set by a grant.
	LeaseID, LeaseTTL int64
	HasChanges        bool
	// ErrorCode is 0 for success. Package state defines the others.
	ErrorCode byte
}

type sessionState struct {
	slotCount int
	// proxyID is Proxy.ID.
	proxyID uint64
	// records ends with the highest slot that has been used.
	records []Record
	// lastIndex is the log index of the last use.
	lastIndex uint64
	// owner is the Table that may change this value. Its clones copy it first.
	owner *byte
}

// tableRow is ordered by position and then by Session.
type tableRow struct {
	position uint64
	Session
	state *sessionState
	// evictionPosition is, in Table.byProxy, the position of the session's row in Table.evictionOrder.
	evictionPosition uint64
}

func (r tableRow) isLess(other tableRow) bool {
	return cmp.Or(cmp.Compare(r.position, other.position), cmp.Compare(r.Index, other.Index), cmp.Compare(r.Secret, other.Secret)) < 0
}

// Table is the replicated set of sessions. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	// sessions has rows with position 0. In evictionOrder, a row's position is an earlier
	// lastIndex of its session, so that a write need not move it.
	sessions, evictionOrder *btree.BTreeG[tableRow]
	// byProxy has the sessions with a proxyID, which is their position.
	byProxy   *btree.BTreeG[tableRow]
	slotCount int
	owner     *byte
	cache     sessionCache
}

// CountSlots returns the slots of all sessions.
func (t *Table) CountSlots() int { return t.slotCount }

// Clone returns an independent copy in constant time.
func (t *Table) Clone() Table {
	if t.sessions == nil {
		return Table{}
	}
	t.owner = new(byte)
	return Table{t.sessions.Copy(), t.evictionOrder.Copy(), t.byProxy.Copy(), t.slotCount, new(byte), nil}
}

// HasSession reports whether session is open.
func (t *Table) HasSession(session Session) bool { return t.findState(session) != nil }

func (t *Table) findState(session Session) *sessionState {
	if t.sessions == nil {
		return nil
	}
	row, _ := t.sessions.Get(tableRow{Session: session})
	return row.state
}

func (t *Table) addState(session Session, state *sessionState) {
	if t.sessions == nil {
		options := btree.Options{NoLocks: true}
		t.sessions, t.evictionOrder, t.owner = btree.NewBTreeGOptions(tableRow.isLess, options), btree.NewBTreeGOptions(tableRow.isLess, options), new(byte)
		t.byProxy = btree.NewBTreeGOptions(tableRow.isLess, options)
	}
	state.owner = t.owner
	t.sessions.Set(tableRow{Session: session, state: state})
	t.queueForEviction(session, state)
	t.slotCount += state.slotCount
}

// queueForEviction requires that evictionOrder has no row of session.
func (t *Table) queueForEviction(session Session, state *sessionState) {
	t.evictionOrder.Set(tableRow{position: state.lastIndex, Session: session})
	if state.proxyID != 0 {
		t.byProxy.Set(tableRow{position: state.proxyID, Session: session, evictionPosition: state.lastIndex})
	}
}

// removeState requires that too.
func (t *Table) removeState(session Session, state *sessionState) {
	t.sessions.Delete(tableRow{Session: session})
	t.byProxy.Delete(tableRow{position: state.proxyID, Session: session})
	t.slotCount -= state.slotCount
	if entry := t.cache.findEntry(session); entry != nil {
		*entry = cacheEntry{}
	}
}

// Open adds session unless it exists. It first evicts the sessions with the oldest last use until maxSlots suffices.
func (t *Table) Open(session Session, slotCount, maxSlots int) {
	t.OpenForProxy(session, slotCount, maxSlots, Proxy{})
}

// OpenForProxy is Open, which first closes the sessions of the predecessors of a new process.
func (t *Table) OpenForProxy(session Session, slotCount, maxSlots int, proxy Proxy) {
	if t.findState(session) != nil {
		return
	}
	if proxy.IsNewProcess {
		t.closePredecessors(proxy.ID, session.Secret)
	}
	for t.slotCount > 0 && t.slotCount+slotCount > maxSlots {
		row, _ := t.evictionOrder.PopMin()
		if state := t.findState(row.Session); state.lastIndex > row.position {
			t.queueForEviction(row.Session, state)
		} else {
			t.removeState(row.Session, state)
		}
	}
	t.addState(session, &sessionState{slotCount: slotCount, proxyID: proxy.ID, lastIndex: session.Index})
}

// Admit returns the slot of the write id, which the entry at index contains. Unless
// isRepeated, the caller applies the write and completes record before it uses t again.
func (t *Table) Admit(id ID, digest, index uint64) (record *Record, isRepeated bool, rejection error) {
	record = t.useSlot(id.Session, id.Slot, index)
	switch {
	case record == nil:
		return nil, false, ErrUnknownSession
	case id.Sequence > record.Sequence:
		*record = Record{Sequence: id.Sequence, Digest: digest}
		return record, false, nil
	case id.Sequence == record.Sequence && digest == record.Digest && id.Sequence > 0:
		return record, true, nil
	}
	return nil, false, ErrSlotReused
}

// useSlot returns a Record that the entry at index may change, or nil if session is not open or has no such slot.
func (t *Table) useSlot(session Session, slot uint32, index uint64) *Record {
	entry := t.loadEntry(session)
	if entry == nil || slot >= uint32(entry.state.slotCount) {
		return nil
	}
	state := entry.state
	if state.owner != t.owner {
		state = &sessionState{state.slotCount, state.proxyID, slices.Clone(state.records), state.lastIndex, t.owner}
		t.sessions.Set(tableRow{Session: session, state: state})
		entry.state = state
	}
	if missingCount := int(slot) + 1 - len(state.records); missingCount > 0 {
		state.records = append(state.records, make([]Record, missingCount)...)
	}
	state.lastIndex = index
	return &state.records[slot]
}

// AppendTable appends t. Integers are varints, except for digests and the IDs of leases and proxies.
//
//	count | count * (AppendSession | 0 and proxy ID, if there is one | slot count | last index | record count | records)
//	record: sequence | digest | revision | has-changes byte | error code byte | TTL | lease ID, if TTL is not 0
func AppendTable(destination []byte, t *Table) []byte {
	if t.sessions == nil {
		return append(destination, 0)
	}
	destination = binary.AppendUvarint(destination, uint64(t.sessions.Len()))
	t.sessions.Scan(func(row tableRow) bool {
		destination = AppendSession(destination, row.Session)
		if row.state.proxyID != 0 {
			destination = binary.LittleEndian.AppendUint64(append(destination, 0), row.state.proxyID)
		}
		for _, field := range [...]uint64{uint64(row.state.slotCount), row.state.lastIndex, uint64(len(row.state.records))} {
			destination = binary.AppendUvarint(destination, field)
		}
		for _, record := range row.state.records {
			destination = binary.LittleEndian.AppendUint64(binary.AppendUvarint(destination, record.Sequence), record.Digest)
			destination = append(wire.AppendBool(binary.AppendVarint(destination, record.Revision), record.HasChanges), record.ErrorCode)
			destination = binary.AppendVarint(destination, record.LeaseTTL)
			if record.LeaseTTL != 0 {
				destination = binary.LittleEndian.AppendUint64(destination, uint64(record.LeaseID))
			}
		}
		return true
	})
	return destination
}

// ReadTable reads the output of AppendTable.
func ReadTable(reader *wire.Reader) (t Table) {
	for range reader.Count() {
		session, state, slotCount := ReadSession(reader), new(sessionState), reader.Uvarint()
		if slotCount == 0 {
			if state.proxyID, slotCount = reader.Uint64(), reader.Uvarint(); state.proxyID == 0 {
				reader.Fail("the ID of a session's proxy is 0")
			}
		}
		state.slotCount, state.lastIndex = checkSlotCount(reader, slotCount), reader.Uvarint()
		recordCount := reader.Count()
		if reader.Err() != nil || recordCount > state.slotCount || t.findState(session) != nil {
			reader.Fail("a session is repeated, or has more records than slots")
			break
		}
		state.records = make([]Record, recordCount)
		for i := range state.records {
			record := Record{
				Sequence: reader.Uvarint(), Digest: reader.Uint64(), Revision: reader.Varint(),
				HasChanges: reader.Bool(), ErrorCode: reader.Byte(), LeaseTTL: reader.Varint(),
			}
			if record.LeaseTTL != 0 {
				record.LeaseID = int64(reader.Uint64())
			}
			state.records[i] = record
		}
		t.addState(session, state)
	}
	return t
}
