package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/require"
)

func applyCommands(t testing.TB, machine *state.Machine, commands ...state.Command) {
	t.Helper()
	index := machine.Applied().Index + 1
	data := state.AppendBatch(nil, state.BatchHeader{Incarnation: 1, Sequence: index}, commands)
	outcome, err := machine.Apply(&raft.Entry{Index: index, Term: 1, Type: raft.EntryCommand, Data: data}, 1)
	for _, result := range outcome.Results {
		err = errors.Join(err, result.Err)
	}
	require.NoError(t, err)
}

var testTokenKey = []byte("key that signs tokens")

// newSourceMachine has history on both sides of a compaction, a lease, an alarm and enabled auth.
func newSourceMachine(t testing.TB, writeCount int) *state.Machine {
	machine := state.NewMachine(state.Config{Store: mvcc.Config{BatchKeys: 3}})
	t.Cleanup(machine.Close)
	applyCommands(t, machine, state.NewLeaseGrantCommand(1, 60))
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for index := range writeCount {
		key, value := fmt.Appendf(nil, "key%d", random.IntN(30)), make([]byte, random.IntN(300))
		_, _ = source.Read(value)
		if index%10 == 9 {
			applyCommands(t, machine, state.NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: key, RangeEnd: append(bytes.Clone(key), '3')}))
		} else {
			applyCommands(t, machine, state.NewPutCommand(&pb.PutRequest{Key: key, Value: value, Lease: random.Int64N(2)}))
		}
	}
	applyCommands(t, machine, state.NewCompactCommand(machine.Store().Revision()/2), state.NewAlarmCommand(state.Alarm{MemberID: 1, Type: pb.AlarmType_NOSPACE}, true),
		state.NewAuthCommand(auth.Change{Kind: auth.AddUser, User: auth.Root}), state.NewAuthCommand(auth.Change{Kind: auth.GrantRole, User: auth.Root, Role: auth.Root}),
		state.NewAuthCommand(auth.Change{Kind: auth.Enable}), state.NewTokenKeyCommand(testTokenKey))
	return machine
}

func encodeBackup(t testing.TB, machine *state.Machine) []byte {
	var buffer bytes.Buffer
	require.NoError(t, WriteCompact(&buffer, machine))
	return buffer.Bytes()
}

func writeSource(t testing.TB, content []byte) Source {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return Source{Path: path}
}

func restoreAndOpen(t *testing.T, options RestoreOptions) *state.Machine {
	t.Helper()
	options.Directory = filepath.Join(t.TempDir(), "data")
	_, err := Restore(t.Context(), options)
	require.NoError(t, err)
	store, err := storage.Open(storage.Config{Directory: options.Directory})
	require.NoError(t, err)
	t.Cleanup(store.CloseWithoutFlush)
	return store.Machine()
}

// readHistory returns the keys at every retained revision, and every retained event.
func readHistory(t *testing.T, store *mvcc.Store) (history []proto.Message) {
	for revision := store.CompactRevision(); revision <= store.Revision(); revision++ {
		response, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision})
		require.NoError(t, err)
		events, _, err := store.ReadChanges(mvcc.ChangeQuery{FromRevision: revision, ToRevision: revision, Select: func([]byte) (bool, bool) { return true, true }})
		require.NoError(t, err)
		history = append(history, response, &pb.WatchResponse{Events: events})
	}
	return history
}

// interceptingWriter calls afterWrite after each write to its buffer.
type interceptingWriter struct {
	buffer     bytes.Buffer
	afterWrite func()
}

func (w *interceptingWriter) Write(data []byte) (int, error) {
	defer w.afterWrite()
	return w.buffer.Write(data)
}

func TestBackupHoldsItsRevisionThroughWritesAndCompaction(t *testing.T) {
	t.Run("compact", func(t *testing.T) { checkBackupHoldsItsRevision(t, WriteCompact) })
	t.Run("etcd", func(t *testing.T) {
		checkBackupHoldsItsRevision(t, func(destination io.Writer, machine *state.Machine) error {
			return WriteEtcd(destination, machine, Progress{Pace: func() error {
				_, err := destination.Write(nil)
				return err
			}})
		})
	})
}

func checkBackupHoldsItsRevision(t *testing.T, write func(io.Writer, *state.Machine) error) {
	source := newSourceMachine(t, 300)
	expected, expectedAuth := readHistory(t, source.Store()), source.Auth().WithoutTokenKey().Hash()
	writer := &interceptingWriter{afterWrite: func() {
		deletion := state.NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		if source.Store().Stats().Keys > 0 {
			applyCommands(t, source, deletion.WithGuard(state.Guard{User: auth.Root, AuthRevision: source.Auth().Revision()}), state.NewCompactCommand(source.Store().Revision()+1))
		}
		for range 1000 {
			source.Store().TrimStep()
		}
	}}
	require.NoError(t, write(writer, source))

	restored := restoreAndOpen(t, RestoreOptions{Source: writeSource(t, writer.buffer.Bytes())})
	if !slices.EqualFunc(readHistory(t, restored.Store()), expected, proto.Equal) {
		t.Error("the restored history differs from the history at the start of the backup")
	}
	if !restored.Leases().Has(1) || len(restored.Store().GetLeaseKeys(1)) == 0 || restored.Auth().Hash() != expectedAuth || len(restored.Alarms()) != 0 {
		t.Error("expected the lease with its keys, the auth state without its token key, and no alarm")
	}
	if applied := restored.Applied(); applied.Index == 0 || applied.Configuration != nil {
		t.Errorf("applied position %+v, expected an index above 0 and no configuration", applied)
	}
}

