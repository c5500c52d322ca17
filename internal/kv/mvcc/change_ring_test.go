package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/testing/require"
)

func makeTailQuery(fromRevision int64) ChangeQuery {
	return ChangeQuery{FromRevision: fromRevision, IsTail: true, Select: func([]byte) (bool, bool) { return true, true }}
}

// newTailedStore returns a store whose change ring exists.
func newTailedStore(t *testing.T, config Config) testStore {
	s := newTestStore(t, config)
	s.getChangeRing()
	return s
}

// readWithoutLock fails unless query succeeds while the store is locked.
func (s testStore) readWithoutLock(t *testing.T, query ChangeQuery) (events []*mvccpb.Event, nextRevision int64) {
	t.Helper()
	s.mutex.Lock()
	timer := time.AfterFunc(10*time.Second, s.mutex.Unlock)
	events, nextRevision, err := s.ReadChanges(query)
	if !timer.Stop() {
		t.Fatalf("the read from revision %d waited for the store's lock", query.FromRevision)
	}
	s.mutex.Unlock()
	require.NoError(t, err)
	return events, nextRevision
}

// requireIndexEvents compares events with the index's for the revisions [fromRevision, nextRevision).
func (s testStore) requireIndexEvents(t *testing.T, events []*mvccpb.Event, fromRevision, nextRevision int64) {
	t.Helper()
	query := makeTailQuery(fromRevision)
	query.IsTail, query.ToRevision = false, nextRevision-1
	expected, _, err := s.ReadChanges(query)
	requireSameOutcome(t, nil, &pb.WatchResponse{Events: events}, &pb.WatchResponse{Events: expected}, nil, err)
}

// requireTailRead reads from fromRevision, and expects the index's events up to expectedNext.
func (s testStore) requireTailRead(t *testing.T, fromRevision, expectedNext int64, isFromRing bool) {
	t.Helper()
	var events []*mvccpb.Event
	var nextRevision int64
	var err error
	if isFromRing {
		events, nextRevision = s.readWithoutLock(t, makeTailQuery(fromRevision))
	} else {
		events, nextRevision, err = s.ReadChanges(makeTailQuery(fromRevision))
	}
	if err != nil || nextRevision != expectedNext {
		t.Fatalf("read from revision %d ended at %d with %v, expected %d", fromRevision, nextRevision, err, expectedNext)
	}
	s.requireIndexEvents(t, events, fromRevision, nextRevision)
}

func TestTailReadNeedsNoLock(t *testing.T) {
	s := newTailedStore(t, Config{})
	s.mustApply(t, makePut("a", "1"), makePut("b", strings.Repeat("compressible", 100)))
	s.mustApply(t, makePut("a", ""))
	s.mustApply(t, makePut("a", "2"), makePut("a", "3"))
	s.mustApply(t, makeDelete("a", "c"))
	s.mustApply(t, makePut("b", "4"))
	s.requireTailRead(t, 2, 7, true)
	// The dispatcher can shorten a page, and then reads its rest again.
	s.requireTailRead(t, 4, 7, true)
}

func TestTailReadKeepsEvictedValues(t *testing.T) {
	s := newTailedStore(t, Config{RecentHistoryBytes: 300})
	for i := range 10 {
		s.mustApply(t, makePut("a", fmt.Sprint(i)))
	}
	events, nextRevision := s.readWithoutLock(t, makeTailQuery(2))
	if s.log.readCount != 0 || len(events) != 10 {
		t.Fatalf("%d events took %d disk reads, expected 10 without any", len(events), s.log.readCount)
	}
	s.requireIndexEvents(t, events, 2, nextRevision)
}

func TestTailReadReturnsToRingAfterOverflow(t *testing.T) {
	s := newTailedStore(t, Config{ChangeRingBytes: minRingEntries * ringBytesPerEntry})
	putKeys := func(count int) {
		for i := range count {
			s.mustApply(t, makePut(fmt.Sprint(i%7), fmt.Sprint(s.Revision())))
		}
	}
	putKeys(100)
	s.requireTailRead(t, 2, 2+minRingEntries, true)
	s.requireTailRead(t, 2+minRingEntries, 102, false)
	putKeys(5)
	s.requireTailRead(t, 90, 102, false)
	s.requireTailRead(t, 102, 107, true)
}

