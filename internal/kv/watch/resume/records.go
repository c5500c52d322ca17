package resume

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"sync"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
)

// clientv3 resumes a watch after its last response, which may be long compacted. Only a response that the
// program receives could advance that revision. So members share idle records instead: each states that no
// change from one revision through another matches a key range and its filters.
//
// Invariants:
//   - A record is a fact about history. It holds for every watch with its Key, resumed or new, and never
//     becomes false. A missing record only ends a watch as compacted.
//   - A relay supplies the start of a record, which the member cannot verify. The Key includes
//     the user, so a false start affects only watches of the user who sent it.
//   - A record ends at a revision that the member has applied, so a later compaction expires it.
//
// A member reads the log of each peer in pages:
//
//	request: version (1) | log ID (8) | offset (uvarint) | whether to omit imported records (1)
//	page:    version (1) | log ID (8) | next offset (uvarint) | whether the log ends there (1) |
//	         count (uvarint) | count times: key (16) | from (uvarint) | through (uvarint)
const (
	recordsVersion = 1
	// maxPageRecords keeps a page below 300 KiB.
	maxPageRecords = 8192
	// RecordBytes estimates the memory of a record in the table and the log.
	RecordBytes = 128
)

// Key identifies the watches of one user that get the same events.
type Key [16]byte

// ComputeKey returns the first half of a SHA-256 digest of its arguments.
func ComputeKey(user string, keys keyrange.Range, skipsPuts, skipsDeletes bool) Key {
	data := wire.AppendString(make([]byte, 0, 256), user)
	data = wire.AppendBytes(wire.AppendBytes(data, keys.Key), keys.End)
	digest := sha256.Sum256(wire.AppendBool(wire.AppendBool(data, skipsPuts), skipsDeletes))
	return Key(digest[:])
}

// Interval is a range of revisions, both inclusive, without a matching change.
type Interval struct{ From, Through int64 }

type logEntry struct {
	key        Key
	interval   Interval
	isImported bool
}

// Records holds the idle records of a member and of its peers. It is safe for concurrent use.
type Records struct {
	logID    uint64
	maxCount int

	mutex sync.Mutex
	table map[Key]Interval
	// log has the changes of table from logOffset on.
	log       []logEntry
	logOffset uint64
}

// NewRecords returns Records that hold at most maxCount keys. logID must differ in each process.
func NewRecords(logID uint64, maxCount int) *Records {
	return &Records{logID: logID, maxCount: maxCount, table: map[Key]Interval{}}
}

// Find returns the last revision of the recorded interval of key, if that contains revision.
func (r *Records) Find(key Key, revision int64) (throughRevision int64, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval, isKnown := r.table[key]
	return interval.Through, isKnown && interval.From <= revision && revision <= interval.Through
}

// Add records that interval has no change that matches key.
func (r *Records) Add(key Key, interval Interval) { r.addEntry(logEntry{key: key, interval: interval}) }

// addEntry joins adjacent or overlapping intervals. Of two others, it keeps the later one.
func (r *Records) addEntry(entry logEntry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known, isKnown := r.table[entry.key]
	switch added := entry.interval; {
	case added.From > added.Through, !isKnown && len(r.table) >= r.maxCount, isKnown && added.Through < known.From-1:
		return
	case isKnown && added.From-1 <= known.Through:
		entry.interval = Interval{min(known.From, added.From), max(known.Through, added.Through)}
	}
	if entry.interval == known {
		return
	}
	r.table[entry.key] = entry.interval
	r.log = append(r.log, entry)
	r.trimLog(len(r.log) - r.maxCount)
}

func (r *Records) trimLog(entryCount int) {
	if entryCount > 0 {
		r.log, r.logOffset = r.log[entryCount:], r.logOffset+uint64(entryCount)
	}
}

// DropBelow removes the records after which a watch would need a revision below trimmedRevision.
func (r *Records) DropBelow(trimmedRevision int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.table, func(_ Key, interval Interval) bool { return interval.Through < trimmedRevision-1 })
	for len(r.log) > 0 && r.log[0].interval.Through < trimmedRevision-1 {
		r.trimLog(1)
	}
	if len(r.table) == 0 {
		r.table, r.log = map[Key]Interval{}, nil
	}
}

// GetLogEnd returns a number that grows with each change of the records.
func (r *Records) GetLogEnd() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.logOffset + uint64(len(r.log))
}

// Cursor is a position in the log of a peer. The zero value precedes every log.
type Cursor struct {
	logID, offset uint64
	// hasReachedEnd omits the records that the peer has imported, which come from their origins afterwards.
	// A restarted member needs them once, because it is their origin.
	hasReachedEnd bool
}

// AppendRequest appends the argument of the peer's EncodePage.
func (c *Cursor) AppendRequest(data []byte) []byte {
	data = binary.LittleEndian.AppendUint64(append(data, recordsVersion), c.logID)
	return wire.AppendBool(binary.AppendUvarint(data, c.offset), c.hasReachedEnd)
}

func readCursor(reader *wire.Reader) Cursor {
	reader.Version("idle records", recordsVersion)
	return Cursor{reader.Uint64(), reader.Uvarint(), reader.Bool()}
}

// EncodePage returns the records that follow the cursor in request.
func (r *Records) EncodePage(request []byte) ([]byte, error) {
	reader := wire.NewReader(request)
	cursor := readCursor(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cursor.logID != r.logID {
		cursor.offset = 0
	}
	startIndex := min(max(cursor.offset, r.logOffset)-r.logOffset, uint64(len(r.log)))
	endIndex := min(startIndex+maxPageRecords, uint64(len(r.log)))
	var body []byte
	var count uint64
	for _, entry := range r.log[startIndex:endIndex] {
		if !entry.isImported || !cursor.hasReachedEnd {
			body = appendRecord(body, entry.key, entry.interval)
			count++
		}
	}
	next := Cursor{r.logID, r.logOffset + endIndex, endIndex == uint64(len(r.log))}
	return append(binary.AppendUvarint(next.AppendRequest(nil), count), body...), nil
}

func appendRecord(data []byte, key Key, interval Interval) []byte {
	data = binary.AppendUvarint(append(data, key[:]...), uint64(interval.From))
	return binary.AppendUvarint(data, uint64(interval.Through))
}

// readRecords reads a count and that many records, which must end the data of reader.
func readRecords(reader *wire.Reader) (entries []logEntry, err error) {
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		var entry logEntry
		copy(entry.key[:], reader.Raw(len(entry.key)))
		entry.interval = Interval{int64(reader.Uvarint()), int64(reader.Uvarint())}
		if entry.interval.From < 1 || entry.interval.Through < entry.interval.From {
			reader.Fail("invalid interval of revisions")
		}
		entries = append(entries, entry)
	}
	return entries, reader.Finish()
}

// ImportPage adds the records of a peer's EncodePage, advances cursor, and reports whether the page was the last.
func (r *Records) ImportPage(page []byte, cursor *Cursor) (isLast bool, err error) {
	reader := wire.NewReader(page)
	next := readCursor(reader)
	entries, err := readRecords(reader)
	if err != nil {
		return false, err
	}
	for _, entry := range entries {
		entry.isImported = true
		r.addEntry(entry)
	}
	*cursor = Cursor{next.logID, next.offset, next.hasReachedEnd || cursor.hasReachedEnd}
	return next.hasReachedEnd, nil
}
