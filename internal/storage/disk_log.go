package storage

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage/wal"
)

const (
	// An import scans the whole index in each round, so a member that has missed less than
	// diskLogBytesPerVersion of log per retained version is served from the log instead.
	diskLogBytesPerVersion = 1 << 10
	// importDurationPerVersion is from journal/disk-log.md.
	importDurationPerVersion = 3 * time.Microsecond
	// maxDiskLogEntries bounds the references to 40 MiB. A busy cluster appends that many entries in over a minute.
	maxDiskLogEntries = 1 << 20
	// maxSmallStoreEntries replaces that below Config.MinDiskLogVersions, where only a member with pending writes gets them.
	maxSmallStoreEntries = 1 << 15
	// maxEntryReads bounds the batches that are requested or loaded. Further readers wait.
	maxEntryReads = 16
	// entryReadTimeout is the age from which a read that nobody has asked for again can be replaced.
	entryReadTimeout = time.Second
)

// DiskLog implements raft.DiskLog with references to the latest entries. It prevents no segment
// from being freed: a read that fails drops the references up to there, and the reader imports.
type DiskLog struct {
	log        *wal.Log
	getTime    func() time.Duration
	logger     *slog.Logger
	readNeeded chan struct{}

	// mutex guards the fields below. It is never held across I/O.
	mutex      sync.Mutex
	references logSuffix[entryReference]
	// byteCount is the sum of the lengths in references, and maxBytes its bound.
	byteCount, maxBytes int64
	isPreferred         bool
	// reads has at most one element per reader, the oldest first.
	reads []*entryRead
}

// entryRead is one batch. Its references are immutable, and lie in one segment.
type entryRead struct {
	readerID    uint64
	references  []entryReference
	requestTime time.Duration
	// entries is nil until the batch is loaded.
	entries []*raft.Entry
}

// GetDiskLog returns the entries that can be read back for other members.
func (s *Storage) GetDiskLog() *DiskLog { return &s.diskLog }

// trackEntry adds entry, which the log has, to both lists of references.
func (s *Storage) trackEntry(entry *raft.Entry) {
	reference := makeEntryReference(entry)
	s.unapplied.add(reference)
	s.format.observeEntry(entry)
	versionCount := s.machine.Store().EstimateVersionCount()
	s.diskLog.addReference(reference, max(versionCount, s.config.MinDiskLogVersions)*diskLogBytesPerVersion, versionCount >= s.config.MinDiskLogVersions)
}

func (d *DiskLog) addReference(reference entryReference, maxBytes int64, isPreferred bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for overwritten := range d.references.IterateFrom(d.references.countBefore(reference.index)) {
		d.byteCount -= int64(overwritten.length)
	}
	d.byteCount += int64(reference.length)
	d.maxBytes, d.isPreferred = maxBytes, isPreferred
	d.references.add(reference)
	for d.byteCount > maxBytes || d.references.Len() > maxDiskLogEntries || !isPreferred && d.references.Len() > maxSmallStoreEntries {
		d.dropFirst(1)
	}
}

func (d *DiskLog) dropFirst(count int) {
	for offset := range count {
		d.byteCount -= int64(d.references.Get(offset).length)
	}
	d.references.DropFirst(count)
}

// discardAll follows the cutover of an import, after which the log may have a gap.
func (d *DiskLog) discardAll() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dropFirst(d.references.Len())
	d.reads = nil
}

// findReference returns the offset of the entry at index in references.
func (d *DiskLog) findReference(index uint64) (offset int, isFound bool) {
	offset = d.references.countBefore(index)
	return offset, offset < d.references.Len() && d.references.Get(offset).index == index
}

// FindTerm implements raft.DiskLog.
func (d *DiskLog) FindTerm(index uint64) (term uint64, isFound bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if offset, isFound := d.findReference(index); isFound {
		return d.references.Get(offset).term, true
	}
	return 0, false
}

