package storage

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/storage/wal"
)

const (
	bootIDPath    = "/proc/sys/kernel/random/boot_id"
	markerVersion = "marker 1 "
)

// markerLayout is the content of a marker file, in native byte order. Store
// fills the inactive slot and then switches to it.
type markerLayout struct {
	bootHash   atomic.Uint64 // of markerVersion and the boot ID
	activeSlot atomic.Uint64
	ends       [2]wal.End
	// Release 0.2.0 overwrites the first byte after ends, and does not update values.
	_      uint64
	values [2]MarkerValue
}

// fileMarker does not map its file: a page fault in a frozen file system would stop every goroutine at the next garbage collection.
type fileMarker struct {
	file   *os.File
	layout *markerLayout
}

func (l *markerLayout) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(l)), unsafe.Sizeof(*l))
}

// OpenFileMarker opens the marker of a member in directory, which should be on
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
	file, err := openPrivateFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	marker := &fileMarker{file, &markerLayout{}}
	_, err = file.ReadAt(marker.layout.getBytes(), 0)
	if err == nil || errors.Is(err, io.EOF) {
		if bootHash := xxhash.Sum64String(markerVersion + bootID); marker.layout.bootHash.Load() != bootHash {
			clear(marker.layout.getBytes())
			marker.layout.bootHash.Store(bootHash)
		}
		// This allocates the page, so that a full file system gives an error here and not in Store.
		_, err = file.WriteAt(marker.layout.getBytes(), 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return marker, nil
}

// openPrivateFile opens the file at path with flags, unless another user could
// change or replace it. Any user can create a directory in /dev/shm, and a false
// marker makes a current disk stale or an old one verified.
func openPrivateFile(path string, flags int) (*os.File, error) {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if err := checkOwnership(directory); err != nil {
		return nil, err
	}
	descriptor, err := unix.Openat(int(directory.Fd()), filepath.Base(path), flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600)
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

func (m *fileMarker) Load() MarkerValue {
	slot := m.layout.activeSlot.Load() % 2
	switch end, value := m.layout.ends[slot], m.layout.values[slot]; end {
	case value.End:
		return value
	case wal.End{}:
		return MarkerValue{}
	default:
		// Release 0.2.0 stored end. Without its term, every disk that does not match is stale.
		return MarkerValue{End: end, Term: math.MaxUint64}
	}
}

func (m *fileMarker) Store(value MarkerValue) {
	slot := (m.layout.activeSlot.Load() + 1) % 2
	m.layout.ends[slot], m.layout.values[slot] = value.End, value
	m.layout.activeSlot.Store(slot)
	// A signal does not interrupt a write within one page. After an error, the old value must not verify an old disk.
	if _, err := m.file.WriteAt(m.layout.getBytes(), 0); err != nil && m.file.Truncate(0) != nil {
		panic(fmt.Sprintf("cannot update or invalidate the restart marker: %v", err))
	}
}

func (m *fileMarker) Close() error { return m.file.Close() }
