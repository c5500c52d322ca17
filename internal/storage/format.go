package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// The version of the format file is the highest cluster version whose records recovery may
// have to decode. A release rejects a higher one than its own and changes nothing.
//
// It rises before the log stores such a record. It falls only if a rise of the cluster version was overwritten
// before its commit, and only after the overwriting entry is durable: recovery decodes no overwritten entry.
const (
	// baseFormatVersion is that of a new directory, and of every other small file.
	baseFormatVersion = uint32(version.Cluster1)
	maxFormatVersion  = uint32(version.MaxCluster)
)

// formatFile keeps the version of the format file at what the log requires.
type formatFile struct {
	directory directory
	// salt is the log's, and the payload of the file.
	salt uint32
	// requiredVersion changes under Storage.mutex. Only the log's writer changes storedVersion.
	requiredVersion, storedVersion atomic.Uint32
	// fileMutex is held to change the file, and for a move of the state, which copies it first.
	fileMutex sync.Mutex

	// Storage.mutex guards the fields below. firstIndexes has the index of the log's first configuration entry of each version, or 0.
	firstIndexes [version.MaxCluster + 1]uint64
	// overwriteAddress is at or after the record that last removed such an entry.
	overwriteAddress uint64
}

// newFormatFile ignores what follows the salt. Releases 0.3.0 and 0.4.0 could write one more byte.
func newFormatFile(d directory, payload []byte, fileVersion uint32) *formatFile {
	f := &formatFile{directory: d, salt: wire.NewReader(payload).Uint32()}
	f.storedVersion.Store(max(fileVersion, baseFormatVersion))
	f.requiredVersion.Store(f.storedVersion.Load())
	return f
}

// require must precede the append of record, whose first byte is its version.
func (f *formatFile) require(record []byte) {
	if len(record) > 0 {
		f.requiredVersion.Store(max(f.requiredVersion.Load(), min(uint32(record[0]), maxFormatVersion)))
	}
}

// observeEntry follows each entry that the log has taken, at its address.
func (f *formatFile) observeEntry(entry *raft.Entry) {
	f.forgetEntries(entry.Index, entry.Address)
	if entry.Type == raft.EntryConfiguration && len(entry.Data) > 0 {
		firstIndex := &f.firstIndexes[min(version.Cluster(entry.Data[0]), version.MaxCluster)]
		*firstIndex = cmp.Or(*firstIndex, entry.Index)
	}
}

// forgetEntries notes that the record at address removes the entries from index on.
func (f *formatFile) forgetEntries(index, address uint64) {
	for clusterVersion, firstIndex := range f.firstIndexes {
		if firstIndex >= index {
			f.firstIndexes[clusterVersion], f.overwriteAddress = 0, address
		}
	}
}

// writeRequiredVersion runs before each write of the log.
func (f *formatFile) writeRequiredVersion() error {
	required := f.requiredVersion.Load()
	if required == f.storedVersion.Load() {
		return nil
	}
	f.fileMutex.Lock()
	defer f.fileMutex.Unlock()
	data := encodeSmallFile(required, binary.LittleEndian.AppendUint32(nil, f.salt))
	if err := vfs.ReplaceFile(f.directory.fileSystem, f.directory.getPath(formatName), data); err != nil {
		// The file may have either version now.
		f.storedVersion.Store(0)
		return fmt.Errorf("change the directory's format to version %d: %w", required, err)
	}
	f.storedVersion.Store(required)
	return nil
}

// lowerFormatIfDue is the step of maintenance and of Close that lets the previous release open the directory again after an overwritten rise.
func (s *Storage) lowerFormatIfDue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f, applied := s.format, s.machine.ClusterVersion()
	if applied < version.MinCluster || f.requiredVersion.Load() <= uint32(applied) || s.machine.IsImporting() {
		return
	}
	if slices.Max(f.firstIndexes[applied+1:]) != 0 || !s.log.IsSynced(f.overwriteAddress) {
		return
	}
	f.requiredVersion.Store(uint32(applied))
	f.require(raft.AppendHardState(nil, s.consensus.hardState))
	if f.requiredVersion.Load() < f.storedVersion.Load() {
		s.config.Logger.Info("a rise of the cluster version was overwritten; lowering the format version", "version", f.requiredVersion.Load())
		// The writer changes the file before its next write.
		s.stageApplied(s.machine.Applied().Index)
		s.appendStaged()
	}
}
