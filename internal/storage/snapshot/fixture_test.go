package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/require"
)

// testLog is a committed log and the machine that has applied all of it.
type testLog struct {
	t       testing.TB
	random  *rand.Rand
	entries [][]byte
	machine *state.Machine
	// configurationIndex is the index of the entry of raiseClusterVersion, or 0.
	configurationIndex uint64
	// recoveryIndex is the first index with recoveryTerm, or 0.
	recoveryIndex uint64
	// elections has the first entry of each term that elect has begun.
	elections []raft.Entry
}

func newMachine(t testing.TB) *state.Machine {
	machine := state.NewMachine(state.Config{})
	t.Cleanup(machine.Close)
	return machine
}

func newTestLog(t testing.TB, seed uint64) *testLog {
	return &testLog{t: t, random: rand.New(rand.NewPCG(seed, 0)), machine: newMachine(t)}
}

func (l *testLog) getLastIndex() uint64 { return uint64(len(l.entries)) }

func (l *testLog) getEntry(index uint64) *raft.Entry {
	entry := &raft.Entry{Index: index, Term: 1, Type: raft.EntryCommand, Data: l.entries[index-1]}
	if index == l.configurationIndex {
		entry.Type = raft.EntryConfiguration
	}
	if l.recoveryIndex != 0 && index >= l.recoveryIndex {
		entry.Term = recoveryTerm
	}
	for _, first := range l.elections {
		if index == first.Index {
			entry.Type = first.Type
		}
		if index >= first.Index {
			entry.Term = first.Term
		}
	}
	return entry
}

// elect commits the first entry of term. Unless jumpRevision is 0, it is a recovery that skips to that revision.
func (l *testLog) elect(term uint64, jumpRevision int64) {
	applied := l.machine.Applied()
	index, next := applied.Index+1, *applied.Configuration
	if jumpRevision != 0 {
		if next.RecoveryEntry.Index != 0 {
			next.EarlierRecoveries = append(slices.Clip(next.EarlierRecoveries), next.RecoveryEntry)
		}
		next.RecoveryEntry = raft.RecoveryEntry{Index: index, Term: term, PreviousTerm: applied.Term}
		next.RevisionJump = raft.RevisionJump{Index: index, ClockMicros: uint64(raft.RevisionClockEpoch + jumpRevision)}
	}
	l.entries = append(l.entries, raft.AppendConfiguration(nil, &next))
	l.elections = append(l.elections, raft.Entry{Index: index, Term: term, Type: raft.EntryConfiguration})
	l.advance(l.machine, index)
}

func (l *testLog) raiseClusterVersion(clusterVersion version.Cluster) {
	l.entries = append(l.entries, raft.AppendConfiguration(nil, &raft.Configuration{Members: []raft.Member{{ID: 1}}, Version: clusterVersion}))
	l.configurationIndex = l.getLastIndex()
	l.advance(l.machine, l.configurationIndex)
}

func (l *testLog) commit(command state.Command) {
	index := l.getLastIndex() + 1
	l.entries = append(l.entries, state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 1, Sequence: index, Floor: index}, []state.Command{command}))
	l.advance(l.machine, index)
}

// advance applies entries to a machine without storage.
func (l *testLog) advance(machine *state.Machine, lastIndex uint64) {
	for index := machine.Applied().Index + 1; index <= lastIndex; index++ {
		_, err := machine.Apply(l.getEntry(index), 0)
		require.NoError(l.t, err)
	}
}

func (l *testLog) makeRandomBytes(length int) []byte {
	value := make([]byte, length)
	for i := range value {
		value[i] = byte(l.random.Uint32())
	}
	return value
}

func makeKey(number int) []byte { return fmt.Appendf(nil, "key/%06d", number) }

// commitPuts writes incompressible values to the keys [firstKey, endKey).
func (l *testLog) commitPuts(firstKey, endKey, valueBytes int) {
	for number := firstKey; number < endKey; number++ {
		l.commit(state.NewPutCommand(&pb.PutRequest{Key: makeKey(number), Value: l.makeRandomBytes(valueBytes)}))
	}
}

func (l *testLog) commitRandom(keyCount, compactionPercent int) {
	random, store := l.random, l.machine.Store()
	number := random.IntN(1 + random.IntN(keyCount))
	put := &pb.PutRequest{Key: makeKey(number), Value: bytes.Repeat(l.makeRandomBytes(random.IntN(60)), 1+random.IntN(4))}
	if random.IntN(5) == 0 {
		put.Lease = 1 + random.Int64N(8)
	}
	if random.IntN(10) == 0 {
		put.Value, put.IgnoreValue = nil, true
	}
	deletion := &pb.DeleteRangeRequest{Key: makeKey(number + 1), RangeEnd: makeKey(number + 2 + random.IntN(4))}
	switch choice := random.IntN(100); {
	case choice < compactionPercent:
		l.commit(state.NewCompactCommand(store.Revision() - random.Int64N(1+random.Int64N(store.Revision()-max(store.CompactRevision(), 0)+1))))
	case choice < 15:
		l.commit(state.NewLeaseGrantCommand(1+random.Int64N(8), 60))
	case choice < 18:
		l.commit(state.NewLeaseRevokeCommand(1 + random.Int64N(8)))
	case choice < 24:
		l.commit(state.NewDeleteRangeCommand(deletion))
	case choice < 30:
		l.commit(state.NewTxnCommand(&pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}, {Request: &pb.RequestOp_RequestPut{RequestPut: put}},
		}}))
	default:
		l.commit(state.NewPutCommand(put))
	}
}

