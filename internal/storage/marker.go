package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"steadykv/internal/raft"
	"steadykv/internal/wal"
)

// MarkerValue is how far a run of a member has synced its log. The zero value
// means that nothing is known.
type MarkerValue struct {
	RunID   uint64
	Address uint64
}

// Marker keeps a MarkerValue outside the data directory, across process restarts
// but not across a reboot. A directory that is behind it was rolled back.
type Marker interface {
	Load() MarkerValue
	// Store is atomic if the process is killed, and does no I/O.
	Store(value MarkerValue)
	Close() error
}

// getDiskStatus compares the end of the recovered log with the marker.
func getDiskStatus(marker MarkerValue, end wal.End, recovered consensusState) raft.DiskStatus {
	switch {
	case end.Address == 0:
		return raft.DiskStale
	case marker == MarkerValue{}:
		return max(raft.DiskUnverified, recovered.pendingStatus)
	case marker.RunID == end.RunID && marker.Address <= end.Address,
		// The last run ended before it updated the marker, so its own verdict holds.
		marker == recovered.startMarker:
		return recovered.pendingStatus
	}
	return raft.DiskStale
}

// openMarker returns nil if there is no usable marker.
func (s *Storage) openMarker(identity []byte) Marker {
	if s.config.OpenMarker == nil || identity == nil {
		return nil
	}
	marker, err := s.config.OpenMarker(identity)
	if err != nil {
		s.config.Logger.Warn("cannot open the restart marker; this disk will be unverified after every restart", "error", err)
		return nil
	}
	return marker
}

// markerHolder lets WriteIdentity replace the marker while the writer stores to it.
type markerHolder struct {
	mutex  sync.Mutex
	marker Marker
	stored MarkerValue
}

func (h *markerHolder) load() MarkerValue {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.marker == nil {
		return MarkerValue{}
	}
	return h.marker.Load()
}

func (h *markerHolder) store(value MarkerValue) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.stored = value; h.marker != nil {
		h.marker.Store(value)
	}
}

func (h *markerHolder) replace(marker Marker) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.marker != nil {
		h.marker.Close()
	}
	if h.marker = marker; marker != nil && h.stored != (MarkerValue{}) {
		marker.Store(h.stored)
	}
}

const (
	bootIDPath    = "/proc/sys/kernel/random/boot_id"
	markerVersion = "marker 1 "
)

// markerLayout is the content of a marker file, in native byte order. Store
// fills the inactive slot and then switches to it.
type markerLayout struct {
	bootHash   atomic.Uint64 // of markerVersion and the boot ID
	activeSlot atomic.Uint64
	slots      [2]MarkerValue
}

type fileMarker struct {
	mapping []byte
	layout  *markerLayout
}

// OpenFileMarker maps the marker of a member in directory, which should be on
// tmpfs. A value from an earlier boot is discarded.
func OpenFileMarker(directory string, clusterID, memberID uint64) (Marker, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	return mapMarker(filepath.Join(directory, fmt.Sprintf("%016x-%016x", clusterID, memberID)), string(bootID))
}

func mapMarker(path, bootID string) (Marker, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := openPrivateFile(path)
	if err != nil {
		return nil, err
	}
	const size = int(unsafe.Sizeof(markerLayout{}))
	// Writing a byte after the layout allocates the page, so that a full file
	// system gives an error here and not SIGBUS later.
	var mapping []byte
	if _, err = file.WriteAt([]byte{0}, int64(size)); err == nil {
		mapping, err = unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("map %q: %w", path, err)
	}
	marker := &fileMarker{mapping, (*markerLayout)(unsafe.Pointer(unsafe.SliceData(mapping)))}
	if bootHash := xxhash.Sum64String(markerVersion + bootID); marker.layout.bootHash.Load() != bootHash {
		marker.Store(MarkerValue{})
		marker.layout.bootHash.Store(bootHash)
	}
	return marker, nil
}

// openPrivateFile opens or creates the file at path, unless another user could
// change or replace it. Any user can create a directory in /dev/shm, and a false
// marker makes a current disk stale or an old one verified.
func openPrivateFile(path string) (*os.File, error) {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if err := checkOwnership(directory); err != nil {
		return nil, err
	}
	descriptor, err := unix.Openat(int(directory.Fd()), filepath.Base(path), unix.O_RDWR|unix.O_CREAT|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), path)
	if err := checkOwnership(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkOwnership accepts a file or directory of root or of this process's user.
// Its group may write, as in a Kubernetes volume, and others only to a sticky directory.
func checkOwnership(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != 0 && owner != os.Geteuid() {
		return fmt.Errorf("%q belongs to user %d, expected root or user %d", file.Name(), owner, os.Geteuid())
	}
	if mode := info.Mode(); mode&0o002 != 0 && (!mode.IsDir() || mode&os.ModeSticky == 0) {
		return fmt.Errorf("%q has mode %v, which lets every user change it", file.Name(), mode)
	}
	return nil
}

func (m *fileMarker) Load() MarkerValue { return m.layout.slots[m.layout.activeSlot.Load()%2] }

func (m *fileMarker) Store(value MarkerValue) {
	slot := (m.layout.activeSlot.Load() + 1) % 2
	m.layout.slots[slot] = value
	m.layout.activeSlot.Store(slot)
}

func (m *fileMarker) Close() error { return unix.Munmap(m.mapping) }