func TestBumpRevisionCompactsHistoryAndChangesOrigin(t *testing.T) {
	source := newSourceMachine(t, 50)
	file, revision := writeSource(t, encodeBackup(t, source)), source.Store().Revision()
	bumped := restoreAndOpen(t, RestoreOptions{Source: file, BumpRevision: 1000})
	_, err := bumped.Store().Range(&pb.RangeRequest{Key: []byte("key1"), Revision: revision + 999})
	if !errors.Is(err, rpctypes.ErrGRPCCompacted) || bumped.Store().Revision() != revision+1000 || bumped.Store().Stats().Keys != source.Store().Stats().Keys {
		t.Errorf("revision %d and error %v; expected revision %d, the same keys and compacted history", bumped.Store().Revision(), err, revision+1000)
	}
	getOrigin := func(options RestoreOptions) uint64 { return restoreAndOpen(t, options).Origin() }
	origin := getOrigin(RestoreOptions{Source: file})
	if origin == 0 || origin != getOrigin(RestoreOptions{Source: file}) || origin == bumped.Origin() ||
		origin == getOrigin(RestoreOptions{Source: writeSource(t, encodeBackup(t, newSourceMachine(t, 51)))}) {
		t.Error("expected nonzero origins that are equal only for the same file and revision bump")
	}
}

func TestInspectAndExportDescribeTheSameState(t *testing.T) {
	source := newSourceMachine(t, 100)
	directory, exported := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "exported")
	_, err := Restore(t.Context(), RestoreOptions{Source: writeSource(t, encodeBackup(t, source)), Directory: directory})
	require.NoError(t, err)
	_, err = Export(t.Context(), ExportOptions{ReadOnlyOptions: storage.ReadOnlyOptions{Directory: directory}, Path: exported})
	require.NoError(t, err)
	summary, err := Inspect(t.Context(), Source{Path: exported})
	require.NoError(t, err)
	if store := source.Store(); summary.Revision != store.Revision() || summary.KeyCount != int(store.Stats().Keys) || summary.LeaseCount != 1 || !summary.IsAuthEnabled {
		t.Errorf("summary %+v, expected revision %d, %d keys, 1 lease and auth", summary, store.Revision(), store.Stats().Keys)
	}
	if _, err := Restore(t.Context(), RestoreOptions{Source: Source{Path: exported}, Directory: directory}); err == nil {
		t.Error("Restore overwrote a data directory")
	}
}

func appendTrailer(body []byte) []byte {
	digest := sha256.Sum256(body)
	return slices.Concat(body, digest[:])
}

// encodeEtcdDatabase returns a database without a trailer, with one put at each of the revisions 2 to 201.
func encodeEtcdDatabase(t testing.TB) []byte {
	path := filepath.Join(t.TempDir(), "db")
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		_, metaErr := transaction.CreateBucket([]byte("meta"))
		keys, keyErr := transaction.CreateBucket([]byte("key"))
		require.NoError(t, errors.Join(metaErr, keyErr))
		for revision := int64(2); revision <= 201; revision++ {
			value, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte("key"), Value: make([]byte, 100), CreateRevision: 2, ModRevision: revision, Version: revision - 1})
			require.NoError(t, err)
			require.NoError(t, keys.Put(append(binary.BigEndian.AppendUint64(nil, uint64(revision)), "_\x00\x00\x00\x00\x00\x00\x00\x00"...), value))
		}
		return nil
	}))
	var buffer bytes.Buffer
	require.NoError(t, database.View(func(transaction *bbolt.Tx) error {
		_, err := transaction.WriteTo(&buffer)
		return err
	}))
	return buffer.Bytes()
}

func TestEtcdDatabaseWithoutTrailerNeedsSkipHashCheck(t *testing.T) {
	source := writeSource(t, encodeEtcdDatabase(t))
	if _, err := Inspect(t.Context(), source); err == nil {
		t.Error("Inspect accepted a file without a trailer")
	}
	source.SkipHashCheck = true
	if revision := restoreAndOpen(t, RestoreOptions{Source: source}).Store().Revision(); revision != 201 {
		t.Errorf("revision %d, expected 201", revision)
	}
}