// testMember is a machine on storage with tiny segments and a simulated disk.
type testMember struct {
	t        testing.TB
	config   storage.Config
	disk     *vfs.Memory
	storage  *storage.Storage
	receiver *Receiver
	now      time.Duration
	writeID  uint64
}

func newTestMember(t testing.TB) *testMember {
	m := &testMember{t: t, disk: vfs.NewMemory()}
	m.config = storage.Config{
		FS: m.disk, Directory: "/data", Now: func() time.Duration { return m.now },
		Machine:      state.Config{Store: mvcc.Config{RecentHistoryBytes: 600, BatchKeys: 4, StepBytes: 2048}},
		SegmentBytes: 16 << 10, MinReplayBytes: 32 << 10, StepBytes: 2048,
	}
	m.open()
	require.NoError(t, m.storage.WriteIdentity([]byte("member")))
	t.Cleanup(func() { m.storage.CloseWithoutFlush() })
	return m
}

func (m *testMember) getMachine() *state.Machine { return m.storage.Machine() }

func (m *testMember) open() {
	m.config.RunID++
	var err error
	m.storage, err = storage.Open(m.config)
	require.NoError(m.t, err)
	if reason := m.storage.GetQuarantineReason(); reason != "" {
		m.t.Fatal(reason)
	}
	m.storage.TakeRestored()
	m.receiver = NewReceiver(ReceiverConfig{Machine: m.getMachine(), ApplyTransfer: m.storage.ApplyTransfer, SmallRoundBytes: 1000})
}

func (m *testMember) losePower(random *rand.Rand) {
	m.storage.CloseWithoutFlush()
	m.disk.LosePower(random)
	m.open()
}

func (m *testMember) sync() {
	for {
		hasBatch, err := m.storage.WriteBatch()
		require.NoError(m.t, err)
		if !hasBatch {
			return
		}
		_, err = m.storage.SyncBatch()
		require.NoError(m.t, err)
	}
}

func (m *testMember) maintain(stepCount int) {
	m.now += time.Minute
	for range stepCount {
		m.sync()
		didWork, err := m.storage.Maintain()
		require.NoError(m.t, err)
		if !didWork {
			return
		}
	}
}

// follow appends and applies the entries of log up to lastIndex.
func (m *testMember) follow(log *testLog, lastIndex uint64) {
	for index := m.getMachine().Applied().Index + 1; index <= lastIndex; index++ {
		entry := log.getEntry(index)
		m.writeID++
		m.storage.Append(&raft.HardState{Term: 1}, []*raft.Entry{entry}, m.writeID)
		_, err := m.getMachine().Apply(entry, 0)
		require.NoError(m.t, err)
	}
}

// transfer runs one stream for at most maxResponses and returns its bytes.
func (m *testMember) transfer(source *Source, maxResponses int, afterResponse func()) (byteCount int) {
	stream := source.Open(m.receiver.NextRequest())
	defer stream.Close()
	for range maxResponses {
		message, _ := stream.Next()
		byteCount += len(message)
		isLast, err := m.receiver.HandleResponse(m.now, message)
		if !errors.Is(err, ErrRejected) {
			require.NoError(m.t, err)
		}
		if isLast {
			break
		}
		afterResponse()
	}
	return byteCount
}

var allKeys = []byte{0}

func selectAll([]byte) (isSelected, needsPrevious bool) { return true, true }

// compareAt requires that reads from revision give the same outcome as on
// expected, or say that the history is not available.
func compareAt(t testing.TB, actual, expected *mvcc.Store, revision int64) {
	t.Helper()
	for _, read := range []func(*mvcc.Store) (proto.Message, error){
		func(store *mvcc.Store) (proto.Message, error) {
			return store.Range(&pb.RangeRequest{Key: allKeys, RangeEnd: allKeys, Revision: revision, Limit: revision % 2 * 5})
		},
		func(store *mvcc.Store) (proto.Message, error) {
			events, _, err := store.ReadChanges(mvcc.ChangeQuery{FromRevision: revision, ToRevision: revision + 3, Select: selectAll})
			return &pb.WatchResponse{Events: events}, err
		},
	} {
		actualResult, err := read(actual)
		if errors.Is(err, mvcc.ErrHistoryUnavailable) && !actual.HasCompleteHistory() {
			continue
		}
		expectedResult, expectedErr := read(expected)
		if !errors.Is(err, expectedErr) || err == nil && !proto.Equal(actualResult, expectedResult) {
			t.Fatalf("revision %d:\nactual   %v, %v\nexpected %v, %v", revision, actualResult, err, expectedResult, expectedErr)
		}
	}
}

func requireSameState(t testing.TB, actual, expected *state.Machine) {
	t.Helper()
	actualHash, err := actual.Store().HashKV(0)
	require.NoError(t, err)
	expectedHash, err := expected.Store().HashKV(0)
	require.NoError(t, err)
	if actualHash != expectedHash || actual.Store().Hash() != expected.Store().Hash() {
		t.Fatalf("HashKV = %+v, expected %+v", actualHash, expectedHash)
	}
	if !bytes.Equal(state.AppendCapture(nil, actual.Capture()), state.AppendCapture(nil, expected.Capture())) {
		t.Fatal("the metadata differs")
	}
}
