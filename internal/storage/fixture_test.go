package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	testDirectory      = "/data"
	testStateDirectory = testDirectory + "/" + MemberDirectoryName
	testSegmentBytes   = 8 << 10
	testIdentity       = "member 1"
)

// operation is what an entry does: a put, a delete (no value) or a compaction (no key).
type operation struct {
	key, value      string
	compactRevision int64
}

func (o operation) encode(index uint64) []byte {
	command := state.NewPutCommand(&pb.PutRequest{Key: []byte(o.key), Value: []byte(o.value)})
	if o.key == "" {
		command = state.NewCompactCommand(o.compactRevision)
	} else if o.value == "" {
		command = state.NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: []byte(o.key)})
	}
	return state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 1, Sequence: index, Floor: index}, []state.Command{command})
}

type modelEntry struct {
	operation
	term uint64
}

// model is the cluster's committed log and the store's content at every revision.
type model struct {
	committed []modelEntry
	// revisions and compactRevisions are by applied index, contents by revision.
	revisions        []int64
	compactRevisions []int64
	contents         []map[string]string
}

func newModel() *model {
	return &model{revisions: []int64{1}, compactRevisions: []int64{-1}, contents: []map[string]string{nil, {}}}
}

func (m *model) getRevision() int64 { return int64(len(m.contents) - 1) }

func (m *model) commit(entry modelEntry) {
	compactRevision, content := m.compactRevisions[len(m.committed)], maps.Clone(m.contents[m.getRevision()])
	if entry.key == "" {
		compactRevision = max(compactRevision, entry.compactRevision)
	} else if content[entry.key] != "" || entry.value != "" {
		content[entry.key] = entry.value
		if entry.value == "" {
			delete(content, entry.key)
		}
		m.contents = append(m.contents, content)
	}
	m.committed = append(m.committed, entry)
	m.revisions, m.compactRevisions = append(m.revisions, m.getRevision()), append(m.compactRevisions, compactRevision)
}

// checkMachine compares every retained revision with the model. It returns a
// failed read, and fails the test on a wrong response.
func (m *model) checkMachine(t testing.TB, machine *state.Machine) error {
	t.Helper()
	index, store := machine.Applied().Index, machine.Store()
	if store.Revision() != m.revisions[index] || store.CompactRevision() != m.compactRevisions[index] {
		t.Fatalf("index %d has revisions %d and %d, expected %d and %d",
			index, store.Revision(), store.CompactRevision(), m.revisions[index], m.compactRevisions[index])
	}
	for revision := store.Revision(); revision >= max(store.CompactRevision(), 1); revision-- {
		response, err := store.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision})
		if err != nil {
			return fmt.Errorf("read revision %d: %w", revision, err)
		}
		content := map[string]string{}
		for _, pair := range response.Kvs {
			content[string(pair.Key)] = string(pair.Value)
		}
		if !maps.Equal(content, m.contents[revision]) {
			t.Fatalf("revision %d differs from the model at index %d", revision, index)
		}
	}
	return nil
}

// fixture is one member with tiny segments on a simulated disk.
type fixture struct {
	t        testing.TB
	random   *rand.Rand
	memory   *vfs.Memory
	marker   memoryMarker
	now      time.Duration
	config   Config
	storage  *Storage
	restored raft.Restored
	model    *model
	// log is the member's whole log, from index 1.
	log     []modelEntry
	term    uint64
	writeID uint64
}

func newFixture(t testing.TB, seed uint64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), memory: vfs.NewMemory(), model: newModel(), term: 1}
	f.config = Config{
		FS: f.memory, Directory: testDirectory, Now: func() time.Duration { return f.now },
		OpenMarker:   func([]byte) (Marker, error) { return &f.marker, nil },
		Machine:      state.Config{Store: mvcc.Config{RecentHistoryBytes: 1, BatchKeys: 8, StepBytes: 512}},
		SegmentBytes: testSegmentBytes, MinReplayBytes: 3 * testSegmentBytes, StepBytes: 512, RestoredLogBytes: 2000,
	}
	t.Cleanup(f.crashProcess)
	return f
}

// newRunningFixture returns a member that has an identity and a durable hard state.
func newRunningFixture(t testing.TB) *fixture {
	f := newFixture(t, 1)
	f.mustOpen()
	f.requireNoError(f.storage.WriteIdentity([]byte(testIdentity)))
	f.commitOperations(f.newPut("first", 10))
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) crashProcess() {
	if f.storage != nil {
		f.storage.CloseWithoutFlush()
		f.storage = nil
	}
}

