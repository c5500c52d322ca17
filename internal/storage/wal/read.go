package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/vfs"
)

const (
	// maxCachedFiles bounds the descriptors that stay open for reads.
	maxCachedFiles = admission.LogReadDescriptors - maxFileReads
	// maxFileReads bounds the concurrent reads of files, each of which can hold a descriptor.
	maxFileReads = 64
)

// ErrSegmentFreed is returned for an address whose segment was freed: the value
// was trimmed or relocated after the caller looked up its address.
var ErrSegmentFreed = errors.New("segment was freed")

// ReadValue fills destination with the record data at address. It reads unsynced
// records from memory, without waiting for any I/O. It verifies no checksum.
// The error matches ErrSegmentFreed, or ErrCorrupt if the segment is missing, short
// or unreadable. Any other error of the file system satisfies vfs.IsTransient.
func (l *Log) ReadValue(address uint64, destination []byte) error {
	if len(destination) == 0 {
		return nil
	}
	l.mutex.Lock()
	if isBuffered, err := l.copyBuffered(address, destination); isBuffered {
		l.mutex.Unlock()
		return err
	}
	source := l.table.segments[GetSegmentNumber(address)]
	if source == nil {
		l.mutex.Unlock()
		return fmt.Errorf("read address %#x: %w", address, ErrSegmentFreed)
	}
	source.readerCount++
	isOpen := source.isOpen
	l.mutex.Unlock()

	err := l.readSegment(source, isOpen, getOffset(address), destination)

	l.mutex.Lock()
	source.readerCount--
	isFreed := l.table.segments[source.Number] == nil
	l.mutex.Unlock()
	switch {
	case isFreed:
		l.files.evict(source.Number)
		err = ErrSegmentFreed
	case errors.Is(err, io.EOF):
		err = fmt.Errorf("%w: %q is too short", ErrCorrupt, l.getSlotPath(source.Slot))
	case errors.Is(err, fs.ErrNotExist) || vfs.IsDeviceFailure(err):
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return fmt.Errorf("read %d bytes at address %#x: %w", len(destination), address, err)
	}
	return nil
}

// ReadBufferedValue is ReadValue for a record that is in memory. It does no I/O.
func (l *Log) ReadBufferedValue(address uint64, destination []byte) (isBuffered bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.copyBuffered(address, destination)
}

// copyBuffered requires mutex, because the caller of Append may reuse its data once that is synced.
func (l *Log) copyBuffered(address uint64, destination []byte) (isBuffered bool, err error) {
	if data, ok := l.findBuffered(address); ok {
		if len(data) < len(destination) {
			return true, fmt.Errorf("read %d bytes at address %#x: the record ends after %d", len(destination), address, len(data))
		}
		copy(destination, data)
		return true, nil
	}
	if offset := address - l.coldValuesAddress; offset < uint64(len(l.coldValues)) {
		copy(destination, l.coldValues[offset:])
		return true, nil
	}
	return false, nil
}

// readSegment reads a sealed segment through the page cache, for its readahead.
// An open one is read directly: a cached read that races with a direct write can
// leave an outdated page in the cache.
func (l *Log) readSegment(source *segment, isOpen bool, offset int64, destination []byte) error {
	l.fileReads <- struct{}{}
	defer func() { <-l.fileReads }()
	if isOpen {
		file, err := l.config.FS.Open(l.getSlotPath(source.Slot), vfs.Direct)
		if err != nil {
			return err
		}
		defer file.Close()
		return readFull(file, destination, offset)
	}
	cached := l.files.acquire(source.Number)
	if cached == nil {
		file, err := l.config.FS.Open(l.getSlotPath(source.Slot), 0)
		if err != nil {
			return err
		}
		cached = l.files.add(source.Number, file)
	}
	defer l.files.release(cached)
	return readFull(cached.file, destination, offset)
}

func readFull(file vfs.File, destination []byte, offset int64) error {
	if count, err := file.ReadAt(destination, offset); count < len(destination) {
		return err
	}
	return nil
}

// fileCache keeps the most recently opened segment files open.
type fileCache struct {
	mutex sync.Mutex
	files []*cachedFile
}

type cachedFile struct {
	number uint32
	file   vfs.File
	// referenceCount counts the readers, plus one while the file is in the cache.
	referenceCount int
}

func (c *fileCache) acquire(number uint32) *cachedFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range slices.Backward(c.files) {
		if cached.number == number {
			cached.referenceCount++
			return cached
		}
	}
	return nil
}

// add caches file and returns it acquired.
func (c *fileCache) add(number uint32, file vfs.File) *cachedFile {
	added := &cachedFile{number: number, file: file, referenceCount: 2}
	c.mutex.Lock()
	c.files = append(c.files, added)
	oldest, isFull := c.files[0], len(c.files) > maxCachedFiles
	c.mutex.Unlock()
	if isFull {
		c.evict(oldest.number)
	}
	return added
}

func (c *fileCache) release(cached *cachedFile) {
	c.mutex.Lock()
	cached.referenceCount--
	isUnused := cached.referenceCount == 0
	c.mutex.Unlock()
	if isUnused {
		cached.file.Close()
	}
}

func (c *fileCache) evict(number uint32) {
	c.evictMatching(func(cached *cachedFile) bool { return cached.number == number })
}

func (c *fileCache) closeAll() { c.evictMatching(func(*cachedFile) bool { return true }) }

func (c *fileCache) evictMatching(matches func(*cachedFile) bool) {
	var evicted []*cachedFile
	c.mutex.Lock()
	c.files = slices.DeleteFunc(c.files, func(cached *cachedFile) bool {
		if matches(cached) {
			evicted = append(evicted, cached)
			return true
		}
		return false
	})
	c.mutex.Unlock()
	for _, cached := range evicted {
		c.release(cached)
	}
}