func TestFailedRestoreLeavesNothing(t *testing.T) {
	valid, database := encodeBackup(t, newSourceMachine(t, 2000)), encodeEtcdDatabase(t)
	body, pageBytes := valid[:len(valid)-sha256.Size], os.Getpagesize()
	invertByte := func(content []byte, offset int) []byte {
		return slices.Concat(content[:offset], []byte{^content[offset]}, content[offset+1:])
	}
	for name, test := range map[string]struct {
		content       []byte
		skipHashCheck bool
	}{
		"empty":                         {},
		"truncated":                     {content: valid[:len(valid)-1], skipHashCheck: true},
		"truncated at a block":          {content: valid[:len(valid)-alignment]},
		"corrupt":                       {content: invertByte(valid, len(valid)/2), skipHashCheck: true},
		"newer version":                 {content: appendTrailer(invertByte(body, len(magic)))},
		"truncated with valid checksum": {content: appendTrailer(body[:len(body)-2*alignment])},
		"other format":                  {content: appendTrailer(make([]byte, 64*alignment))},
		"corrupt etcd snapshot":         {content: invertByte(appendTrailer(database), len(database)/2)},
		"truncated etcd database":       {content: database[:len(database)-2*pageBytes], skipHashCheck: true},
		"etcd database with zero pages": {content: slices.Concat(database[:2*pageBytes], make([]byte, len(database)-2*pageBytes)), skipHashCheck: true},
		"canceled":                      {content: valid},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		source, parent := writeSource(t, test.content), t.TempDir()
		source.SkipHashCheck, source.ReportProgress = test.skipHashCheck, func(phase string, fraction float64) {
			if name == "canceled" && phase == "restoring" && fraction > 0.7 {
				cancel()
			}
		}
		_, err := Restore(ctx, RestoreOptions{Source: source, Directory: filepath.Join(parent, "nested", "data")})
		if remaining, _ := os.ReadDir(parent); err == nil || len(remaining) > 0 {
			t.Errorf("%s: error %v and remaining paths %q; expected an error and no path", name, err, remaining)
		}
		cancel()
	}
}

// FuzzReadBackup mutates the records inside the zstd frame.
func FuzzReadBackup(f *testing.F) {
	valid := encodeBackup(f, newSourceMachine(f, 12))
	decoder, err := zstd.NewReader(bytes.NewReader(valid[headerBytes:]))
	require.NoError(f, err)
	defer decoder.Close()
	records, _ := io.ReadAll(decoder) // the padding is not a frame
	if bytes.Contains(records, testTokenKey) || !bytes.Contains(records, []byte(auth.Root)) {
		f.Fatal("expected the backup to have the users and not the token key")
	}
	f.Add(records)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, records []byte) {
		store := mvcc.New(mvcc.Config{})
		defer store.Close()
		builder := store.NewBuilder(nil)
		capture, err := readBackup(bytes.NewReader(encoder.EncodeAll(records, bytes.Clone(valid[:headerBytes]))), builder.Add)
		if err == nil && builder.Finish(capture.Revision, capture.CompactRevision) == nil {
			_, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
			require.NoError(t, err)
		}
	})
}

func FuzzDecodeEtcdRecords(f *testing.F) {
	f.Add([]byte("\x08\x05\x10\x3c"))
	f.Add([]byte("\x0a\x01k\x10\x02\x18\x03\x20\x04\x30\x05\x2a\x01v"))
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x02_\x00\x00\x00\x00\x00\x00\x00\x01t"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decodeEtcdLease(encoded)
		if version, err := decodeEtcdRevision(encoded); err == nil && version.ModRevision < 0 {
			t.Fatalf("decoded the negative revision %d", version.ModRevision)
		}
		var expected mvccpb.KeyValue
		version, err := decodeEtcdVersion(appendEtcdRevision(nil, &mvcc.Version{ModRevision: 2}), encoded)
		if proto.Unmarshal(encoded, &expected) != nil || len(expected.ProtoReflect().GetUnknown()) > 0 {
			return
		}
		actual := &mvccpb.KeyValue{
			Key: version.Key, Value: version.Value, CreateRevision: version.CreateRevision, ModRevision: expected.ModRevision, Version: version.Version, Lease: version.Lease,
		}
		if err != nil || !proto.Equal(actual, &expected) {
			t.Fatalf("decoded {%v} with error %v, expected {%v}", actual, err, &expected)
		}
	})
}

func TestBackupOmitsSessionsOfRequestIDs(t *testing.T) {
	const secret = 0x0123456789abcdef
	source := state.NewMachine(state.Config{})
	defer source.Close()
	applyCommands(t, source, state.NewOpenSessionCommand(requestid.OpenRequest{Secret: secret, SlotCount: requestid.MinSessionSlots}))
	capture, err := readBackup(bytes.NewReader(encodeBackup(t, source)), func(mvcc.Version) error { return nil })
	require.NoError(t, err)
	if source.CountSessionSlots() == 0 || bytes.Contains(state.AppendCapture(nil, capture), binary.LittleEndian.AppendUint64(nil, secret)) {
		t.Error("the source has no session, or the backup has its secret")
	}
}

func TestRestoreSkipsAuthRevisions(t *testing.T) {
	source := newSourceMachine(t, 10)
	restored := restoreAndOpen(t, RestoreOptions{Source: writeSource(t, encodeBackup(t, source)), BumpRevision: 1000})
	if actual, expected := restored.Auth().Revision(), source.Auth().Revision()+1000; actual != expected {
		t.Errorf("the auth revision is %d, expected %d", actual, expected)
	}
}
