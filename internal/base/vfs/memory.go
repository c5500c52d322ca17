package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// Operation names a call to a Memory file system.
type Operation string

// The operations that the hook of SetHook sees.
const (
	OperationCreate        Operation = "create"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationTruncate      Operation = "truncate"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationSyncDirectory Operation = "sync directory"
)

// The operations that the hook of SetReadHook sees. OperationOpen is part of every
// call that needs a new descriptor.
const (
	OperationOpen Operation = "open"
	OperationRead Operation = "read"
)

// Memory is a deterministic in-memory file system that tracks what is durable.
// Directories are durable as soon as they are created.
type Memory struct {
	mutex       sync.Mutex
	directories map[string]bool
	files       map[string]*inode
	// durableFiles with nameChanges applied in order equals files.
	durableFiles     map[string]*inode
	nameChanges      []nameChange
	directoryRenames []directoryRename
	locks            map[string]bool
	// generation counts crashes. Handles of an earlier generation are closed.
	generation     int
	capacityBytes  int64
	openFileCount  int
	hook, readHook func(Operation, string) error
}

type inode struct {
	data     []byte
	durable  []byte
	unsynced []extent
	// hasLostWrites is true if data has writes that a failed sync dropped from unsynced.
	hasLostWrites bool
}

// applyUnsynced returns contents with the unsynced writes.
func (i *inode) applyUnsynced(contents []byte) []byte {
	for _, write := range i.unsynced {
		contents = writeBytes(contents, write.data, write.offset)
	}
	return contents
}

// extent is one write to a file.
type extent struct {
	offset int64
	data   []byte
}

// nameChange is a creation (only newPath), a removal (only oldPath) or a rename.
type nameChange struct {
	oldPath, newPath string
	file             *inode
}

func (c nameChange) apply(files map[string]*inode) {
	if files[c.oldPath] == c.file {
		delete(files, c.oldPath)
	}
	if c.newPath != "" {
		files[c.newPath] = c.file
	}
}

// NewMemory returns an empty file system of unlimited capacity.
func NewMemory() *Memory {
	return &Memory{
		directories:  map[string]bool{},
		files:        map[string]*inode{},
		durableFiles: map[string]*inode{},
		locks:        map[string]bool{},
	}
}

// SetHook makes every change call hook first, and fail if hook returns an error. The
// failure has no effect, except that EIO from a file's sync leaves its unsynced writes
// readable but never durable, as on Linux. The hook must not call m. A nil hook removes it.
func (m *Memory) SetHook(hook func(operation Operation, path string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

// SetReadHook is SetHook for OperationOpen and OperationRead.
func (m *Memory) SetReadHook(hook func(operation Operation, path string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readHook = hook
}

// SetCapacity makes a write fail with ErrNoSpace, after storing the sectors
// that fit, when the files would exceed capacityBytes. 0 means unlimited.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// GetSpace implements FS.
func (m *Memory) GetSpace(string) (Space, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.capacityBytes == 0 {
		return Space{UnlimitedBytes, UnlimitedBytes}, nil
	}
	return Space{m.capacityBytes, max(m.capacityBytes-m.sumFileSizes(), 0)}, nil
}

// MemoryStats describes a Memory file system.
type MemoryStats struct {
	UsedBytes     int64 // sum of the file sizes
	OpenFileCount int
}

// Stats returns the current counters.
func (m *Memory) Stats() MemoryStats {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return MemoryStats{UsedBytes: m.sumFileSizes(), OpenFileCount: m.openFileCount}
}

func (m *Memory) sumFileSizes() (total int64) {
	for _, file := range m.files {
		total += int64(len(file.data))
	}
	return total
}

// CrashProcess closes every handle and releases every lock. Unsynced data stays
// readable, and stays unsynced.
func (m *Memory) CrashProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeHandles()
}

func (m *Memory) closeHandles() {
	m.generation++
	m.openFileCount = 0
	clear(m.locks)
}

// LosePower is CrashProcess, after which only synced data and a random subset of
// the unsynced sectors and name changes remain. A nil random keeps none of them.
func (m *Memory) LosePower(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeHandles()
	survives := func() bool { return false }
	if random != nil {
		probability := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
		survives = func() bool { return random.Float64() < probability }
	}
	for _, change := range m.nameChanges {
		if survives() {
			change.apply(m.durableFiles)
		}
	}
	m.nameChanges = nil
	m.loseDirectoryRenames(survives)
	m.files = maps.Clone(m.durableFiles)
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		file := m.files[path]
		for _, write := range file.unsynced {
			for len(write.data) > 0 {
				length := min(len(write.data), int(SectorBytes-write.offset%SectorBytes))
				if survives() {
					file.durable = writeBytes(file.durable, write.data[:length], write.offset)
				}
				write = extent{write.offset + int64(length), write.data[length:]}
			}
		}
		file.data, file.unsynced = slices.Clone(file.durable), nil
	}
}

// Clone returns an independent copy of the current contents, all of them
// durable. Opening a member on an earlier clone simulates a rolled-back disk.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory()
	maps.Copy(clone.directories, m.directories)
	for path, file := range m.files {
		clone.files[path] = &inode{data: slices.Clone(file.data), durable: slices.Clone(file.data)}
	}
	maps.Copy(clone.durableFiles, clone.files)
	return clone
}

