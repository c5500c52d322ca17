package backup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/require"
)

// Bug 1504. The directory's first segments were reused, but the others have the latest writes.
func TestExportSalvagesTheLogOfADirectoryWithoutItsCheckpoint(t *testing.T) {
	t.Parallel()
	f := newExportFixture(t)
	f.writeUntilCheckpoint(6, true)
	f.storage = require.Value(storage.Open(storage.Config{Directory: f.directory}))
	newPut := func(key, value string) state.Command {
		return state.NewPutCommand(&pb.PutRequest{Key: []byte(key), Value: []byte(value)})
	}
	f.commit(newPut("kept", "old"), newPut("deleted", "old"), newPut("compared", "old"), newPut("leased", "old"))
	repeated := f.appendEntry(newPut("kept", "older"))
	require.Value(f.storage.Machine().Apply(repeated, 0))
	f.keysByIndex = append(f.keysByIndex, nil)
	f.commit(newPut("kept", "new"), state.NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: []byte("deleted")}),
		state.NewPutCommand(&pb.PutRequest{Key: []byte("leased"), Lease: 1}), state.NewTxnCommand(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("key/00")}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("compared")}}}},
		}))
	// A duplicate batch, and an entry that a later leader overwrites.
	f.storage.Append(nil, []*raft.Entry{{Index: uint64(len(f.keysByIndex)), Term: 1, Type: raft.EntryCommand, Data: repeated.Data}}, 0)
	f.keysByIndex = append(f.keysByIndex, nil)
	f.appendEntry(newPut("overwritten", "new"))
	f.appendEntry(newPut("last", "new"))
	require.NoError(t, errors.Join(f.storage.Close(), os.Remove(filepath.Join(f.directory, "member", "checkpoint"))))

	options := ExportOptions{ReadOnlyOptions: storage.ReadOnlyOptions{Directory: f.directory}, Path: filepath.Join(t.TempDir(), "export")}
	if _, err := Export(t.Context(), options); !errors.Is(err, ErrIncomplete) {
		t.Fatalf("the export returned %v, expected %v", err, ErrIncomplete)
	}
	machine, report := f.exportMachine()
	values := map[string]string{}
	for _, kv := range listKeys(t, machine) {
		values[string(kv.Key)] = string(kv.Value)
	}
	if expected := map[string]string{"kept": "new", "last": "new"}; !maps.Equal(values, expected) || report.Position.Index != 0 || !containsText(report.Losses, "the checkpoint is lost") {
		t.Errorf("the export has %v with the report %+v, expected %v at index 0", values, report, expected)
	}
}

// Bug 2322. The first segment has survived, because its values never change.
func TestExportAddsTheEndOfTheLogToAReplayOfItsFirstSegments(t *testing.T) {
	t.Parallel()
	f, expected := newExportFixture(t), map[string]string{}
	putValue := func(key string) {
		value := make([]byte, 2000)
		_, _ = rand.Read(value)
		expected[key] = string(value)
		f.commit(state.NewPutCommand(&pb.PutRequest{Key: []byte(key), Value: value}))
		f.syncAndMaintain()
	}
	putValue("changed")
	for index := range 15 {
		putValue(fmt.Sprint("static", index))
	}
	for f.storage.Stats().CheckpointCount < 8 {
		putValue("filler")
		f.commit(state.NewCompactCommand(f.storage.Machine().Store().Revision()))
	}
	putValue("changed")
	putValue("recent")
	require.NoError(t, errors.Join(f.storage.Close(), os.Remove(filepath.Join(f.directory, "member", "checkpoint"))))

	machine, report := f.exportMachine()
	values := map[string]string{}
	for _, kv := range listKeys(t, machine) {
		values[string(kv.Key)] = string(kv.Value)
	}
	for _, key := range []string{"static0", "changed", "filler", "recent"} {
		if values[key] != expected[key] {
			t.Errorf("the export lacks the last value of %q", key)
		}
	}
	if !containsText(report.Losses, "one consistent revision") {
		t.Errorf("the losses are %q, expected one consistent revision", report.Losses)
	}
}
