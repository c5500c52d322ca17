package watch

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

func formatObjectKey(index int) []byte { return fmt.Appendf(nil, "/registry/objects/%09d", index) }

func newStore(t testing.TB) *mvcc.Store {
	store := mvcc.New(mvcc.Config{})
	t.Cleanup(store.Close)
	return store
}

func putObject(t testing.TB, store *mvcc.Store, index int, value []byte) {
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: formatObjectKey(index), Value: value}}}
	if _, err := store.ApplyTxn(mvcc.AppendTxn(nil, &pb.TxnRequest{Success: []*pb.RequestOp{put}}), 0, mvcc.ApplyOptions{}); err != nil {
		t.Error(err)
	}
}

// countingSource counts the changes that reads of a store visit.
type countingSource struct {
	*mvcc.Store
	changeCount int
}

func (s *countingSource) ReadChanges(query mvcc.ChangeQuery) ([]*mvccpb.Event, int64, error) {
	selectKey := query.Select
	query.Select = func(key []byte) (isSelected, needsPrevious bool) {
		s.changeCount++
		return selectKey(key)
	}
	return s.Store.ReadChanges(query)
}

// Each stream has too many watches for one query, and key 0 has too many changes for one step.
func TestResumedWatchesVisitOnlyTheirOwnChanges(t *testing.T) {
	const streamCount, keysPerWatch, writeCount = 4, 3, 40_000
	const watchCount = streamCount * (maxReplayRanges + 1)
	source, random := &countingSource{Store: newStore(t)}, rand.New(rand.NewPCG(1, 1))
	expected, actual := map[int64][]int64{}, map[int64][]int64{}
	for range writeCount {
		keyIndex := random.IntN(watchCount*keysPerWatch) * min(random.IntN(4), 1)
		putObject(t, source.Store, keyIndex, testValue)
		watchID := int64(keyIndex/keysPerWatch + 1)
		expected[watchID] = append(expected[watchID], source.Revision())
	}
	hub := NewHub(Config{Source: source})
	for streamIndex := range streamCount {
		stream := hub.NewStream(nil)
		for i := streamIndex; i < watchCount; i += streamCount {
			stream.Create(&pb.WatchCreateRequest{
				WatchId: int64(i + 1), Key: formatObjectKey(i * keysPerWatch), RangeEnd: formatObjectKey((i + 1) * keysPerWatch), StartRevision: 2,
			})
		}
		for _, response := range receiveAll(t, stream) {
			for _, event := range response.Events {
				actual[response.WatchId] = append(actual[response.WatchId], event.Kv.ModRevision)
			}
		}
	}
	if !maps.EqualFunc(actual, expected, slices.Equal) {
		t.Error("the revisions of the events differ from those of the writes")
	}
	if maxCount := writeCount + DefaultMaxStepChanges; source.changeCount > maxCount {
		t.Errorf("replay visited %d changes, expected at most %d", source.changeCount, maxCount)
	}
}

// The watch is only 300 revisions behind, but those have 30,000 changes, and its range has more than 300 keys.
func TestWatchBehindLargeRevisionsVisitsOnlyItsOwnChanges(t *testing.T) {
	const revisionCount, putCount, watchedCount = 300, 100, 400
	source := &countingSource{Store: newStore(t)}
	hub := NewHub(Config{Source: source})
	hub.NewStream(nil).Create(newRequest("live", 0))
	for revision := range revisionCount {
		txn := new(pb.TxnRequest)
		for i := range putCount {
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: formatObjectKey(revision*putCount + i)}}})
		}
		if _, err := source.ApplyTxn(mvcc.AppendTxn(nil, txn), 0, mvcc.ApplyOptions{}); err != nil {
			t.Fatal(err)
		}
		hub.Dispatch()
	}
	stream, eventCount := hub.NewStream(nil), 0
	source.changeCount = 0
	stream.Create(&pb.WatchCreateRequest{Key: formatObjectKey(0), RangeEnd: formatObjectKey(watchedCount), StartRevision: 2})
	for _, response := range receiveAll(t, stream) {
		eventCount += len(response.Events)
	}
	if eventCount != watchedCount || source.changeCount != watchedCount {
		t.Errorf("eventCount=%d and changeCount=%d, expected %d", eventCount, source.changeCount, watchedCount)
	}
}

