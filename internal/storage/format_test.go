package storage

import (
	"encoding/binary"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// appendConfiguration appends the entry that sets clusterVersion after the applied one.
func (f *fixture) appendConfiguration(clusterVersion version.Cluster) *raft.Entry {
	data := raft.AppendConfiguration(nil, &raft.Configuration{Members: []raft.Member{{ID: 1}}, Version: clusterVersion})
	entry := &raft.Entry{Index: f.storage.Machine().Applied().Index + 1, Term: f.term, Type: raft.EntryConfiguration, Data: data}
	f.writeID++
	f.storage.Append(&raft.HardState{Term: f.term}, []*raft.Entry{entry}, f.writeID)
	return entry
}

// commitConfiguration appends, applies and syncs the entry that sets clusterVersion.
func (f *fixture) commitConfiguration(clusterVersion version.Cluster) {
	f.t.Helper()
	entry := f.appendConfiguration(clusterVersion)
	// In the model, a delete of a missing key stands for an entry that changes nothing.
	f.log = append(f.log, modelEntry{operation{key: "missing"}, f.term})
	f.applyEntry(entry)
	f.appendOperations()
	f.requireNoError(f.storage.flushLog())
}

func (f *fixture) expectFormatVersion(expected version.Cluster) {
	f.t.Helper()
	_, actual, err := f.storage.directory.readVersionedFile(formatName)
	f.requireNoError(err)
	if actual != uint32(expected) {
		f.t.Fatalf("the format file has version %d, expected %d", actual, expected)
	}
}

func TestFormatVersionFallsOnceAnOverwrittenRiseIsDurable(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := newRunningFixture(t)
		f.commitConfiguration(version.Cluster3)
		f.appendConfiguration(version.Cluster4)
		f.requireNoError(f.storage.flushLog())
		if restarts {
			f.mustOpen()
		}
		f.waitUntilQuiet()
		f.expectFormatVersion(version.Cluster4)

		f.term++
		entries := f.appendOperations(f.newPut("key", 10))
		_, err := f.storage.Maintain()
		f.requireNoError(err)
		_, err = f.storage.WriteBatch()
		f.requireNoError(err)
		f.expectFormatVersion(version.Cluster4)

		f.applyEntry(entries[0])
		f.appendOperations()
		f.requireNoError(f.storage.flushLog())
		if restarts {
			f.mustOpen()
		}
		f.maintainUntilIdle()
		f.expectFormatVersion(version.Cluster3)

		f.commitConfiguration(version.Cluster4)
		f.mustOpen()
		f.waitUntilQuiet()
		f.expectFormatVersion(version.Cluster4)
	}
}

// Releases 0.3.0 and 0.4.0 wrote this file into a directory of cluster version 1 that had a lost value.
func TestFormatFileWithGuardOpens(t *testing.T) {
	f := newRunningFixture(t)
	guarded := encodeSmallFile(uint32(version.Cluster2), append(binary.LittleEndian.AppendUint32(nil, f.storage.format.salt), 1))
	f.requireNoError(vfs.ReplaceFile(f.memory, f.storage.directory.getPath(formatName), guarded))
	f.mustOpen()
	if f.restored.Applied.Index != 1 || f.restored.DiskStatus != raft.DiskVerified {
		t.Fatalf("applied index %d and disk status %v, expected 1 and a verified disk", f.restored.Applied.Index, f.restored.DiskStatus)
	}
}
