package storage

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"steadykv/internal/version"
	"steadykv/internal/vfs"
)

// The version of the format file is the highest cluster version whose records the
// directory may hold. A release refuses a higher one than its own and changes nothing.
const (
	// baseFormatVersion is that of a new directory, and of every other small file.
	baseFormatVersion = uint32(version.Cluster1)
	maxFormatVersion  = uint32(version.MaxCluster)
)

// formatFile raises the version of the format file before a record needs it.
type formatFile struct {
	directory directory
	// salt is the log's, and the payload of the file.
	salt uint32
	// storedVersion belongs to the log's writer.
	storedVersion   uint32
	requiredVersion atomic.Uint32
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
	data := encodeSmallFile(required, binary.LittleEndian.AppendUint32(nil, f.salt))
	if err := vfs.ReplaceFile(f.directory.fileSystem, f.directory.getPath(formatName), data); err != nil {
		return fmt.Errorf("raise the directory's format to version %d: %w", required, err)
	}
	f.storedVersion = required
	return nil
}
