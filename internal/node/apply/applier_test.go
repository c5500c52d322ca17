package apply

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	localIncarnation = 7
	testTerm         = 3
)

// fixture feeds an Applier with a real state machine, and records its callbacks.
type fixture struct {
	*Applier
	t          *testing.T
	machine    *state.Machine
	wakeFeeder chan struct{}
	lastIndex  uint64
	events     []string
	// log has the Data of all entries, at their addresses. readError, unless nil, fails ReadValue.
	log       []byte
	readError error
}

func newFixture(t *testing.T, memoryBytes int64) *fixture {
	f := &fixture{t: t, wakeFeeder: make(chan struct{}, 1), log: make([]byte, 1)}
	f.machine = state.NewMachine(state.Config{Store: mvcc.Config{Values: f, MemoryBytes: memoryBytes}})
	t.Cleanup(f.machine.Close)
	f.Applier = New(Config{
		Machine: f.machine, Incarnation: localIncarnation, WakeFeeder: f.wakeFeeder,
		LogApplied: func() { f.events = append(f.events, "log applied") },
		CompleteBatch: func(sequence uint64, results []state.Result) {
			if !f.HasBacklog() {
				t.Errorf("batch %d left the queue before its completion", sequence)
			}
			f.events = append(f.events, fmt.Sprintf("batch %d at revision %d", sequence, results[0].Revision))
		},
	})
	return f
}

func (f *fixture) ReadValue(address uint64, destination []byte) error {
	if f.readError == nil {
		copy(destination, f.log[address:])
	}
	return f.readError
}

func (f *fixture) newEntry(entryType raft.EntryType, data []byte) *raft.Entry {
	f.lastIndex++
	address := uint64(len(f.log))
	f.log = append(f.log, data...)
	return &raft.Entry{Index: f.lastIndex, Term: testTerm, Type: entryType, Data: data, Address: address}
}

// newBatch returns the next entry. Its sequence is its index.
func (f *fixture) newBatch(incarnation uint64, command state.Command) *raft.Entry {
	header := state.BatchHeader{Member: incarnation, Incarnation: incarnation, Sequence: f.lastIndex + 1, Floor: 1}
	return f.newEntry(raft.EntryCommand, state.AppendBatch(nil, header, []state.Command{command}))
}

// enqueueRemote enqueues one batch of another member for each command.
func (f *fixture) enqueueRemote(commands ...state.Command) {
	for _, command := range commands {
		f.Enqueue([]*raft.Entry{f.newBatch(localIncarnation+1, command)})
	}
}

// applyEntry calls ApplyNext, which must apply expectedIndex, or nothing if that is 0.
func (f *fixture) applyEntry(expectedIndex uint64) {
	f.t.Helper()
	entry, _, err := f.ApplyNext(nil)
	if err != nil || (entry == nil) != (expectedIndex == 0) || entry != nil && entry.Index != expectedIndex {
		f.t.Fatalf("entry=%+v, error=%v, expected index %d", entry, err, expectedIndex)
	}
}

// expectEvents checks the callbacks since its previous call.
func (f *fixture) expectEvents(expected ...string) {
	f.t.Helper()
	if !slices.Equal(f.events, expected) {
		f.t.Fatalf("events=%q, expected %q", f.events, expected)
	}
	f.events = nil
}

type waiterFunc func(error)

func (w waiterFunc) Finish(err error) { w(err) }

// newWaiter returns a Waiter that records name as an event.
func (f *fixture) newWaiter(name string) Waiter {
	return waiterFunc(func(err error) {
		if err != nil {
			f.t.Errorf("waiter %q finished with %v", name, err)
		}
		f.events = append(f.events, name)
	})
}

func newPut(key string) state.Command {
	return state.NewPutCommand(&pb.PutRequest{Key: []byte(key), Value: []byte("value")})
}

func takeSignal(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func TestEntriesAreAppliedInOrderAndCompleteLocalBatches(t *testing.T) {
	f := newFixture(t, 0)
	first, remote := f.newBatch(localIncarnation, newPut("a")), f.newBatch(localIncarnation+1, newPut("b"))
	duplicate := f.newEntry(raft.EntryCommand, first.Data)
	f.Enqueue([]*raft.Entry{first, remote, duplicate, f.newBatch(localIncarnation, newPut("c"))})
	if !takeSignal(f.ApplyNeeded()) {
		t.Fatal("Enqueue did not signal ApplyNeeded")
	}
	for _, index := range []uint64{1, 2, 3, 4, 0} {
		f.applyEntry(index)
	}
	f.expectEvents("batch 1 at revision 2", "batch 4 at revision 4")
	if f.HasBacklog() {
		t.Fatal("HasBacklog is true after the last entry")
	}
}

func TestConfigurationIsLoggedBeforeItsWaitersFinish(t *testing.T) {
	f := newFixture(t, 0)
	f.Enqueue([]*raft.Entry{f.newEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, raft.NewConfiguration([]raft.Member{{ID: 1}})))})
	f.AddWaiter(1, f.newWaiter("waiter"))
	f.applyEntry(1)
	f.expectEvents("log applied", "waiter")
}

