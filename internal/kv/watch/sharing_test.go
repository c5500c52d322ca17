package watch

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// Streams resume on one range, each with its own start revision and options.
func TestResumedStreamsShareReadsOfAWideRange(t *testing.T) {
	const streamCount, keyCount, writeCount, eventInterval = 400, 5000, 20_000, 1000
	for name, isSeekable := range map[string]bool{"seek": true, "scan": false} {
		t.Run(name, func(t *testing.T) {
			source, random := &countingSource{Store: newStore(t)}, rand.New(rand.NewPCG(1, 1))
			rangeKeyCount := keyCount
			if !isSeekable {
				rangeKeyCount += writeCount
			}
			for i := range rangeKeyCount {
				putObject(t, source.Store, i, []byte("old"))
			}
			firstRevision := source.Revision() + 1
			var revisions []int64
			for i := range writeCount {
				if i%eventInterval != 0 {
					putObject(t, source.Store, rangeKeyCount, testValue)
					continue
				}
				putObject(t, source.Store, i/eventInterval, []byte("new"))
				revisions = append(revisions, source.Revision())
			}
			readCount := 0
			hub := NewHub(Config{Source: overtakenSource{source, func(mvcc.ChangeQuery) { readCount++ }}})
			streams, requests := make([]*Stream, streamCount), make([]*pb.WatchCreateRequest, streamCount)
			for i := range streams {
				requests[i] = &pb.WatchCreateRequest{
					Key: formatObjectKey(0), RangeEnd: formatObjectKey(rangeKeyCount), StartRevision: firstRevision + random.Int64N(writeCount), PrevKv: i%2 == 0,
				}
				if i%5 == 0 {
					requests[i].Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
				}
				streams[i] = hub.NewStream(nil)
				streams[i].Create(requests[i])
			}
			runSteps(t, hub)
			maxChangeCount := 2 * writeCount
			if isSeekable {
				maxChangeCount = 2 * DefaultMaxStepChanges
			}
			if source.changeCount > maxChangeCount || readCount > streamCount/8 || hub.Stats().LaggingWatchers > 0 {
				t.Errorf("changeCount=%d readCount=%d stats=%+v, expected at most %d changes and %d reads", source.changeCount, readCount, hub.Stats(), maxChangeCount, streamCount/8)
			}
			for i, stream := range streams {
				var actual, expected []string
				isRevoked := i%7 == 0
				if isRevoked {
					stream.Revoke(func(keyrange.Range) error { return errors.New("denied") })
				}
				for _, revision := range revisions {
					if revision >= requests[i].StartRevision && len(requests[i].Filters) == 0 && !isRevoked {
						expected = append(expected, fmt.Sprintf("%d new %s", revision, map[bool]string{true: "old"}[requests[i].PrevKv]))
					}
				}
				for _, response := range receiveAll(t, stream) {
					for _, event := range response.Events {
						actual = append(actual, fmt.Sprintf("%d %s %s", event.Kv.ModRevision, event.Kv.Value, event.PrevKv.GetValue()))
					}
				}
				stream.Close()
				if !slices.Equal(actual, expected) {
					t.Fatalf("watch %v received %q, expected %q", requests[i], actual, expected)
				}
			}
			checkEmpty(t, hub)
		})
	}
}

func countEvents(responses []*pb.WatchResponse) (count int) {
	for _, response := range responses {
		count += len(response.Events)
	}
	return count
}

func TestStuckStreamDoesNotStopASharedRead(t *testing.T) {
	const writeCount = 200
	for _, requiresScan := range []bool{false, true} {
		source, stuck := newTestStream(Config{MaxStreamBytes: 8 << 10, MaxStepChanges: 4})
		source.requiresScan = requiresScan
		for range writeCount {
			source.write(testValue, "a")
		}
		runSteps(t, stuck.hub)
		reading := stuck.hub.NewStream(nil)
		stuck.Create(newRequest("a", 2))
		reading.Create(newRequest("a", 2))
		if count := countEvents(receiveAll(t, reading)); count != writeCount || stuck.hub.Stats().LaggingWatchers != 1 {
			t.Errorf("requiresScan=%t: %d of %d events, stats=%+v", requiresScan, count, writeCount, stuck.hub.Stats())
		}
		if count := countEvents(receiveAll(t, stuck)); count != writeCount {
			t.Errorf("requiresScan=%t: the stuck stream got %d of %d events", requiresScan, count, writeCount)
		}
	}
}

