package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"steadykv.example/steadykv/internal/base/vfs"
)

const (
	slotSuffix = ".segment"
	// An idle log keeps one recycled file, plus one for poolDivisor segments.
	poolDivisor = 16
	// Maintenance adds newFileCount empty files, with one directory sync, to a pool
	// of fewer than minPoolFiles. So the writer seldom waits for a directory sync.
	minPoolFiles = 2
	newFileCount = 8
)

// Segment describes a segment and the file that holds it.
type Segment struct {
	Number uint32
	Slot   uint32
	// FileBytes is the size of the file. A recycled one may exceed its contents.
	FileBytes int64
	// IsCold is true for a segment of relocated values, which is not replayed.
	IsCold bool
}

type segment struct {
	Segment
	// isOpen is true while the file may still be written.
	isOpen      bool
	readerCount int
	// isCorrupted keeps the file from being recycled. isCorruptionQueued is true while the segment is in corruptionQueue.
	isCorrupted, isCorruptionQueued bool
}

// freeFile is a file that holds no segment and whose name is durable.
type freeFile struct {
	slot      uint32
	fileBytes int64
}

// segmentTable accounts for every file. Log.mutex guards it.
type segmentTable struct {
	segments map[uint32]*segment
	// pool is sorted by size. The writer takes the largest file, because
	// overwriting needs no metadata update.
	pool []freeFile
	// corruptionQueue has the segments that await TakeCorruptedSegments, each at most once.
	corruptionQueue []*segment
	// unusable files await removal.
	unusable     []freeFile
	lastNumber   uint32
	lastSlot     uint32
	writtenBytes int64
}

func (t *segmentTable) allocateNumber() uint32 {
	t.lastNumber++
	return t.lastNumber
}

func (t *segmentTable) addToPool(file freeFile) {
	index, _ := slices.BinarySearchFunc(t.pool, file.fileBytes, func(other freeFile, size int64) int {
		return cmp.Compare(other.fileBytes, size)
	})
	t.pool = slices.Insert(t.pool, index, file)
}

// releaseFile recycles file, unless it is corrupted, a reader may still see it, or a large
// Append made it oversized: every segment in it would then look sparse to the cleaner.
func (l *Log) releaseFile(file freeFile, isUnusable bool) {
	if isUnusable || file.fileBytes > int64(l.config.SegmentBytes) {
		l.table.unusable = append(l.table.unusable, file)
	} else {
		l.table.addToPool(file)
	}
}

func (t *segmentTable) recordWrite(target *segment, endAddress uint64, length int) {
	target.FileBytes = max(target.FileBytes, getOffset(endAddress))
	t.writtenBytes += int64(length)
}

func (l *Log) getSlotPath(slot uint32) string {
	return filepath.Join(l.config.Directory, fmt.Sprintf("%08d%s", slot, slotSuffix))
}

func parseSlotName(name string) (uint32, bool) {
	digits, ok := strings.CutSuffix(name, slotSuffix)
	slot, err := strconv.ParseUint(digits, 10, 32)
	return uint32(slot), ok && err == nil
}

// createFiles creates count empty files with durable names.
func (l *Log) createFiles(count int) (files []freeFile, err error) {
	for len(files) < count && err == nil {
		l.mutex.Lock()
		l.table.lastSlot++
		slot := l.table.lastSlot
		l.mutex.Unlock()
		var file vfs.File
		if file, err = l.config.FS.Open(l.getSlotPath(slot), vfs.Create); err == nil {
			files, err = append(files, freeFile{slot: slot}), file.Close()
		}
	}
	if err == nil {
		err = l.config.FS.SyncDirectory(l.config.Directory)
	}
	if err == nil {
		return files, nil
	}
	for _, file := range files {
		err = errors.Join(err, l.config.FS.Remove(l.getSlotPath(file.slot)))
	}
	return nil, err
}

// takeFile returns a file for a new segment. A cold segment is off the commit path
// and often stays short, so it gets a recycled one only from a large pool.
func (l *Log) takeFile(isCold bool) (freeFile, error) {
	l.mutex.Lock()
	if last := len(l.table.pool) - 1; last >= 0 && (!isCold || l.table.countRecycledFiles() > l.table.getIdlePoolSize()) {
		defer l.mutex.Unlock()
		file := l.table.pool[last]
		l.table.pool = l.table.pool[:last]
		return file, nil
	}
	l.mutex.Unlock()
	files, err := l.createFiles(1)
	if err != nil {
		return freeFile{}, err
	}
	return files[0], nil
}

func (l *Log) beginSegment(writer *segmentWriter, description Segment) error {
	free, err := l.takeFile(description.IsCold)
	if err != nil {
		return err
	}
	file, err := l.config.FS.Open(l.getSlotPath(free.slot), vfs.Direct)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			l.table.addToPool(free)
		}
		return err
	}
	description.Slot, description.FileBytes = free.slot, free.fileBytes
	writer.file, writer.segment = file, &segment{Segment: description, isOpen: true}
	l.table.segments[description.Number] = writer.segment
	return nil
}

