package storage

import (
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestOverwrittenVersionRiseKeepsFormatVersion(t *testing.T) {
	knownbug.ExpectFailure(t, 790, "release 0.2.0 refuses the directory")
	checkFormatAfterOverwrittenConfiguration(t, version.MaxCluster)
}

func TestOverwrittenConfigurationKeepsFormatVersion(t *testing.T) {
	checkFormatAfterOverwrittenConfiguration(t, version.Cluster1)
}

// checkFormatAfterOverwrittenConfiguration stores an uncommitted configuration with proposedVersion,
// crashes, and commits an entry of the next term at the same index.
func checkFormatAfterOverwrittenConfiguration(t *testing.T, proposedVersion version.Cluster) {
	f := newRunningFixture(t)
	index := f.storage.Machine().Applied().Index + 1
	data := raft.AppendConfiguration(nil, &raft.Configuration{Members: []raft.Member{{ID: 1}}, Version: proposedVersion})
	f.writeID++
	f.storage.Append(&raft.HardState{Term: f.term}, []*raft.Entry{{Index: index, Term: f.term, Type: raft.EntryConfiguration, Data: data}}, f.writeID)
	f.requireNoError(f.storage.flushLog())

	f.mustOpen()
	f.term++
	f.commitOperations(f.newPut("key", 10))
	f.waitUntilQuiet()
	f.mustOpen()
	if expected := (raft.Position{Index: index, Term: f.term}); f.restored.Applied != expected {
		t.Fatalf("applied position %+v, expected %+v", f.restored.Applied, expected)
	}

	_, formatVersion, err := f.storage.directory.readVersionedFile(formatName)
	f.requireNoError(err)
	if formatVersion != baseFormatVersion {
		t.Errorf("release 0.2.0 refuses the directory: formatVersion=%d, expected %d", formatVersion, baseFormatVersion)
	}
}
