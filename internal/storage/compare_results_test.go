package storage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const comparedValue = "compared value"

// newCompareFixture returns a member whose key "a" precedes the replay.
func newCompareFixture(t *testing.T, clusterVersion version.Cluster) *fixture {
	f := newFixture(t, 1)
	f.mustOpen()
	f.commitEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, &raft.Configuration{Members: []raft.Member{{ID: 1}}, Version: clusterVersion}))
	f.commitPutIf("a", comparedValue)
	f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	return f
}

// newCollidingCompare has an operand that is greater than comparedValue and has its CRC32C.
func newCollidingCompare(result pb.Compare_CompareResult) *pb.Compare {
	operand := []byte(comparedValue)
	binary.LittleEndian.PutUint64(operand, binary.LittleEndian.Uint64(operand)^(crc32.Castagnoli<<1|1))
	return &pb.Compare{Key: []byte("a"), Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: operand}}
}

func (f *fixture) restartWithCorruptedValue() {
	f.requireNoError(f.memory.CorruptByte(f.findValue(comparedValue)))
	f.requireNoError(f.open())
}

func TestReplayRepeatsComparesOfCorruptedValue(t *testing.T) {
	for clusterVersion := version.Cluster1; clusterVersion <= version.MaxCluster; clusterVersion++ {
		f := newCompareFixture(t, clusterVersion)
		for _, result := range []pb.Compare_CompareResult{pb.Compare_EQUAL, pb.Compare_NOT_EQUAL, pb.Compare_LESS, pb.Compare_GREATER} {
			f.commitPutIf(result.String(), "value", newCollidingCompare(result))
		}
		f.commitPutIf("unevaluated", "value", &pb.Compare{Key: []byte("a")}, newCollidingCompare(pb.Compare_LESS))
		expectedIndex, expectedHash := f.storage.Machine().Applied().Index, f.storage.Machine().Store().Hash()
		f.restartWithCorruptedValue()
		if index, hash := f.restored.Applied.Index, f.storage.Machine().Store().Hash(); index != expectedIndex || hash != expectedHash {
			t.Errorf("cluster version %d: index %d and hash %x, expected %d and %x", clusterVersion, index, hash, expectedIndex, expectedHash)
		}
	}
}

func TestHintsDecideComparesOfLostValueWithoutLoggedResult(t *testing.T) {
	f := newCompareFixture(t, version.MaxCluster)
	machine := f.storage.Machine()
	machine.SetCompareLogger(nil)
	var commands []state.Command
	for result := range pb.Compare_CompareResult(len(pb.Compare_CompareResult_name)) {
		equal := &pb.Compare{Key: []byte("a"), RangeEnd: []byte("b"), Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: []byte(comparedValue)}}
		for _, compare := range []*pb.Compare{equal, newCollidingCompare(result)} {
			put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte{'b', byte(len(commands))}}}}
			commands = append(commands, machine.AddCompareHints(state.NewTxnCommand(&pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: []*pb.RequestOp{put}})))
		}
	}
	f.commitEntry(raft.EntryCommand, state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 2, Sequence: 1}, commands))
	expectedHash := machine.Store().Hash()
	f.restartWithCorruptedValue()
	opened, err := OpenReadOnly(ReadOnlyOptions{Directory: f.copyToDisk(f.config.Directory)})
	f.requireNoError(err)
	defer opened.Close()
	if hash := opened.Machine.Store().Hash(); hash != expectedHash || len(opened.Losses) != 0 {
		t.Errorf("hash %x and losses %q, expected hash %x and none", hash, opened.Losses, expectedHash)
	}
}

func TestCompareOfLostValueWithoutLoggedResult(t *testing.T) {
	f := newCompareFixture(t, version.MaxCluster)
	f.storage.Machine().SetCompareLogger(nil) // Every member crashes before it writes the result.
	f.commitPutIf("b", "value", newCollidingCompare(pb.Compare_EQUAL))
	expectedRevision := f.storage.Machine().Store().Revision()
	f.restartWithCorruptedValue()
	machine := f.storage.Machine()
	machine.Store().SetPeers(mvcc.NoPeers{})
	_, err := machine.Apply(f.restored.Entries[0], 0)
	if revision := machine.Store().Revision(); !errors.Is(err, state.ErrValueNeeded) || revision != expectedRevision {
		t.Fatalf("Apply returned %v at revision %d, expected ErrValueNeeded at revision %d", err, revision, expectedRevision)
	}
}

func TestExportReportsAssumedCompareAndKeepsLaterWrites(t *testing.T) {
	f := newCompareFixture(t, version.MaxCluster)
	f.storage.Machine().SetCompareLogger(nil)
	f.commitPutIf("b", "value", &pb.Compare{Key: []byte("a"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(comparedValue)}})
	f.commitPutIf("c", "later")
	expectedHash := f.storage.Machine().Store().Hash()
	f.restartWithCorruptedValue()
	exportedDirectory := t.TempDir()
	segmentNames, err := f.memory.List(filepath.Join(testStateDirectory, segmentsName))
	f.requireNoError(err)
	f.requireNoError(os.Mkdir(filepath.Join(exportedDirectory, segmentsName), 0o700))
	paths := []string{formatName, checkpointName}
	for _, name := range segmentNames {
		paths = append(paths, filepath.Join(segmentsName, name))
	}
	for _, path := range paths {
		content, err := vfs.ReadFile(f.memory, filepath.Join(testStateDirectory, path))
		f.requireNoError(err)
		f.requireNoError(os.WriteFile(filepath.Join(exportedDirectory, path), content, 0o600))
	}
	opened, err := OpenReadOnly(ReadOnlyOptions{Directory: exportedDirectory})
	f.requireNoError(err)
	defer opened.Close()
	if hash := opened.Machine.Store().Hash(); hash != expectedHash || len(opened.Losses) != 1 || !strings.Contains(opened.Losses[0], "the result of log entry 3") {
		t.Fatalf("hash %x and losses %q, expected hash %x and the result of log entry 3", hash, opened.Losses, expectedHash)
	}
}