func (l *Log) sealSegment(writer *segmentWriter) {
	if writer.segment == nil {
		return
	}
	writer.file.Close() // what matters in it is synced
	l.mutex.Lock()
	defer l.mutex.Unlock()
	writer.segment.isOpen = false
	writer.segment, writer.file = nil, nil
}

// ListSegments returns the segments that have a file, by number.
func (l *Log) ListSegments() []Segment {
	l.mutex.Lock()
	segments := make([]Segment, 0, len(l.table.segments))
	for _, segment := range l.table.segments {
		segments = append(segments, segment.Segment)
	}
	l.mutex.Unlock()
	slices.SortFunc(segments, func(a, b Segment) int { return cmp.Compare(a.Number, b.Number) })
	return segments
}

// FreeSegment moves the file of a listed segment to the pool. No durable
// checkpoint may need the segment, and the writer must have left it.
func (l *Log) FreeSegment(number uint32) {
	l.SealColdSegment(number)
	l.mutex.Lock()
	freed := l.table.segments[number]
	delete(l.table.segments, number)
	l.releaseFile(freeFile{freed.Slot, freed.FileBytes}, freed.isCorrupted || freed.readerCount > 0)
	l.mutex.Unlock()
	l.files.evict(number)
}

// RefillPool creates a few empty files if the pool has too few files.
func (l *Log) RefillPool() (didWork bool, err error) {
	l.mutex.Lock()
	needsFiles := len(l.table.pool) < minPoolFiles
	l.mutex.Unlock()
	if !needsFiles {
		return false, nil
	}
	files, err := l.createFiles(newFileCount)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, file := range files {
		l.table.addToPool(file)
	}
	return err == nil, err
}

// ShrinkPool removes one free file, unless all are needed to write expectedBytes
// or belong to the pool of an idle log.
func (l *Log) ShrinkPool(expectedBytes int64) (didWork bool, err error) {
	l.mutex.Lock()
	keptCount := max(l.table.getIdlePoolSize(), int(expectedBytes/int64(l.config.SegmentBytes)))
	l.mutex.Unlock()
	return l.removeExcessFile(keptCount)
}

// EmptyPool removes every free file that occupies space.
func (l *Log) EmptyPool() (err error) {
	for didWork := true; didWork && err == nil; {
		didWork, err = l.removeExcessFile(0)
	}
	return err
}

func (l *Log) removeExcessFile(keptCount int) (didWork bool, err error) {
	l.mutex.Lock()
	excess, hasExcess := l.table.takeExcessFile(keptCount)
	l.mutex.Unlock()
	if !hasExcess {
		return false, nil
	}
	if err = vfs.RemoveIfPresent(l.config.FS, l.getSlotPath(excess.slot)); err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.table.unusable = append(l.table.unusable, excess)
	}
	return true, err
}

func (t *segmentTable) getIdlePoolSize() int { return 1 + len(t.segments)/poolDivisor }

// countRecycledFiles counts the files at the end of the pool that are not empty.
func (t *segmentTable) countRecycledFiles() int {
	if index := slices.IndexFunc(t.pool, func(file freeFile) bool { return file.fileBytes > 0 }); index >= 0 {
		return len(t.pool) - index
	}
	return 0
}

// takeExcessFile returns an unusable file, or the smallest recycled file if the
// pool has more than keptCount.
func (t *segmentTable) takeExcessFile(keptCount int) (file freeFile, ok bool) {
	if len(t.unusable) > 0 {
		file, t.unusable = t.unusable[0], t.unusable[1:]
		return file, true
	}
	recycledCount := t.countRecycledFiles()
	if recycledCount <= keptCount {
		return freeFile{}, false
	}
	index := len(t.pool) - recycledCount
	file = t.pool[index]
	t.pool = slices.Delete(t.pool, index, index+1)
	return file, true
}

// GetWrittenBytes returns Usage.WrittenBytes in constant time.
func (l *Log) GetWrittenBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.writtenBytes
}

// GetAppendedBytes returns Usage.WrittenBytes plus the unsynced bytes, in constant time. A batch that awaits its sync counts twice.
func (l *Log) GetAppendedBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.writtenBytes + l.unsyncedBytes
}

// Usage describes the log's files.
type Usage struct {
	SegmentCount int
	SegmentBytes int64
	FreeBytes    int64
	// WrittenBytes counts the writes since Open.
	WrittenBytes int64
}

// GetUsage returns the current sizes.
func (l *Log) GetUsage() Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := Usage{SegmentCount: len(l.table.segments), WrittenBytes: l.table.writtenBytes}
	for _, segment := range l.table.segments {
		usage.SegmentBytes += segment.FileBytes
	}
	for _, file := range slices.Concat(l.table.pool, l.table.unusable) {
		usage.FreeBytes += file.fileBytes
	}
	return usage
}

// CountBytesAfter returns the size of the log segments after segment number. Each
// counts as at least an eighth of a full one, as every restart adds a segment.
func (l *Log) CountBytesAfter(number uint32) (total int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for next := number + 1; next <= l.table.lastNumber; next++ {
		if segment := l.table.segments[next]; segment != nil && !segment.IsCold {
			total += max(segment.FileBytes, int64(l.config.SegmentBytes/8))
		}
	}
	return total
}