// EstimateImportDuration implements raft.DiskLog.
func (d *DiskLog) EstimateImportDuration() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Duration(d.maxBytes/diskLogBytesPerVersion) * importDurationPerVersion
}

// IsPreferred implements raft.DiskLog.
func (d *DiskLog) IsPreferred() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isPreferred
}

// TakeEntries implements raft.DiskLog.
func (d *DiskLog) TakeEntries(readerID, afterIndex, lastIndex uint64, maxBytes int) []*raft.Entry {
	now := d.getTime()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for position, read := range d.reads {
		if read.readerID != readerID || read.references[0].index != afterIndex+1 {
			continue
		}
		read.requestTime = now
		if read.entries != nil {
			d.reads = slices.Delete(d.reads, position, position+1)
		}
		return read.entries
	}
	d.reads = slices.DeleteFunc(d.reads, func(read *entryRead) bool {
		return read.readerID == readerID || now-read.requestTime > entryReadTimeout
	})
	if offset, isFound := d.findReference(afterIndex + 1); isFound && len(d.reads) < maxEntryReads {
		d.reads = append(d.reads, &entryRead{readerID: readerID, references: d.selectSpan(offset, lastIndex, maxBytes), requestTime: now})
		wait.Notify(d.readNeeded)
	}
	return nil
}

// selectSpan copies the reference at offset, and its successors up to lastIndex that one read of maxBytes covers.
func (d *DiskLog) selectSpan(offset int, lastIndex uint64, maxBytes int) []entryReference {
	span := []entryReference{d.references.Get(offset)}
	start := span[0].address
	for next := range d.references.IterateFrom(offset + 1) {
		isInSegment := wal.GetSegmentNumber(next.address) == wal.GetSegmentNumber(start)
		if next.index > lastIndex || !isInSegment || next.address+uint64(next.length)-start > uint64(maxBytes) {
			break
		}
		span = append(span, next)
	}
	return span
}

// ReadNeeded receives a value when ReadNext has work.
func (d *DiskLog) ReadNeeded() <-chan struct{} { return d.readNeeded }

// ReadNext performs the oldest requested read, and reports whether there was one. It waits for the disk.
func (d *DiskLog) ReadNext() bool {
	read := d.findPendingRead()
	if read == nil {
		return false
	}
	entries, err := d.loadEntries(read.references)
	lastIndex := read.references[len(read.references)-1].index
	if err != nil {
		d.logger.Info("cannot read entries for a lagging member; it will import state", "peer", fmt.Sprintf("%x", read.readerID), "last_index", lastIndex, "error", err)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	read.entries = entries
	if err != nil {
		d.dropFirst(d.references.countBefore(lastIndex + 1))
		d.reads = slices.DeleteFunc(d.reads, func(other *entryRead) bool { return other == read })
	}
	return true
}

func (d *DiskLog) findPendingRead() *entryRead {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, read := range d.reads {
		if read.entries == nil {
			return read
		}
	}
	return nil
}

// loadEntries reads the result of selectSpan, and verifies each entry.
func (d *DiskLog) loadEntries(references []entryReference) ([]*raft.Entry, error) {
	start, last := references[0].address, references[len(references)-1]
	span := make([]byte, last.address+uint64(last.length)-start)
	if err := d.log.ReadValue(start, span); err != nil {
		return nil, err
	}
	entries := make([]*raft.Entry, len(references))
	for position, reference := range references {
		data := span[reference.address-start:][:reference.length:reference.length]
		if err := reference.verifyData(data); err != nil {
			return nil, err
		}
		entries[position] = &raft.Entry{Index: reference.index, Term: reference.term, Type: reference.entryType, Data: data}
	}
	return entries, nil
}

func (e entryReference) verifyData(data []byte) error {
	if wal.Checksum(0, data) != e.checksum {
		return fmt.Errorf("%w: entry %d at address %#x does not match its checksum", ErrCorrupt, e.index, e.address)
	}
	return nil
}
