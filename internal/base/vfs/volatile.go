package vfs

import (
	"errors"
	"io"
	"sync"
)

// Volatile holds each handle's writes in process memory until Sync, so that
// SIGKILL drops unsynced data as a power loss does. Close drops it too. Other
// handles see only synced data, and name changes take effect at once. To combine
// it with delays, use NewFaulty(Volatile{OS{}}).
type Volatile struct{ FS }

// Open implements FS.
func (v Volatile) Open(path string, flags OpenFlags) (File, error) {
	file, err := v.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return &volatileFile{File: file}, nil
}

type volatileFile struct {
	File
	mutex    sync.RWMutex
	unsynced []extent
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	buffer := NewAlignedBuffer(len(data))
	copy(buffer, data)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unsynced = append(f.unsynced, extent{offset, buffer})
	return len(data), nil
}

func (f *volatileFile) ReadAt(destination []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	count, err := f.File.ReadAt(destination, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return count, err
	}
	clear(destination[count:])
	for _, write := range f.unsynced {
		start := write.offset - offset
		end := min(start+int64(len(write.data)), int64(len(destination)))
		if max(start, 0) < end {
			copy(destination[max(start, 0):end], write.data[max(-start, 0):])
		}
		count = max(count, int(end))
	}
	if count < len(destination) {
		return count, io.EOF
	}
	return count, nil
}

func (f *volatileFile) Size() (int64, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	size, err := f.File.Size()
	for _, write := range f.unsynced {
		size = max(size, write.offset+int64(len(write.data)))
	}
	return size, err
}

func (f *volatileFile) Sync() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, write := range f.unsynced {
		if _, err := f.File.WriteAt(write.data, write.offset); err != nil {
			return markSyncFailure(err)
		}
	}
	f.unsynced = nil
	return f.File.Sync()
}
