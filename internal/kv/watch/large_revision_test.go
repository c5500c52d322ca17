package watch

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// writeLargeRevision returns a stream whose one watch has a large revision queued, at revision 2.
func writeLargeRevision(t *testing.T) (*fakeSource, *Stream) {
	source, stream := newTestStream(Config{MaxStepChanges: 2})
	stream.Create(newWideRequest(0))
	receiveAll(t, stream)
	source.write(nil, strings.Split("abcdefghijkl", "")...)
	source.write(testValue, "l")
	runSteps(t, stream.hub)
	if stream.hub.Stats().Events != 1 {
		t.Errorf("stats=%+v, expected no queued event of the large revision", stream.hub.Stats())
	}
	return source, stream
}

func TestLargeRevisionSurvivesCompaction(t *testing.T) {
	source, stream := writeLargeRevision(t)
	source.compact(source.Revision())
	if count := countEvents(receiveAll(t, stream)); count != 13 || source.retainedRevision != source.Revision()+1 {
		t.Errorf("eventCount=%d retainedRevision=%d, expected 13 events and no retained revision", count, source.retainedRevision)
	}
}

func TestLargeRevisionReachesNarrowWatchWithoutReplay(t *testing.T) {
	source, wide := newTestStream(Config{MaxStepChanges: 2})
	narrow := wide.hub.NewStream(nil)
	wide.Create(newWideRequest(0))
	narrow.Create(newRequest("l", 0))
	source.write(nil, strings.Split("abcdefghijkl", "")...)
	source.write(testValue, "l")
	for wide.hub.Dispatch() {
	}
	eventCount := 0
	for response := new(pb.WatchResponse); receiveNext(t, narrow, response); {
		eventCount += len(response.Events)
	}
	if eventCount != 2 {
		t.Errorf("eventCount=%d while the wide watch is unread, expected 2", eventCount)
	}
}

func TestStuckStreamRetainsALargeRevisionForABoundedTime(t *testing.T) {
	source, stream := writeLargeRevision(t)
	stream.Cancel(0)
	for range maxRetentionAge {
		stream.hub.releaseIdle()
	}
	source.compact(source.Revision())
	expectResponses(t, stream, "0@0 canceled() compacted=3", "0@3 canceled()")
}

func TestStreamsShareTheChunksOfALargeRevision(t *testing.T) {
	source, first := writeLargeRevision(t)
	second := first.hub.NewStream(nil)
	second.Create(newWideRequest(2))
	receiveAll(t, first)
	readCount := source.readCount
	if count := countEvents(receiveAll(t, second)); count != 13 || source.readCount != readCount {
		t.Errorf("the second stream got %d events with %d reads, expected 13 with none", count, source.readCount-readCount)
	}
}

func TestRevisionWithManyMatchesIsLarge(t *testing.T) {
	const watchCount, keyCount = 600, 500
	source, stream := newTestStream(Config{})
	var keys []string
	for i := range keyCount {
		keys = append(keys, strconv.Itoa(i))
	}
	for _, startRevision := range []int64{0, 2} { // for the dispatcher, and for a replay
		for range watchCount {
			stream.Create(newWideRequest(startRevision))
		}
		if startRevision == 0 {
			source.write(nil, "before")
			source.write(nil, keys...)
			source.write(nil, "after")
		}
		runSteps(t, stream.hub)
		if stream.queue.eventCount != 2*watchCount {
			t.Errorf("startRevision=%d: the queue refers to %d events, expected %d", startRevision, stream.queue.eventCount, 2*watchCount)
		}
		if count := countEvents(receiveAll(t, stream)); count != watchCount*(keyCount+2) {
			t.Errorf("startRevision=%d: eventCount=%d, expected %d", startRevision, count, watchCount*(keyCount+2))
		}
	}
}

func TestLargeRevisionsMatchLinearScan(t *testing.T) {
	largeCount := 0
	for seed := range uint64(60) {
		random, source := rand.New(rand.NewPCG(seed, 0)), newFakeSource()
		hub := NewHub(Config{Source: source, MaxStepChanges: 1 + random.IntN(3), MaxStreamBytes: 2000 << random.IntN(8)})
		client := newModelClient(source, hub, map[string]int{})
		for range 300 {
			switch random.IntN(10) {
			case 0:
				source.write(testValue, strings.Split("abcdefghijkl", "")[random.IntN(6):]...)
			case 1:
				writeRandom(random, source)
				source.compact(source.Revision() - random.Int64N(30))
			case 2, 3, 4:
				hub.Dispatch()
				largeCount += len(hub.retainedRevisions)
			case 5, 6:
				if _, err := hub.Replay(t.Context()); err != nil {
					t.Fatal(err)
				}
			case 7:
				client.sendRandom(random)
			default:
				for i := random.IntN(12); i >= 0 && client.receive(t); i-- {
				}
			}
		}
		client.checkComplete(t)
		client.stream.Close()
		checkEmpty(t, hub)
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	if largeCount < 100 {
		t.Errorf("only %d large revisions were checked", largeCount)
	}
}