func TestTailReadCrossesLargeRevisionsAndGaps(t *testing.T) {
	s := newTailedStore(t, Config{ChangeRingBytes: 4096})
	s.mustApply(t, makePut("a", "1"))
	s.mustApply(t, makePut("a", "2"), makePut("b", "2"), makePut("c", "2"), makePut("d", "2"), makePut("e", "2"))
	s.mustApply(t, makePut("a", "3"))
	s.mustApply(t, makePut(strings.Repeat("k", 600), "4"), makePut("a", "4"))
	s.mustApply(t, makePut("a", "5"))
	s.SkipRevisions(1000)
	s.mustApply(t, makePut("a", "6"))
	revisions := []int64{2, 3, 4, 5, 6, 7, 1001, 1002}
	for i, revision := range revisions[:len(revisions)-1] {
		s.requireTailRead(t, revision, revisions[i+1], i%2 == 0)
	}
}

func beginTestImport(t *testing.T, receiver testStore) {
	source := receiver.restart(t)
	source.mustApply(t, makePut("b", "1"))
	view, request := source.OpenView(), receiver.transfer.MakeImportRequest()
	defer view.Close()
	chunk, _, err := view.AppendTransferChunk(nil, &request, 1<<20)
	require.NoError(t, err)
	address, _ := receiver.log.write(chunk)
	require.NoError(t, receiver.transfer.ImportChunk(chunk, address, true))
}

func TestTailReadFailsLikeIndexRead(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*testing.T, testStore)
		expected error
	}{
		"compaction": {func(t *testing.T, s testStore) { require.NoError(t, s.Compact(3)) }, rpctypes.ErrGRPCCompacted},
		"bump":       {func(_ *testing.T, s testStore) { s.BumpRevision(10) }, rpctypes.ErrGRPCCompacted},
		"close":      {func(_ *testing.T, s testStore) { s.Close() }, rpctypes.ErrGRPCStopped},
		"import":     {beginTestImport, ErrImporting},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTailedStore(t, Config{})
			s.mustApply(t, makePut("a", "1"))
			s.mustApply(t, makePut("a", "2"))
			test.change(t, s)
			if _, _, err := s.ReadChanges(makeTailQuery(2)); !errors.Is(err, test.expected) {
				t.Fatalf("error = %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestTailReadDetectsCorruptionInRing(t *testing.T) {
	s := newTailedStore(t, Config{})
	s.mustApply(t, makePut("a", "value"))
	data := s.getChangeRing().getBytes(s.getChangeRing().getEntry(0))
	data[len(data)-1] ^= 1
	s.requireTailRead(t, 2, 3, false)
	data[0] ^= 1
	defer func() {
		if message := fmt.Sprint(recover()); !strings.Contains(message, "damaged in memory") {
			t.Fatalf("panic = %s, expected one about the damaged key", message)
		}
	}()
	_, _, _ = s.ReadChanges(makeTailQuery(2))
}

// The ring is created while the applier runs, wraps and overflows, and each of its limits ends some reads.
func TestTailReadsBesideApplierMatchIndex(t *testing.T) {
	for seed := range uint64(12) {
		s := newTestStore(t, Config{ChangeRingBytes: 2048 << (seed % 8), BatchKeys: 2, RecentHistoryBytes: 1 << (seed % 3 * 8)})
		var applier sync.WaitGroup
		const lastRevision = 3000
		applier.Go(func() {
			g := generator{Rand: rand.New(rand.NewPCG(seed, 0)), keyCount: 20}
			for g.revision = 1; g.revision < lastRevision; g.revision = s.Revision() {
				if g.isOneIn(50) {
					s.DeleteLeaseKeys(1)
				}
				_, _ = s.apply(g.makeTxn(0)) // Some random transactions are invalid.
			}
		})
		random, buffer := rand.New(rand.NewPCG(seed, 1)), &ChangeBuffer{}
		for revision := int64(2); revision <= lastRevision; {
			query := makeTailQuery(revision)
			query.Buffer, query.MaxChanges, query.MaxBytes, query.MaxRevisionEvents = buffer, random.IntN(20), random.IntN(2000), random.IntN(8)
			events, nextRevision, err := s.ReadChanges(query)
			if errors.Is(err, ErrLargeRevision) {
				continue
			}
			require.NoError(t, err)
			s.requireIndexEvents(t, events, revision, nextRevision)
			revision = nextRevision
		}
		applier.Wait()
	}
}
