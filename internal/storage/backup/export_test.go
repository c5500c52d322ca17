package backup

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/storage/snapshot"
	"steadykv.example/steadykv/internal/testing/require"
)

// exportFixture is a data directory with small segments and checkpoint blocks.
type exportFixture struct {
	t         testing.TB
	directory string
	storage   *storage.Storage
	// keysByIndex has the current keys after each entry.
	keysByIndex [][]*mvccpb.KeyValue
}

func newExportFixture(t testing.TB) *exportFixture {
	f := &exportFixture{t: t, directory: t.TempDir(), keysByIndex: [][]*mvccpb.KeyValue{nil}}
	var err error
	f.storage, err = storage.Open(storage.Config{
		Directory: f.directory, SegmentBytes: 32 << 10, MinReplayBytes: 64 << 10, RunID: 1, Now: func() time.Duration { return 0 },
		Machine: state.Config{Store: mvcc.Config{StepBytes: 512}},
	})
	require.NoError(t, err)
	t.Cleanup(f.storage.CloseWithoutFlush)
	return f
}

func listKeys(t testing.TB, machine *state.Machine) []*mvccpb.KeyValue {
	response, err := machine.Store().Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	require.NoError(t, err)
	return response.Kvs
}

func (f *exportFixture) appendEntry(commands ...state.Command) *raft.Entry {
	index := uint64(len(f.keysByIndex))
	data := state.AppendBatch(nil, state.BatchHeader{Incarnation: 1, Sequence: index, Floor: index}, commands)
	entry := &raft.Entry{Index: index, Term: 1, Type: raft.EntryCommand, Data: data}
	f.storage.Append(nil, []*raft.Entry{entry}, index)
	return entry
}

func (f *exportFixture) commit(commands ...state.Command) {
	_, err := f.storage.Machine().Apply(f.appendEntry(commands...), 0)
	require.NoError(f.t, err)
	f.keysByIndex = append(f.keysByIndex, listKeys(f.t, f.storage.Machine()))
}

func (f *exportFixture) syncAndMaintain() {
	for hasWork := true; hasWork; {
		hasBatch, err := f.storage.WriteBatch()
		require.NoError(f.t, err)
		if hasBatch {
			_, err = f.storage.SyncBatch()
		} else {
			hasWork, err = f.storage.Maintain()
		}
		require.NoError(f.t, err)
	}
}

// writeUntilCheckpoint commits conditional writes until shortly after that checkpoint, and closes the directory.
func (f *exportFixture) writeUntilCheckpoint(checkpointCount int64, shouldCompact bool) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	f.commit(state.NewLeaseGrantCommand(1, 60))
	for remainingCount := 20; remainingCount > 0; {
		key, value := fmt.Appendf(nil, "key/%02d", random.IntN(80)), make([]byte, 300+random.IntN(300))
		_, _ = source.Read(value)
		f.commit(state.NewTxnCommand(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VERSION, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Version{Version: 4}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: random.Int64N(2)}}}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}},
		}))
		if shouldCompact && len(f.keysByIndex)%100 == 0 {
			f.commit(state.NewCompactCommand(f.storage.Machine().Store().Revision() - 20))
		}
		if len(f.keysByIndex)%8 == 0 {
			f.syncAndMaintain()
		}
		if f.storage.Stats().CheckpointCount >= checkpointCount {
			remainingCount--
		}
	}
	require.NoError(f.t, f.storage.Close())
}

// exportMachine exports the directory in any condition, and loads the result.
func (f *exportFixture) exportMachine() (*state.Machine, ExportReport) {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "exported")
	report, err := Export(f.t.Context(), ExportOptions{ReadOnlyOptions: storage.ReadOnlyOptions{Directory: f.directory}, Path: path, AllowsIncomplete: true})
	require.NoError(f.t, err)
	defer os.Remove(path)
	opened, err := openVerified(f.t.Context(), Source{Path: path})
	require.NoError(f.t, err)
	defer opened.file.Close()
	machine := state.NewMachine(state.Config{})
	f.t.Cleanup(machine.Close)
	builder := machine.Store().NewBuilder(nil)
	capture, _, err := opened.read(f.t.Context(), "reading", builder.Add)
	require.NoError(f.t, err)
	require.NoError(f.t, builder.Finish(capture.Revision, capture.CompactRevision))
	machine.Install(capture)
	if report.Revision != capture.Revision {
		f.t.Fatalf("the report has revision %d, and the file %d", report.Revision, capture.Revision)
	}
	return machine, report
}

var keyGapPattern = regexp.MustCompile(`^all keys(?: after "(.*?)")?(?: before "(.*?)")?$`)