func TestTakeProgressReturnsEachLeaseChangeOnce(t *testing.T) {
	f := newFixture(t, 0)
	f.enqueueRemote(state.NewLeaseGrantCommand(5, 60), state.NewLeaseRevokeCommand(5), state.NewLeaseGrantCommand(6, 60))
	f.applyEntry(1)
	f.applyEntry(2)
	progress, changes := f.TakeProgress()
	if progress != (Progress{2, testTerm}) || len(changes) != 2 || changes[0].IsRevoked || !changes[1].IsRevoked {
		t.Fatalf("progress=%+v, changes=%+v, expected index 2 with a grant and a revocation", progress, changes)
	}
	f.applyEntry(3)
	progress, changes = f.TakeProgress()
	if progress.Index != 3 || len(changes) != 1 || changes[0].ID != 6 {
		t.Fatalf("progress=%+v, changes=%+v, expected index 3 with the grant of lease 6", progress, changes)
	}
}

func TestWaiterFinishesOnceAtItsIndexUnlessRemoved(t *testing.T) {
	f := newFixture(t, 0)
	f.AddWaiter(3, f.newWaiter("removed"))
	f.RemoveWaiters(func(Waiter) bool { return true })
	f.AddWaiter(2, f.newWaiter("second"))
	f.AddWaiter(1, f.newWaiter("first"))
	f.RemoveWaiters(func(Waiter) bool { return false })
	f.enqueueRemote(newPut("a"), newPut("b"), newPut("c"))
	f.FinishAuthWaiters()
	f.expectEvents()
	f.applyEntry(1)
	f.expectEvents("first")
	f.applyEntry(2)
	f.expectEvents("second")
	f.AddWaiter(2, f.newWaiter("already applied"))
	f.expectEvents("already applied")
	f.applyEntry(3)
	f.expectEvents()
}

func TestAuthWaiterWaitsOnlyForAuthChanges(t *testing.T) {
	f := newFixture(t, 0)
	f.AddAuthWaiter(1, f.newWaiter("before its entry"))
	f.FinishAuthWaiters()
	f.expectEvents()
	f.enqueueRemote(newPut("a"))
	f.FinishAuthWaiters()
	f.AddAuthWaiter(1, f.newWaiter("after its entry"))
	f.expectEvents("before its entry", "after its entry")

	f.enqueueRemote(state.NewAuthCommand(auth.Change{Kind: auth.AddUser, User: "agent"}), newPut("b"))
	if index := f.GetAuthCommandIndex(); index != 2 {
		t.Fatalf("GetAuthCommandIndex=%d, expected 2", index)
	}
	f.AddAuthWaiter(3, f.newWaiter("after an auth change"))
	f.applyEntry(1)
	f.FinishAuthWaiters()
	f.expectEvents()
	f.applyEntry(2)
	f.FinishAuthWaiters()
	f.expectEvents("after an auth change")
}

func TestFeederWakesAtLowestRequestedIndex(t *testing.T) {
	f := newFixture(t, 0)
	f.enqueueRemote(newPut("a"), newPut("b"), newPut("c"))
	f.WakeFeederAt(2)
	f.WakeFeederAt(3)
	for offset, expected := range []bool{false, true, false} {
		f.applyEntry(uint64(offset + 1))
		if isWoken := takeSignal(f.wakeFeeder); isWoken != expected {
			t.Fatalf("after entry %d: isWoken=%t, expected %t", offset+1, isWoken, expected)
		}
	}
	f.WakeFeederAt(3)
	if !takeSignal(f.wakeFeeder) {
		t.Fatal("no notification for an index that is already applied")
	}
}

