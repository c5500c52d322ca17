package backup

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

func encodeEtcdBackup(t testing.TB, machine *state.Machine) []byte {
	var buffer bytes.Buffer
	require.NoError(t, WriteEtcd(&buffer, machine, Progress{Pace: t.Context().Err}))
	return buffer.Bytes()
}

// changeDatabase checks the pages of the backup at path before and after change, as etcd would open it.
func changeDatabase(t testing.TB, path string, change func(*bbolt.Tx) error) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-sha256.Size))
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	defer database.Close()
	checkPages := func(transaction *bbolt.Tx) (err error) {
		for problem := range transaction.Check() {
			err = problem
		}
		return err
	}
	require.NoError(t, database.View(checkPages))
	require.NoError(t, database.Update(change))
	require.NoError(t, database.View(checkPages))
}

func TestEtcdFormatIsAValidDatabaseWithTheWholeHistory(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		machine := state.NewMachine(state.Config{Store: mvcc.Config{BatchKeys: 7}})
		defer machine.Close()
		lengths := rapid.OneOf(rapid.IntRange(0, 200), rapid.IntRange(boltLeafBytes-100, boltLeafBytes), rapid.IntRange(0, 2*taskBytes))
		for index, length := range rapid.SliceOfN(lengths, 0, 20).Draw(property, "value lengths") {
			applyCommands(t, machine, state.NewPutCommand(&pb.PutRequest{Key: fmt.Appendf(nil, "key%d", length%5), Value: bytes.Repeat([]byte{byte(index)}, length)}))
			if length%7 == 1 {
				applyCommands(t, machine, state.NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: []byte("key1"), RangeEnd: []byte("key4")}))
			}
		}
		applyCommands(t, machine, state.NewCompactCommand(rapid.Int64Range(1, machine.Store().Revision()).Draw(property, "compact revision")))
		source := writeSource(t, encodeEtcdBackup(t, machine))
		defer os.Remove(source.Path)

		opened, err := openVerified(t.Context(), source)
		require.NoError(t, err)
		defer opened.file.Close()
		restored := mvcc.New(mvcc.Config{})
		defer restored.Close()
		builder := restored.NewBuilder(nil)
		capture, _, err := opened.read(t.Context(), "reading", builder.Add)
		require.NoError(t, err)
		require.NoError(t, builder.Finish(capture.Revision, capture.CompactRevision))
		if !slices.EqualFunc(readHistory(t, restored), readHistory(t, machine.Store()), proto.Equal) {
			property.Fatal("the restored history differs from the source's")
		}
		changeDatabase(t, source.Path, func(*bbolt.Tx) error { return nil })
	})
}

// A compaction of etcd deletes from every node, so that bbolt merges them.
func TestEtcdCanCompactATreeOfThreeLevels(t *testing.T) {
	const versionCount = boltFanout + 1
	machine := state.NewMachine(state.Config{})
	defer machine.Close()
	for range versionCount {
		applyCommands(t, machine, state.NewPutCommand(&pb.PutRequest{Key: []byte("key"), Value: make([]byte, boltLeafBytes/2)}))
	}
	changeDatabase(t, writeSource(t, encodeEtcdBackup(t, machine)).Path, func(transaction *bbolt.Tx) error {
		keys := transaction.Bucket([]byte("key"))
		if stats := keys.Stats(); stats.Depth != 3 || stats.KeyN != versionCount {
			t.Errorf("depth %d with %d pairs, expected 3 with %d", stats.Depth, stats.KeyN, versionCount)
		}
		for revision := range int64(versionCount) {
			require.NoError(t, keys.Delete(appendEtcdRevision(nil, &mvcc.Version{ModRevision: revision + 1})))
		}
		return nil
	})
}

func TestRevisionGapStaysForSteadykvAndIsCompactedForEtcd(t *testing.T) {
	const gapEnd = 1 << 50
	machine := newSourceMachine(t, 50)
	capture, view := machine.OpenView()
	gapped := state.NewMachine(state.Config{})
	defer gapped.Close()
	builder := gapped.Store().NewBuilder(nil)
	require.NoError(t, view.ScanVersions(true, builder.Add))
	view.Close()
	require.NoError(t, builder.Finish(gapEnd, capture.CompactRevision))
	capture.RevisionGaps = mvcc.RevisionGaps{{Last: capture.Revision, Next: gapEnd}}
	gapped.Install(capture)

	source := writeSource(t, encodeEtcdBackup(t, gapped))
	store := restoreAndOpen(t, RestoreOptions{Source: source}).Store()
	if store.CompactRevision() != capture.CompactRevision || !slices.Equal(store.RevisionGaps(), capture.RevisionGaps) {
		t.Errorf("compact revision %d and gaps %v, expected %d and %v", store.CompactRevision(), store.RevisionGaps(), capture.CompactRevision, capture.RevisionGaps)
	}
	changeDatabase(t, source.Path, func(transaction *bbolt.Tx) error {
		key, _ := transaction.Bucket([]byte("key")).Cursor().Last()
		if last, err := decodeEtcdRevision(key); err != nil || last.ModRevision != gapEnd {
			t.Errorf("the last pair has revision %d and error %v, expected %d", last.ModRevision, err, gapEnd)
		}
		return nil
	})
	source.SkipHashCheck = true
	summary, err := Inspect(t.Context(), source)
	require.NoError(t, err)
	if summary.Revision != gapEnd || summary.CompactRevision != gapEnd || summary.KeyCount != int(store.Stats().Keys) || summary.LeaseCount != 1 || !summary.IsAuthEnabled {
		t.Errorf("etcd's buckets have %+v, expected both revisions at %d, %d keys, 1 lease and auth", summary, gapEnd, store.Stats().Keys)
	}
}

func TestConvertedBackupEqualsOneSavedInEtcdFormat(t *testing.T) {
	machine, directory := newSourceMachine(t, 3000), t.TempDir()
	source, path := writeSource(t, encodeBackup(t, machine)), filepath.Join(directory, "converted")
	_, err := Convert(t.Context(), source, path)
	require.NoError(t, err)
	if _, err := Convert(t.Context(), source, path); !os.IsExist(err) {
		t.Errorf("a second conversion returned %v, expected a refusal to overwrite", err)
	}
	converted, err := os.ReadFile(path)
	require.NoError(t, err)
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || !bytes.Equal(converted, encodeEtcdBackup(t, machine)) {
		t.Errorf("the directory has %v, expected only a file that equals the saved backup", entries)
	}
}

// FuzzReadAppendix mutates what follows the database.
func FuzzReadAppendix(f *testing.F) {
	machine := newSourceMachine(f, 12)
	valid := encodeEtcdBackup(f, machine)
	start := bytes.LastIndex(valid, []byte(appendixMagic))
	f.Add(valid[start : len(valid)-sha256.Size])
	f.Fuzz(func(t *testing.T, appendix []byte) {
		source := writeSource(t, slices.Concat(valid[:start], appendix))
		source.SkipHashCheck = true
		if summary, err := Inspect(t.Context(), source); err == nil && summary.KeyCount != int(machine.Store().Stats().Keys) {
			t.Errorf("%d keys, expected %d", summary.KeyCount, machine.Store().Stats().Keys)
		}
	})
}
