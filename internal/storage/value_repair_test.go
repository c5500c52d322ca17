package storage

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/snapshot"
)

// singlePeer is an mvcc.Peers that calls another store directly.
type singlePeer struct{ store *mvcc.Store }

func (singlePeer) ListPeers() ([]uint64, bool) { return []uint64{1}, true }

func (p singlePeer) FetchValues(_ uint64, request []byte) ([]byte, error) {
	return p.store.ServeValues(request)
}

// findValue returns the location of the first copy of value.
func (f *fixture) findValue(value string) (path string, offset int64) {
	directory := filepath.Join(testStateDirectory, segmentsName)
	names, err := f.memory.List(directory)
	f.requireNoError(err)
	for _, name := range names {
		content, err := vfs.ReadFile(f.memory, filepath.Join(directory, name))
		f.requireNoError(err)
		if bytes.Contains(content, []byte(value)) {
			return filepath.Join(directory, name), int64(bytes.Index(content, []byte(value)))
		}
	}
	f.t.Fatal("no segment has the value")
	return "", 0
}

func TestRepairOfMissingSegmentSurvivesPowerLossAtEveryOperation(t *testing.T) {
	t.Parallel()
	f, peer := newRunningFixture(t), newRunningFixture(t)
	f.writeHistory(60, 20)
	peer.writeHistory(60, 20)
	f.requireNoError(f.storage.Close())
	path, _ := f.findValue(f.model.committed[1].value)
	f.requireNoError(f.memory.Remove(path))
	f.requireNoError(f.memory.SyncDirectory(filepath.Dir(path)))
	corrupted, errPowerLoss := f.memory, errors.New("power loss")
	repair := func() (err error) {
		if err = f.open(); err == nil {
			f.storage.Machine().Store().SetPeers(singlePeer{peer.storage.Machine().Store()})
		}
		for didWork := true; err == nil && (didWork || f.storage.maintenance.checkpoint != nil); {
			if didWork, err = f.storage.Maintain(); err == nil {
				err = f.storage.flushLog()
			}
		}
		return err
	}
	for operationLimit, isInterrupted := 0, true; isInterrupted; operationLimit++ {
		f.replaceDisk(corrupted.Clone())
		operationCount := 0
		f.memory.SetHook(func(vfs.Operation, string) error {
			operationCount++
			if operationCount > operationLimit {
				return errPowerLoss
			}
			return nil
		})
		isInterrupted = repair() != nil
		if isInterrupted {
			f.memory.SetHook(nil)
			f.memory.LosePower(f.random)
			f.requireNoError(repair())
		} else if corruptedCount, repairedCount := f.storage.CountCorruptedValues(); corruptedCount != 0 || repairedCount == 0 {
			t.Fatalf("%d values are damaged and %d repaired", corruptedCount, repairedCount)
		}
		f.memory.SetHook(nil)
		f.memory.LosePower(f.random)
		f.mustOpen()
		if f.storage.log.HasCorruptedSegments() || f.restored.Applied.Index != uint64(len(f.model.committed)) {
			t.Fatalf("after %d operations, the segment is still needed or entries are lost", operationLimit)
		}
	}
}

// commitEntry appends, applies and syncs an entry that the model does not follow.
func (f *fixture) commitEntry(entryType raft.EntryType, data []byte) {
	entry := &raft.Entry{Index: f.storage.Machine().Applied().Index + 1, Term: 1, Type: entryType, Data: data}
	f.storage.Append(&raft.HardState{Term: 1}, []*raft.Entry{entry}, 0)
	_, err := f.storage.Machine().Apply(entry, 0)
	f.requireNoError(err)
	f.storage.Append(&raft.HardState{Term: 1}, nil, 0)
	f.requireNoError(f.storage.flushLog())
}

func (f *fixture) commitPutIf(key, value string, compares ...*pb.Compare) {
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
	header := state.BatchHeader{Member: 1, Incarnation: 1, Sequence: f.storage.Machine().Applied().Index + 1}
	f.commitEntry(raft.EntryCommand, state.AppendBatch(nil, header, []state.Command{state.NewTxnCommand(&pb.TxnRequest{Compare: compares, Success: []*pb.RequestOp{put}})}))
}

