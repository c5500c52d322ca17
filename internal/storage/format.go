package storage

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
)

// The version of the format file is the highest cluster version whose records the
// directory may hold. A release refuses a higher one than its own and changes nothing.
const (
	// baseFormatVersion is that of a new directory, and of every other small file.
	baseFormatVersion  = uint32(version.Cluster1)
	guardFormatVersion = uint32(version.Cluster2)
	maxFormatVersion   = uint32(version.MaxCluster)
)

// formatFile raises the version of the format file before a record needs it.
type formatFile struct {
	directory directory
	// salt is the log's, and the payload of the file.
	salt            uint32
	requiredVersion atomic.Uint32

	// mutex guards the file and the fields below. Only the log's writer changes storedVersion, so it reads that without the mutex.
	mutex         sync.Mutex
	storedVersion uint32
	// isGuarded means that storedVersion is baseFormatVersion, but the file has guardFormatVersion and a byte after the salt.
	isGuarded bool
}

func newFormatFile(d directory, payload []byte, fileVersion uint32) *formatFile {
	reader := wire.NewReader(payload)
	f := &formatFile{directory: d, salt: reader.Uint32(), storedVersion: max(fileVersion, baseFormatVersion)}
	if fileVersion == guardFormatVersion && reader.Remaining() > 0 {
		f.storedVersion, f.isGuarded = baseFormatVersion, true
	}
	return f
}

func (f *formatFile) hasGuard() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isGuarded
}

// setGuard does nothing once the version has risen. See lost_value_guard.go.
func (f *formatFile) setGuard(isGuarded bool) (hasChanged bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.storedVersion > baseFormatVersion || f.isGuarded == isGuarded {
		return false, nil
	}
	err = f.writeFile(baseFormatVersion, isGuarded)
	return err == nil, err
}

func (f *formatFile) writeFile(storedVersion uint32, isGuarded bool) error {
	fileVersion, payload := storedVersion, binary.LittleEndian.AppendUint32(nil, f.salt)
	if isGuarded {
		fileVersion, payload = guardFormatVersion, append(payload, 1)
	}
	if err := vfs.ReplaceFile(f.directory.fileSystem, f.directory.getPath(formatName), encodeSmallFile(fileVersion, payload)); err != nil {
		return fmt.Errorf("change the directory's format to version %d: %w", fileVersion, err)
	}
	f.isGuarded = isGuarded
	return nil
}

// require must precede the append of record, whose first byte is its version.
// Calls must not be concurrent.
func (f *formatFile) require(record []byte) {
	if len(record) > 0 {
		f.requiredVersion.Store(max(f.requiredVersion.Load(), min(uint32(record[0]), maxFormatVersion)))
	}
}

// writeRequiredVersion runs before each write of the log.
func (f *formatFile) writeRequiredVersion() error {
	required := f.requiredVersion.Load()
	if required <= f.storedVersion {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.writeFile(required, false); err != nil {
		return err
	}
	f.storedVersion = required
	return nil
}