// CorruptByte inverts the byte at offset of path, durably.
func (m *Memory) CorruptByte(path string, offset int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	file := m.files[filepath.Clean(path)]
	if file == nil || offset < 0 || offset >= int64(len(file.data)) {
		return fmt.Errorf("corrupt %q: no byte at offset %d", path, offset)
	}
	file.corruptByte(offset)
	return nil
}

// CorruptRandomByte inverts one byte chosen uniformly from all files, and
// returns its location. The path is empty if no file has any contents.
func (m *Memory) CorruptRandomByte(random *rand.Rand) (path string, offset int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	offset = random.Int64N(max(m.sumFileSizes(), 1))
	for _, path := range slices.Sorted(maps.Keys(m.files)) {
		file := m.files[path]
		if offset < int64(len(file.data)) {
			file.corruptByte(offset)
			return path, offset
		}
		offset -= int64(len(file.data))
	}
	return "", 0
}

func (i *inode) corruptByte(offset int64) {
	i.data[offset] ^= 0xff
	if offset < int64(len(i.durable)) {
		i.durable[offset] ^= 0xff
	}
}

func writeBytes(contents, data []byte, offset int64) []byte {
	if missing := int(offset) + len(data) - len(contents); missing > 0 {
		contents = append(contents, make([]byte, missing)...)
	}
	copy(contents[offset:], data)
	return contents
}

func (m *Memory) runHook(operation Operation, path string) error {
	hook := m.hook
	if operation == OperationOpen || operation == OperationRead {
		hook = m.readHook
	}
	if hook != nil {
		if err := hook(operation, path); err != nil {
			return &fs.PathError{Op: string(operation), Path: path, Err: err}
		}
	}
	return nil
}

func (m *Memory) changeName(operation Operation, path string, change nameChange) error {
	if change.file == nil || change.newPath != "" && !m.directories[filepath.Dir(change.newPath)] {
		return &fs.PathError{Op: string(operation), Path: path, Err: syscall.ENOENT}
	}
	if err := m.runHook(operation, path); err != nil {
		return err
	}
	change.apply(m.files)
	m.nameChanges = append(m.nameChanges, change)
	return nil
}

// Open implements FS.
func (m *Memory) Open(path string, flags OpenFlags) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	path = filepath.Clean(path)
	if err := m.runHook(OperationOpen, path); err != nil {
		return nil, err
	}
	if m.files[path] == nil {
		if flags&Create == 0 {
			return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOENT}
		}
		if err := m.changeName(OperationCreate, path, nameChange{newPath: path, file: &inode{}}); err != nil {
			return nil, err
		}
	}
	if file := m.files[path]; flags&DropCache != 0 && file.hasLostWrites {
		file.data, file.hasLostWrites = file.applyUnsynced(slices.Clone(file.durable)), false
	}
	m.openFileCount++
	return &memoryFile{memory: m, path: path, inode: m.files[path], generation: m.generation, isDirect: flags&Direct != 0}, nil
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	path = filepath.Clean(path)
	if !m.directories[path] {
		return m.changeName(OperationRemove, path, nameChange{oldPath: path, file: m.files[path]})
	}
	if len(m.listNames(path)) > 0 {
		return &fs.PathError{Op: "remove", Path: path, Err: syscall.ENOTEMPTY}
	}
	m.syncNames(path)
	delete(m.directories, path)
	return nil
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	if m.directories[oldPath] {
		return m.renameDirectory(oldPath, newPath)
	}
	return m.changeName(OperationRename, oldPath, nameChange{oldPath, newPath, m.files[oldPath]})
}

// MakeDirectory implements FS.
func (m *Memory) MakeDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path = filepath.Clean(path); !m.directories[path]; path = filepath.Dir(path) {
		m.directories[path] = true
	}
	return nil
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.runHook(OperationOpen, path); err != nil {
		return err
	}
	if err := m.runHook(OperationSyncDirectory, path); err != nil {
		return markSyncFailure(err)
	}
	m.syncNames(filepath.Clean(path))
	return nil
}