func isKeyReported(report ExportReport, key string) bool {
	return slices.ContainsFunc(report.Losses, func(loss string) bool {
		bounds := keyGapPattern.FindStringSubmatch(loss)
		return strings.HasPrefix(loss, fmt.Sprintf("key %q", key)) || bounds != nil && key > bounds[1] && (bounds[2] == "" || key < bounds[2])
	})
}

func containsText(lines []string, text string) bool {
	return strings.Contains(strings.Join(lines, "\n"), text)
}

// checkExport requires that the export is the state after one entry, except for what it reports.
func (f *exportFixture) checkExport(corruption string) (keyCount int, report ExportReport) {
	f.t.Helper()
	machine, report := f.exportMachine()
	defer machine.Close()
	actual := listKeys(f.t, machine)
	isExplained := func(expected []*mvccpb.KeyValue) bool {
		expected = slices.DeleteFunc(slices.Clone(expected), func(kv *mvccpb.KeyValue) bool { return isKeyReported(report, string(kv.Key)) })
		return slices.EqualFunc(actual, expected, func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) })
	}
	// Without the checkpoint's metadata, the index is unknown.
	if index := report.Position.Index; index > 0 && !isExplained(f.keysByIndex[index]) || index == 0 && !slices.ContainsFunc(f.keysByIndex, isExplained) {
		f.t.Fatalf("%s: the %d exported keys differ from the source in more than %+v", corruption, len(actual), report)
	}
	if int(report.Position.Index) < len(f.keysByIndex)-1 && !containsText(report.Losses, "all later writes") && !containsText(report.Losses, "unreadable write") {
		f.t.Fatalf("%s: the log has %d entries, but the report is %+v", corruption, len(f.keysByIndex)-1, report)
	}
	for _, id := range machine.Store().ListAttachedLeases() {
		if _, isGranted := machine.Leases().Get(id); !isGranted {
			f.t.Fatalf("%s: lease %d has keys but does not exist", corruption, id)
		}
	}
	return len(actual), report
}

// checkCorruption calls checkExport with the content of the file at path replaced, or with the file removed if corruption returns nil.
func (f *exportFixture) checkCorruption(path, description string, corruption func(content []byte) []byte) (keyCount int, report ExportReport) {
	f.t.Helper()
	original, err := os.ReadFile(path)
	require.NoError(f.t, errors.Join(err, os.Remove(path)))
	defer func() { require.NoError(f.t, os.WriteFile(path, original, 0o600)) }()
	if content := corruption(bytes.Clone(original)); content != nil {
		require.NoError(f.t, os.WriteFile(path, content, 0o600))
	}
	return f.checkExport(filepath.Base(path) + " " + description)
}

func (f *exportFixture) checkInvertedByte(path string, offset int) (keyCount int, report ExportReport) {
	f.t.Helper()
	return f.checkCorruption(path, fmt.Sprintf("with byte %d inverted", offset), func(content []byte) []byte {
		content[offset] ^= 0xFF
		return content
	})
}

func countUnpaddedBytes(t testing.TB, path string) int {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return len(bytes.TrimRight(content, "\x00"))
}

func TestExportReportsEveryLoss(t *testing.T) {
	t.Parallel()
	f := newExportFixture(t)
	f.writeUntilCheckpoint(6, true)
	if _, report := f.checkExport("none"); len(report.Losses)+len(report.Notes) > 0 {
		t.Fatalf("an intact directory has the report %+v", report)
	}
	paths, err := filepath.Glob(filepath.Join(f.directory, "member", "segments", "*"))
	require.NoError(t, err)
	for _, path := range append(paths, filepath.Join(f.directory, "member", "checkpoint")) {
		byteCount := countUnpaddedBytes(t, path)
		for offset := 0; offset < byteCount; offset += byteCount/30 + 1 {
			if keyCount, report := f.checkInvertedByte(path, offset); keyCount < 30 {
				t.Fatalf("byte %d of %q cost all but %d keys: %+v", offset, path, keyCount, report)
			}
		}
		f.checkCorruption(path, "truncated", func(content []byte) []byte { return content[:byteCount/2] })
		if filepath.Base(path) != "checkpoint" {
			f.checkCorruption(path, "removed", func([]byte) []byte { return nil })
		}
	}
}

func TestExportLosesNothingWithCorruptedManifest(t *testing.T) {
	t.Parallel()
	f := newExportFixture(t)
	f.writeUntilCheckpoint(6, true)
	path := filepath.Join(f.directory, "member", "checkpoint")
	if _, report := f.checkInvertedByte(path, countUnpaddedBytes(t, path)-1); len(report.Losses) > 0 || !containsText(report.Notes, "The checkpoint is damaged") {
		t.Fatalf("report %+v, expected only a note", report)
	}
}

