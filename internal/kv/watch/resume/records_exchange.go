package resume

import (
	"encoding/binary"
	"runtime"

	"steadykv.example/steadykv/internal/base/wire"
)

// A member fetches the changes of a peer's own records in pages, or looks up one key among all records of a peer:
//
//	cursor:  process ID (8) | fetched epoch (4) | epoch of the fetch in progress (4) | chunk index (uvarint)
//	page:    the next cursor, whose chunk index is 0 after the last page | records
//	lookup:  key (12) | from (uvarint) | through (uvarint)
//	records: version (1) | up to the end: key (12) | through, minus that of the previous record (varint) | through - from (uvarint)
const (
	recordsVersion        = 1
	maxEncodedRecordBytes = len(Key{}) + 2*binary.MaxVarintLen64
	// minPageBytes ends a page, after the chunk in which it is reached.
	minPageBytes = 256 << 10
	// neighborCount records on each side accompany that of a lookup. They include the other watches of its stream.
	neighborCount = 128
)

// recordEncoder appends records to data.
type recordEncoder struct {
	data            []byte
	throughRevision int64
}

func newRecordEncoder(capacity int) *recordEncoder {
	return &recordEncoder{data: append(make([]byte, 0, capacity), recordsVersion)}
}

func (c *recordEncoder) appendRecord(e *entry) {
	c.data = binary.AppendVarint(append(c.data, e.key[:]...), e.interval.Through-c.throughRevision)
	c.data = binary.AppendUvarint(c.data, uint64(e.interval.Through-e.interval.From))
	c.throughRevision = e.interval.Through
}

// ImportRecords adds the records of EncodeNeighbors, up to the first invalid one.
func (r *Records) ImportRecords(data []byte) error {
	r.importMutex.Lock()
	defer r.importMutex.Unlock()
	reader, group := wire.NewReader(data), make([]Record, 0, GroupLength)
	reader.Version("idle records", recordsVersion)
	for throughRevision, count := int64(0), 1; reader.Remaining() > 0; count++ {
		var key Key
		copy(key[:], reader.Raw(len(key)))
		throughRevision += reader.Varint()
		length := reader.Uvarint()
		if throughRevision < 1 || length >= uint64(throughRevision) {
			reader.Fail("invalid interval of revisions")
		}
		if reader.Err() == nil {
			group = append(group, Record{key, Interval{throughRevision - int64(length), throughRevision}})
		}
		if len(group) == GroupLength || reader.Remaining() == 0 {
			r.addRecords(group, true)
			group = group[:0]
		}
		if count%(chunksPerYield*GroupLength) == 0 {
			runtime.Gosched()
		}
	}
	return reader.Finish()
}

// Cursor says which of a peer's own records were fetched. The zero value precedes all of them.
type Cursor struct {
	processID                  uint64
	fetchedEpoch, pendingEpoch uint32
	chunkIndex                 uint64
}

// AppendRequest appends the argument of the peer's EncodePage.
func (c *Cursor) AppendRequest(data []byte) []byte {
	data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(data, c.processID), c.fetchedEpoch)
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(data, c.pendingEpoch), c.chunkIndex)
}

func readCursor(reader *wire.Reader) Cursor {
	return Cursor{reader.Uint64(), reader.Uint32(), reader.Uint32(), reader.Uvarint()}
}

// endEpoch returns an epoch that includes every change so far, and no later one.
func (r *Records) endEpoch() uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasEpochChanges {
		r.epoch, r.hasEpochChanges = r.epoch+1, false
	}
	return r.epoch - 1
}

// EncodePage returns the records that follow the cursor in request.
func (r *Records) EncodePage(request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	cursor := readCursor(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if cursor.processID != r.processID {
		cursor = Cursor{processID: r.processID}
	}
	if cursor.chunkIndex == 0 {
		cursor.pendingEpoch = r.endEpoch()
	}
	encoder := newRecordEncoder(0)
	for ; len(encoder.data) < minPageBytes; cursor.chunkIndex++ {
		if !r.visitChunk(cursor.chunkIndex, cursor.fetchedEpoch+1, encoder.appendRecord) {
			cursor.fetchedEpoch, cursor.chunkIndex = cursor.pendingEpoch, 0
			break
		}
	}
	return append(cursor.AppendRequest(nil), encoder.data...), nil
}

// ImportPage adds the records of a peer's EncodePage, advances cursor, and reports whether the page was the last.
func (r *Records) ImportPage(page []byte, cursor *Cursor) (isLast bool, err error) {
	reader := wire.NewReader(page)
	next := readCursor(reader)
	if err := reader.Err(); err != nil {
		return false, err
	}
	if err := r.ImportRecords(page[reader.Offset():]); err != nil {
		return false, err
	}
	*cursor = next
	return next.chunkIndex == 0, nil
}

// Lookup describes the record that a watch needs.
type Lookup struct {
	Key Key
	// Interval must be within the recorded one.
	Interval Interval
}

// AppendLookup appends the encoding of lookup.
func AppendLookup(data []byte, lookup Lookup) []byte {
	data = binary.AppendUvarint(append(data, lookup.Key[:]...), uint64(lookup.Interval.From))
	return binary.AppendUvarint(data, uint64(lookup.Interval.Through))
}

// DecodeLookup decodes the output of AppendLookup.
func DecodeLookup(data []byte) (lookup Lookup, err error) {
	reader := wire.NewReader(data)
	copy(lookup.Key[:], reader.Raw(len(lookup.Key)))
	lookup.Interval = Interval{int64(reader.Uvarint()), int64(reader.Uvarint())}
	return lookup, reader.Finish()
}

// Has reports whether r has the record of lookup.
func (r *Records) Has(lookup Lookup) bool {
	throughRevision, isFound := r.Find(lookup.Key, lookup.Interval.From)
	return isFound && throughRevision >= lookup.Interval.Through
}

// EncodeNeighbors returns the record of key, if any, and those that were added just before and after it.
func (r *Records) EncodeNeighbors(key Key) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	encoder := newRecordEncoder(0)
	center := int(r.table.findSlot(key))
	if center == 0 {
		return encoder.data
	}
	for position := max(center-neighborCount, 1); position <= min(center+neighborCount, r.table.slotCount); position++ {
		if e := r.table.getEntry(slot(position)); !e.isFree() {
			encoder.appendRecord(e)
		}
	}
	return encoder.data
}
