package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/require"
)

// restoreDirectory returns a restored data directory and the paths of its segments.
func restoreDirectory(t *testing.T) (directory string, paths []string) {
	directory = t.TempDir()
	_, err := Restore(t.Context(), RestoreOptions{Source: writeSource(t, encodeBackup(t, newSourceMachine(t, 20))), Directory: directory})
	require.NoError(t, err)
	paths, err = filepath.Glob(filepath.Join(directory, "member", "segments", "*"))
	require.NoError(t, err)
	return directory, paths
}

func TestExportReportsDeletedLastSegment(t *testing.T) {
	directory, _ := restoreDirectory(t)
	opened, err := storage.Open(storage.Config{Directory: directory})
	require.NoError(t, err)
	value, applied := []byte("the last write"), opened.Machine().Applied()
	data := state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 1, Sequence: 1}, []state.Command{state.NewPutCommand(&pb.PutRequest{Key: value})})
	opened.Append(nil, []*raft.Entry{{Index: applied.Index + 1, Term: applied.Term, Type: raft.EntryCommand, Data: data}}, 1)
	require.NoError(t, opened.Close())
	paths, _ := filepath.Glob(filepath.Join(directory, "member", "segments", "*"))
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, value) {
			require.NoError(t, os.Remove(path))
		}
	}
	for startCount := range 3 {
		report, err := Export(t.Context(), ExportOptions{ReadOnlyOptions: storage.ReadOnlyOptions{Directory: directory}, Path: filepath.Join(t.TempDir(), "export")})
		if err == nil && report.Position.Index == applied.Index {
			t.Fatalf("after %d starts, the export is reported as complete without the last write", startCount)
		}
		opened, err = storage.Open(storage.Config{Directory: directory})
		require.NoError(t, err)
		require.NoError(t, opened.Close())
	}
}