func TestUnreadableValueStopsOnlyItsReadersInASharedScan(t *testing.T) {
	store := newFaultyStore(t)
	store.putKeys(t, "a", "b")
	store.putKeys(t, "a")
	store.readError = syscall.EMFILE
	hub := NewHub(Config{Source: store})
	delayed, otherKey, laterStart := hub.NewStream(nil), hub.NewStream(nil), hub.NewStream(nil)
	delayed.Create(newRequest("a", 2))
	delayed.Create(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 3, PrevKv: true})
	otherKey.Create(newRequest("b", 2))
	laterStart.Create(newRequest("a", 3))
	for range 10 {
		if _, err := hub.Replay(t.Context()); err != nil && !errors.Is(err, syscall.EMFILE) {
			t.Fatal(err)
		}
	}
	if stats := hub.Stats(); stats.LaggingWatchers != 2 || stats.Events != 2 {
		t.Errorf("stats=%+v, expected 2 lagging watchers and 2 events", stats)
	}
	store.readError = nil
	expectResponses(t, otherKey, "0@3 created", "0@2 PUT:b@2")
	expectResponses(t, laterStart, "0@3 created", "0@3 PUT:a@3")
	if count := countEvents(receiveAll(t, delayed)); count != 3 {
		t.Errorf("the delayed stream got %d events, expected 3", count)
	}
}

// A scan still has the reader of a canceled watch when another watch takes its row.
func TestReusedRowGetsNoEventOfItsFormerWatch(t *testing.T) {
	source, stream := newTestStream(Config{MaxStepChanges: 1})
	source.requiresScan = true
	for _, key := range []string{"secret", "secret", "public"} {
		source.write(testValue, key)
	}
	runSteps(t, stream.hub)
	stream.Create(newRequest("secret", 2))
	stream.hub.NewStream(nil).Create(newRequest("secret", 2))
	row := stream.watchers.find(stream.hub, 0).row
	if _, err := stream.hub.Replay(t.Context()); err != nil {
		t.Fatal(err)
	}
	stream.Cancel(0)
	drainStream(stream)
	stream.Create(newRequest("public", 2))
	if stream.watchers.find(stream.hub, 1).row != row {
		t.Fatalf("row %d was not reused", row)
	}
	stream.hub.nextStepKind.Store(uint32(stepSweep))
	expectResponses(t, stream, "1@4 created", "1@4 PUT:public@4")
}

// With this many keys, some have equal hashes.
func TestKeysOfAnyLengthAndHashAreFoundAndReleased(t *testing.T) {
	const watchCount = 300_000
	_, stream := newTestStream(Config{})
	hub := stream.hub
	buildKey := func(i int) []byte {
		if i < 2*largeBoundsBytes {
			return bytes.Repeat([]byte("k"), i+1)
		}
		return fmt.Append(nil, i)
	}
	ids := make([]bucketID, watchCount)
	for i := range ids {
		ids[i] = hub.live.insert(keyrange.Range{Key: buildKey(i)}, 0)
	}
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(watchCount) {
		if matches := hub.live.appendMatches(nil, buildKey(i)); !slices.Equal(matches, ids[i:i+1]) {
			t.Fatalf("key %d matches buckets %v, expected %d", i, matches, ids[i])
		}
		hub.live.remove(ids[i])
	}
	stream.Close()
	checkEmpty(t, hub)
}

func TestEventIsStoredOnceForAllStreams(t *testing.T) {
	const streamCount, valueBytes = 100, 1 << 20
	source, first := newTestStream(Config{})
	for range streamCount {
		first.hub.NewStream(nil).Create(newRequest("a", 0))
	}
	source.write(make([]byte, valueBytes), "a")
	runSteps(t, first.hub)
	if stats := first.hub.Stats(); stats.Events != streamCount || stats.QueuedBytes/valueBytes != 1 {
		t.Errorf("stats=%+v, expected %d events in about %d bytes", stats, streamCount, valueBytes)
	}
}

func TestIdleStreamIsOneSmallObject(t *testing.T) {
	const streamCount, watchCount, maxStreamBytes = 4000, 30_000, 2500
	store := newStore(t)
	// The store's change ring does not grow with the streams, so it is created before the measurement.
	if _, _, err := store.ReadChanges(mvcc.ChangeQuery{IsTail: true}); err != nil {
		t.Fatal(err)
	}
	before := measureHeap()
	hub := NewHub(Config{Source: store})
	streams := createFleet(hub, streamCount, watchCount, 0)
	putObject(t, store, commonKeyIndex, testValue)
	runSteps(t, hub)
	drainStreams(streams)
	after := measureHeap()
	byteCount, objectCount := int64(after.HeapAlloc-before.HeapAlloc), int64(after.HeapObjects-before.HeapObjects)
	if hub.Stats().Events != streamCount || byteCount > streamCount*maxStreamBytes || objectCount > streamCount*3/2 {
		t.Errorf("%d streams take %d bytes in %d objects after %d events", streamCount, byteCount, objectCount, hub.Stats().Events)
	}
}