// overtakenSource calls afterRead after each read, as if the reader had been descheduled.
type overtakenSource struct {
	*countingSource
	afterRead func(mvcc.ChangeQuery)
}

func (s overtakenSource) ReadChanges(query mvcc.ChangeQuery) ([]*mvccpb.Event, int64, error) {
	defer s.afterRead(query)
	return s.countingSource.ReadChanges(query)
}

// The scan after the first seeks cannot reach the dispatcher. Later seeks must not
// add their watchers to it until it has too many ranges for the key index.
func TestOvertakenScanReturnsToSeeks(t *testing.T) {
	const watchCount, stepChanges, burstWrites = 3 * maxReplayRanges, 16, 1000
	source, hub, isOvertaken := &countingSource{Store: newStore(t)}, (*Hub)(nil), false
	writeBurst := func() {
		for range burstWrites {
			putObject(t, source.Store, watchCount, testValue)
		}
		hub.revision.Store(source.Revision()) // no live watcher matches
	}
	hub = NewHub(Config{MaxStepChanges: stepChanges, Source: overtakenSource{source, func(query mvcc.ChangeQuery) {
		if isOvertaken && (query.MaxRangeKeys == 0 || source.Revision() < 2*burstWrites) {
			writeBurst()
		}
	}}})
	writeBurst()
	stream := hub.NewStream(nil)
	for i := range watchCount {
		stream.Create(&pb.WatchCreateRequest{Key: formatObjectKey(i), StartRevision: 2})
	}
	isOvertaken = true
	for range 6 {
		if _, err := hub.Replay(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	isOvertaken, source.changeCount = false, 0
	receiveAll(t, stream)
	if source.changeCount > 0 || hub.Stats().LaggingWatchers > 0 {
		t.Errorf("replay scanned %d changes of another key, and %d watchers lag", source.changeCount, hub.Stats().LaggingWatchers)
	}
}

// BenchmarkResume resumes the watches of one member of five on a store that takes
// 37,500 skewed writes a second. An iteration ends when no watch lags.
func BenchmarkResume(b *testing.B) {
	const keyCount, watchCount, keysPerWatch, writeRate = 2_000_000, 150_000, 3, 37_500
	for _, test := range []struct{ streamCount, lagSeconds int }{{100, 2}, {100, 20}, {5000, 2}} {
		b.Run(fmt.Sprintf("streams=%d/lag=%ds", test.streamCount, test.lagSeconds), func(b *testing.B) {
			store, value := newStore(b), make([]byte, 64)
			for index := range keyCount {
				putObject(b, store, index, value)
			}
			zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, keyCount-1)
			writeSkewed := func() { putObject(b, store, int(zipf.Uint64()*7919%keyCount), value) }
			for range test.lagSeconds * writeRate {
				writeSkewed()
			}
			hub := NewHub(Config{Source: store})
			ctx, cancel := context.WithCancel(b.Context())
			var background sync.WaitGroup
			var maxWriteLag time.Duration
			background.Go(func() { hub.RunReplay(ctx) })
			background.Go(func() {
				for dueTime := time.Now(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
					for ; time.Since(dueTime) > 0 && ctx.Err() == nil; dueTime = dueTime.Add(time.Second / writeRate) {
						maxWriteLag = max(maxWriteLag, time.Since(dueTime))
						writeSkewed()
					}
					for hub.Dispatch() {
					}
				}
			})
			for b.Loop() {
				startRevision := store.Revision() - int64(test.lagSeconds*writeRate)
				streams := make([]*Stream, test.streamCount)
				for i := range streams {
					streams[i] = hub.NewStream(nil)
				}
				for i := range watchCount {
					first := i * (keyCount / watchCount)
					streams[i%len(streams)].Create(&pb.WatchCreateRequest{
						Key: formatObjectKey(first), RangeEnd: formatObjectKey(first + keysPerWatch), StartRevision: startRevision,
					})
				}
				for ; hub.Stats().LaggingWatchers > 0; time.Sleep(5 * time.Millisecond) {
					for _, stream := range streams {
						drainStream(stream)
					}
				}
				b.StopTimer()
				for _, stream := range streams {
					stream.Close()
				}
				b.StartTimer()
			}
			cancel()
			background.Wait()
			b.ReportMetric(maxWriteLag.Seconds()*1000, "max-write-lag-ms")
		})
	}
}