func (f *fixture) replaceDisk(memory *vfs.Memory) {
	f.crashProcess()
	f.memory, f.config.FS = memory, memory
}

func (f *fixture) open() (err error) {
	f.crashProcess()
	f.config.RunID++
	if f.storage, err = Open(f.config); err == nil {
		f.restored = f.storage.TakeRestored()
	}
	return err
}

// mustOpen restarts the member, with its log cut to what is applied.
func (f *fixture) mustOpen() {
	f.t.Helper()
	f.requireNoError(f.open())
	f.log = slices.Clone(f.model.committed[:f.restored.Applied.Index])
	f.requireNoError(f.model.checkMachine(f.t, f.storage.Machine()))
}

// newPut returns a put of an incompressible value.
func (f *fixture) newPut(key string, length int) operation {
	value := make([]byte, length)
	for index := range value {
		value[index] = byte(f.random.Uint32())
	}
	return operation{key: key, value: string(value)}
}

func (f *fixture) newCompaction() operation { return operation{compactRevision: f.model.getRevision()} }

// appendOperations appends the hard state, the committed entries that the log
// lacks and operations, and returns the new entries.
func (f *fixture) appendOperations(operations ...operation) []*raft.Entry {
	start := len(f.log)
	f.log = append(f.log, f.model.committed[min(start, len(f.model.committed)):]...)
	for _, operation := range operations {
		f.log = append(f.log, modelEntry{operation, f.term})
	}
	var entries []*raft.Entry
	for offset, entry := range f.log[start:] {
		index := uint64(start + offset + 1)
		entries = append(entries, &raft.Entry{Index: index, Term: entry.term, Type: raft.EntryCommand, Data: entry.encode(index)})
	}
	f.writeID++
	f.storage.Append(&raft.HardState{Term: f.term, Vote: f.writeID}, entries, f.writeID)
	return entries
}

func (f *fixture) applyEntry(entry *raft.Entry) {
	f.t.Helper()
	if entry.Index > uint64(len(f.model.committed)) {
		f.model.commit(f.log[entry.Index-1])
	}
	_, err := f.storage.Machine().Apply(entry, 0)
	f.requireNoError(err)
}

// commitOperations appends, applies and syncs operations, with the applied index.
func (f *fixture) commitOperations(operations ...operation) {
	f.t.Helper()
	for _, entry := range f.appendOperations(operations...) {
		f.applyEntry(entry)
	}
	f.appendOperations()
	f.requireNoError(f.storage.flushLog())
}

// maintainUntilIdle runs maintenance and the writer until neither has work.
func (f *fixture) maintainUntilIdle() {
	f.t.Helper()
	for range 100_000 {
		didWork, err := f.storage.Maintain()
		f.requireNoError(err)
		if !didWork && f.storage.GetActivity().UnsyncedBytes == 0 {
			return
		}
		f.requireNoError(f.storage.flushLog())
	}
	f.t.Fatal("maintenance does not come to rest")
}

// waitUntilQuiet lets maintenance collect all garbage and then see an idle log.
func (f *fixture) waitUntilQuiet() {
	f.t.Helper()
	for _, delay := range []time.Duration{garbageInterval, rateWindow, rateWindow} {
		f.now += delay
		f.maintainUntilIdle()
	}
}

// writeHistory commits putCount puts to keyCount keys, with maintenance.
func (f *fixture) writeHistory(putCount, keyCount int) {
	f.t.Helper()
	for range putCount {
		f.commitOperations(f.newPut(fmt.Sprint("key", f.random.IntN(keyCount)), 700))
		f.maintainUntilIdle()
	}
}

func (f *fixture) expectStatus(expected raft.DiskStatus) {
	f.t.Helper()
	f.mustOpen()
	if f.restored.DiskStatus != expected {
		f.t.Fatalf("the disk is %v, expected %v", f.restored.DiskStatus, expected)
	}
}

// memoryMarker is a Marker whose zeroing simulates a reboot.
type memoryMarker struct{ Value MarkerValue }

func (m *memoryMarker) Load() MarkerValue       { return m.Value }
func (m *memoryMarker) Store(value MarkerValue) { m.Value = value }
func (m *memoryMarker) Close() error            { return nil }