func TestReplayOfCompareOfCorruptedValueKeepsTheDirectory(t *testing.T) {
	const value = "compared value"
	for _, isImported := range []bool{false, true} {
		c := &catchUp{fixture: newFixture(t, 1), source: newFixture(t, 1)}
		for _, f := range []*fixture{c.fixture, c.source} {
			f.mustOpen()
			f.storage.Machine().SetCompareLogger(nil) // as in a log of release 0.3.0
			f.commitEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, &raft.Configuration{Members: []raft.Member{{ID: 1}}, Version: version.Cluster2}))
			f.commitPutIf("a", value)
			f.requireNoError(f.storage.maintenance.writeCheckpointNow())
			f.commitPutIf("b", "dependent", &pb.Compare{Key: []byte("a"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(value)}})
			f.commitPutIf("c", "later")
		}
		expectedAppliedIndex, expectedLastIndex := uint64(2), uint64(4)
		if isImported {
			c.source.commitPutIf("d", "imported")
			for c.resume(); c.receiveChunk(); {
			}
			c.requireNoError(c.storage.flushLog())
			expectedAppliedIndex, expectedLastIndex = 5, 5
		}
		c.requireNoError(c.memory.CorruptByte(c.findValue(value)))
		c.requireNoError(c.open())
		if applied := c.restored.Applied.Index; applied != expectedAppliedIndex || applied+uint64(len(c.restored.Entries)) != expectedLastIndex {
			t.Errorf("isImported=%t: applied index %d and %d entries, expected index %d and the entries through %d",
				isImported, applied, len(c.restored.Entries), expectedAppliedIndex, expectedLastIndex)
		}
		// A marker takes a disk with a lower commit index for an old copy.
		c.requireNoError(c.storage.maintenance.writeCheckpointNow())
		c.requireNoError(c.open())
		if c.storage.recoveredCommitIndex != expectedLastIndex {
			t.Errorf("isImported=%t: commit index %d after a checkpoint, expected %d", isImported, c.storage.recoveredCommitIndex, expectedLastIndex)
		}
	}
}

func TestQuarantineIsKeptWhileAnImportedValueIsMissing(t *testing.T) {
	t.Run("current value", func(t *testing.T) { checkQuarantineWithMissingValue(t, false) })
	t.Run("earlier value after a restart", func(t *testing.T) { checkQuarantineWithMissingValue(t, true) })
}

func checkQuarantineWithMissingValue(t *testing.T, isSuperseded bool) {
	const value = "value that only the quarantine has"
	c := &catchUp{fixture: newFixture(t, 1), source: newFixture(t, 1)}
	for _, f := range []*fixture{c.fixture, c.source} {
		f.mustOpen()
		f.commitPutIf("a", value)
		if isSuperseded {
			f.commitPutIf("a", "current value")
		}
		f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	}
	c.source.requireNoError(c.source.storage.Close())
	c.source.requireNoError(c.source.memory.CorruptByte(c.source.findValue(value)))
	c.source.requireNoError(c.source.open())
	c.corruptCheckpoint()
	c.requireNoError(c.open())
	expectQuarantines := func(expected int) {
		t.Helper()
		c.requireNoError(errors.Join(c.storage.flushLog(), c.storage.DiscardQuarantinesIfRepaired(repairedStatus)))
		if len(c.storage.ListQuarantines()) != expected {
			t.Fatalf("quarantines = %v, expected %d", c.storage.ListQuarantines(), expected)
		}
	}
	receiver := snapshot.NewReceiver(snapshot.ReceiverConfig{Machine: c.storage.Machine(), ApplyTransfer: c.storage.ApplyTransfer})
	for receiver.BeginImport(0); receiver.GetPhase() != snapshot.PhaseNone; {
		stream := (&snapshot.Source{Machine: c.source.storage.Machine()}).Open(receiver.NextRequest())
		for isLast := false; !isLast; {
			message, _ := stream.Next()
			isLast, _ = receiver.HandleResponse(0, message) // The receiver rejects the value once.
		}
		stream.Close()
	}
	expectQuarantines(1)
	if isSuperseded {
		c.requireNoError(errors.Join(c.storage.maintenance.writeCheckpointNow(), c.open()))
		for store := c.storage.Machine().Store(); store.Stats().IsLoadingValues; {
			_, err := store.LoadValuesStep()
			c.requireNoError(err)
		}
		expectQuarantines(1)
	}

	intact := newFixture(t, 1)
	intact.mustOpen()
	intact.commitPutIf("a", value)
	c.storage.Machine().Store().SetPeers(singlePeer{intact.storage.Machine().Store()})
	for corruptedCount := int64(1); corruptedCount > 0; corruptedCount, _ = c.storage.CountCorruptedValues() {
		expectQuarantines(1)
		_, err := c.storage.Maintain()
		c.requireNoError(err)
	}
	expectQuarantines(0)
}