// syncNames makes the name changes in directory durable, with the earlier
// changes to the same files.
func (m *Memory) syncNames(directory string) {
	m.syncDirectoryRenames(directory)
	lastIndexes := map[*inode]int{}
	for index, change := range m.nameChanges {
		if filepath.Dir(change.oldPath) == directory || filepath.Dir(change.newPath) == directory {
			lastIndexes[change.file] = index
		}
	}
	var remaining []nameChange
	for index, change := range m.nameChanges {
		if lastIndex, ok := lastIndexes[change.file]; ok && index <= lastIndex {
			change.apply(m.durableFiles)
		} else {
			remaining = append(remaining, change)
		}
	}
	m.nameChanges = remaining
}

// List implements FS.
func (m *Memory) List(path string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.runHook(OperationOpen, path); err != nil {
		return nil, err
	}
	path = filepath.Clean(path)
	if !m.directories[path] {
		return nil, &fs.PathError{Op: "list", Path: path, Err: syscall.ENOENT}
	}
	return m.listNames(path), nil
}

func (m *Memory) listNames(directory string) []string {
	var names []string
	for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.directories)) {
		if path != directory && filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	slices.Sort(names)
	return names
}

// Lock implements FS.
func (m *Memory) Lock(path string) (DirectoryLock, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	path = filepath.Clean(path)
	if m.locks[path] {
		return nil, fmt.Errorf("lock %q: %w", path, ErrLocked)
	}
	m.locks[path] = true
	return &memoryLock{m, path, m.generation}, nil
}

type memoryLock struct {
	memory     *Memory
	path       string
	generation int
}

func (l *memoryLock) Check() error { return nil }

func (l *memoryLock) Close() error {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	if l.generation == l.memory.generation {
		delete(l.memory.locks, l.path)
		l.generation = -1
	}
	return nil
}

type memoryFile struct {
	memory     *Memory
	path       string
	inode      *inode
	generation int
	isDirect   bool
}

// runLocked runs action under the file system's mutex, if the handle is open.
func (f *memoryFile) runLocked(action func() error) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if f.generation != f.memory.generation {
		return &fs.PathError{Op: "access", Path: f.path, Err: fs.ErrClosed}
	}
	return action()
}

func (f *memoryFile) Alignment() int { return SectorBytes }

// SetPath does nothing, because Sync checks no path.
func (*memoryFile) SetPath(string) {}

func (f *memoryFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	err = f.runLocked(func() error {
		if err := f.memory.runHook(OperationRead, f.path); err != nil {
			return err
		}
		count = copy(destination, f.inode.data[min(offset, int64(len(f.inode.data))):])
		if count < len(destination) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runLocked(func() (err error) {
		if f.isDirect && (offset%SectorBytes != 0 || len(data)%SectorBytes != 0 || getMemoryAddress(data)%SectorBytes != 0) {
			return &fs.PathError{Op: "unaligned direct write", Path: f.path, Err: syscall.EINVAL}
		}
		if err := f.memory.runHook(OperationWrite, f.path); err != nil {
			return err
		}
		if f.memory.capacityBytes > 0 {
			availableBytes := int64(len(f.inode.data)) + max(f.memory.capacityBytes-f.memory.sumFileSizes(), 0) - offset
			if availableBytes < int64(len(data)) {
				data = data[:max(availableBytes, 0)/SectorBytes*SectorBytes]
				err = &fs.PathError{Op: "write", Path: f.path, Err: ErrNoSpace}
			}
		}
		count = len(data)
		if count > 0 {
			f.inode.data = writeBytes(f.inode.data, data, offset)
			f.inode.unsynced = append(f.inode.unsynced, extent{offset, slices.Clone(data)})
		}
		return err
	})
	return count, err
}

func (f *memoryFile) Sync() error {
	return f.runLocked(func() error {
		if err := f.memory.runHook(OperationSync, f.path); err != nil {
			if errors.Is(err, syscall.EIO) {
				f.inode.unsynced, f.inode.hasLostWrites = nil, true
			}
			return markSyncFailure(err)
		}
		f.inode.durable, f.inode.unsynced = f.inode.applyUnsynced(f.inode.durable), nil
		return nil
	})
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runLocked(func() error {
		if err := f.memory.runHook(OperationTruncate, f.path); err != nil {
			return err
		}
		// After a failed sync, the durable contents may be shorter than size.
		f.inode.data, f.inode.durable = f.inode.data[:size], f.inode.durable[:min(size, int64(len(f.inode.durable)))]
		return nil
	})
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.runLocked(func() error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *memoryFile) Close() error {
	return f.runLocked(func() error {
		f.generation = -1
		f.memory.openFileCount--
		return nil
	})
}