func TestExportRebuildsCorruptedCheckpointFromCompleteLog(t *testing.T) {
	t.Parallel()
	f := newExportFixture(t)
	f.writeUntilCheckpoint(1, false)
	path := filepath.Join(f.directory, "member", "checkpoint")
	if _, report := f.checkInvertedByte(path, countUnpaddedBytes(t, path)/2); len(report.Losses) > 0 || !containsText(report.Notes, "rebuilt from the log") {
		t.Fatalf("report %+v, expected only a note", report)
	}
}

func TestExportReportsCorruptionToLastWrite(t *testing.T) {
	t.Parallel()
	f := newExportFixture(t)
	for _, key := range []string{"first", "last"} {
		f.commit(state.NewPutCommand(&pb.PutRequest{Key: []byte(key), Value: []byte(key)}))
		f.syncAndMaintain()
	}
	f.storage.CloseWithoutFlush()
	paths, err := filepath.Glob(filepath.Join(f.directory, "member", "segments", "*"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for offset := bytes.LastIndex(content, []byte("SKF")); offset < countUnpaddedBytes(t, paths[0]); offset += 4 {
		if keyCount, report := f.checkInvertedByte(paths[0], offset); keyCount != 1 || len(report.Losses) == 0 {
			t.Fatalf("%d keys and losses %q with byte %d inverted, expected 1 key and a loss", keyCount, report.Losses, offset)
		}
	}
}

func TestExportStopsBeforeEntryThatFailsToApply(t *testing.T) {
	t.Parallel()
	f := newExportFixture(t)
	f.commit(state.NewPutCommand(&pb.PutRequest{Key: []byte("complete")}))
	f.appendEntry(state.NewPutCommand(&pb.PutRequest{Key: []byte("partial")}), state.Command{0xFF})
	require.NoError(t, f.storage.Close())
	if keyCount, report := f.checkExport("an unknown command"); keyCount != 1 || !containsText(report.Losses, "apply entry 2") {
		t.Fatalf("%d keys and report %+v, expected 1 key and the loss of entry 2", keyCount, report)
	}
}

func TestExportDuringCatchUp(t *testing.T) {
	t.Parallel()
	source := newSourceMachine(t, 100)
	for lastPhase, expectedLoss := range map[snapshot.Phase]string{snapshot.PhaseState: "one consistent revision", snapshot.PhaseFinal: "still copying"} {
		f := newExportFixture(t)
		receiver := snapshot.NewReceiver(snapshot.ReceiverConfig{Machine: f.storage.Machine(), ApplyTransfer: f.storage.ApplyTransfer})
		for receiver.BeginImport(0); receiver.GetPhase() <= lastPhase; {
			stream := (&snapshot.Source{Machine: source}).Open(receiver.NextRequest())
			for isLast := false; !isLast; {
				message, _ := stream.Next()
				var err error
				isLast, err = receiver.HandleResponse(0, message)
				require.NoError(t, err)
			}
		}
		require.NoError(t, f.storage.Close())
		machine, report := f.exportMachine()
		if store := machine.Store(); store.Hash() != source.Store().Hash() || store.CompactRevision() <= source.Store().Revision() || !containsText(report.Losses, expectedLoss) {
			t.Errorf("after %v: compact revision %d and report %+v, expected the source's keys without history", lastPhase, store.CompactRevision(), report)
		}
	}
}

func TestExportLosesNothingWithoutFormatFile(t *testing.T) {
	t.Parallel()
	f := newExportFixture(t)
	f.writeUntilCheckpoint(6, true)
	for description, content := range map[string][]byte{"removed": nil, "zeroed": make([]byte, 40)} {
		_, report := f.checkCorruption(filepath.Join(f.directory, "member", "format"), description, func([]byte) []byte { return content })
		if len(report.Losses) > 0 || int(report.Position.Index) != len(f.keysByIndex)-1 {
			t.Errorf("%s: report %+v, expected every entry and no loss", description, report)
		}
	}
}

func TestExportReportsDivergence(t *testing.T) {
	t.Parallel()
	f := newExportFixture(t)
	f.commit(state.NewPutCommand(&pb.PutRequest{Key: []byte("key")}))
	require.NoError(t, errors.Join(f.storage.MarkDiverged("the hash was outvoted"), f.storage.Close()))
	if _, report := f.checkExport("none"); !containsText(report.Notes, "the hash was outvoted") {
		t.Fatalf("report %+v, expected a note with the cause of the divergence", report)
	}
}