func TestEntryThatNeedsValueStaysFirst(t *testing.T) {
	f := newFixture(t, 1)
	// The value is incompressible, and exceeds the memory limit.
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	compare := &pb.Compare{Key: []byte("a"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}
	f.enqueueRemote(state.NewPutCommand(&pb.PutRequest{Key: []byte("a"), Value: value}), state.NewTxnCommand(&pb.TxnRequest{Compare: []*pb.Compare{compare}}))
	f.applyEntry(1)
	f.AddWaiter(2, f.newWaiter("waiter"))
	f.readError = errors.New("injected read error")
	_, _, err := f.ApplyNext(nil)
	if blocked := f.GetBlockedEntry(); !errors.Is(err, state.ErrValueNeeded) || blocked.Index != 2 || !errors.Is(blocked.Cause, err) {
		t.Fatalf("error=%v, blocked=%+v, expected ErrValueNeeded at index 2", err, blocked)
	}
	f.expectEvents()
	f.readError = nil
	f.applyEntry(2)
	f.expectEvents("waiter")
	if blocked := f.GetBlockedEntry(); blocked.Cause != nil {
		t.Fatalf("blocked=%+v after the entry was applied", blocked)
	}
}

func TestGapIsAnError(t *testing.T) {
	f := newFixture(t, 0)
	f.lastIndex++
	f.enqueueRemote(newPut("a"))
	_, _, err := f.ApplyNext(nil)
	if err == nil || !strings.Contains(err.Error(), "expected index 1") || f.GetBlockedEntry().Cause != nil {
		t.Fatalf("error=%v, blocked=%+v, expected an error that is not retried", err, f.GetBlockedEntry())
	}
}

func TestImportReplacesDiscardedEntries(t *testing.T) {
	f := newFixture(t, 0)
	f.Enqueue([]*raft.Entry{f.newBatch(localIncarnation, newPut("a")), f.newBatch(localIncarnation, newPut("b"))})
	f.AddWaiter(2, f.newWaiter("discarded index"))
	f.AddWaiter(10, f.newWaiter("after the import"))
	f.DiscardQueue()
	f.applyEntry(0)
	f.expectEvents()
	if index := f.machine.Applied().Index; index != 0 || f.HasBacklog() {
		t.Fatalf("applied index=%d, HasBacklog=%t, expected an unchanged machine and an empty queue", index, f.HasBacklog())
	}

	capture := f.machine.Capture()
	capture.Position, f.lastIndex = raft.Position{Index: 9, Term: testTerm}, 9
	f.machine.Install(capture)
	f.FinishImport()
	f.expectEvents("discarded index")
	if progress, _ := f.TakeProgress(); progress != (Progress{9, testTerm}) {
		t.Fatalf("progress=%+v, expected index 9", progress)
	}
	f.enqueueRemote(newPut("c"))
	f.applyEntry(10)
	f.expectEvents("after the import")
}

func TestIsFullCountsQueuedBytes(t *testing.T) {
	f := newFixture(t, 0)
	entry := &raft.Entry{Index: 1, Data: make([]byte, maxQueuedBytes/256)}
	f.Enqueue(slices.Repeat([]*raft.Entry{entry}, 256))
	isFullAtLimit := f.IsFull()
	f.Enqueue([]*raft.Entry{entry})
	isFullAboveLimit := f.IsFull()
	f.DiscardQueue()
	f.applyEntry(0)
	if isFullAtLimit || !isFullAboveLimit || f.IsFull() {
		t.Fatalf("IsFull is %t at the limit, %t above it and %t when empty", isFullAtLimit, isFullAboveLimit, f.IsFull())
	}
}

func TestConcurrentWaitersSeeTheirEntries(t *testing.T) {
	const entryCount = 1000
	f := newFixture(t, 0)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for f.machine.Applied().Index < entryCount {
			entry, _, err := f.ApplyNext(nil)
			if err != nil {
				t.Error(err)
				return
			}
			if entry == nil {
				<-f.ApplyNeeded()
			}
		}
	}()
	isCurrent := make(chan bool, 2*entryCount)
	for range entryCount {
		f.enqueueRemote(newPut("a"))
		index := f.lastIndex
		f.AddWaiter(index, waiterFunc(func(error) { isCurrent <- f.machine.Applied().Index >= index }))
	}
	<-done
	if len(isCurrent) != entryCount {
		t.Fatalf("%d waiters finished, expected %d", len(isCurrent), entryCount)
	}
	for range entryCount {
		if !<-isCurrent {
			t.Fatal("a waiter finished before its entry was applied")
		}
	}
}

// Bug 1181: the feeder recycles the Data of each entry that TakeProgress has reported.
func TestEntryIsInspectedBeforeItsProgressIsReported(t *testing.T) {
	f := newFixture(t, 0)
	f.enqueueRemote(newPut("a"))
	var inspectedIndexes []uint64
	_, _, err := f.ApplyNext(func(entry *raft.Entry) {
		inspectedIndexes = append(inspectedIndexes, entry.Index)
		if progress, _ := f.TakeProgress(); progress.Index != 0 || f.machine.Applied().Index != entry.Index {
			t.Errorf("progress=%+v and applied index %d, expected no progress and %d", progress, f.machine.Applied().Index, entry.Index)
		}
	})
	if err != nil || !slices.Equal(inspectedIndexes, []uint64{1}) {
		t.Errorf("inspectedIndexes=%v with error %v, expected [1]", inspectedIndexes, err)
	}
}
