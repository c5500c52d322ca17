package snapshot

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

// runImport returns the first error of an import and its backfill from log in chunks of chunkBytes.
func (m *testMember) runImport(log *testLog, chunkBytes int) (err error) {
	for m.receiver.BeginImport(log.getLastIndex()); err == nil && m.receiver.GetPhase() != PhaseNone; {
		err = m.runSourceStream(&Source{Machine: log.machine, ChunkBytes: chunkBytes})
	}
	return err
}

func TestSourceRejectsAfterPartlyAppliedEntry(t *testing.T) {
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 5, 10)
	index := log.getLastIndex() + 1
	header := state.BatchHeader{Member: 1, Incarnation: 1, Sequence: index, Floor: index}
	put := state.NewPutCommand(&pb.PutRequest{Key: makeKey(5)})
	// The second command fails only on the source.
	corrupted := &raft.Entry{Index: index, Term: 1, Type: raft.EntryCommand, Data: state.AppendBatch(nil, header, []state.Command{put, {0x7f}})}
	if _, err := log.machine.Apply(corrupted, 0); err == nil {
		t.Fatal("Apply succeeded, expected an error for command kind 0x7f")
	}
	err := member.runImport(log, 0)
	if errors.Is(err, ErrRejected) {
		return
	}
	require.NoError(t, err)
	log.entries = append(log.entries, state.AppendBatch(nil, header, []state.Command{put, put}))
	member.follow(log, index)
	t.Fatalf("the importer has revision %d instead of 8 after the intact entry, expected %v", member.getMachine().Store().Revision(), ErrRejected)
}
