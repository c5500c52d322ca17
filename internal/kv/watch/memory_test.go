package watch

import (
	"errors"
	"fmt"
	"io"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func newWideRequest(startRevision int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{RangeEnd: []byte{0}, StartRevision: startRevision, PrevKv: true}
}

func TestReplaysAtDifferentRevisionsStayWithinMaxTotalBytes(t *testing.T) {
	const maxTotalBytes, streamCount, writeCount = 4 << 20, 100, 400
	source, healthy := newTestStream(Config{MaxTotalBytes: maxTotalBytes, MaxStepBytes: 256 << 10})
	hub, streams := healthy.hub, []*Stream(nil)
	for i := range writeCount {
		source.write(make([]byte, 4096), fmt.Sprint(i))
	}
	healthy.Create(newRequest("healthy", 0))
	receiveAll(t, healthy)
	for i := range streamCount {
		streams = append(streams, hub.NewStream(nil))
		streams[i].Create(newWideRequest(int64(2 + i)))
		source.write(testValue, "healthy")
		expectResponses(t, healthy, fmt.Sprintf("0@%d PUT:healthy@%[1]d", source.Revision()))
		if stats := hub.Stats(); stats.QueuedBytes > maxTotalBytes {
			t.Fatalf("stats=%+v with %d streams, expected at most %d queued bytes", stats, i+1, maxTotalBytes)
		}
	}
	for i, stream := range streams {
		if count, expected := countEvents(receiveAll(t, stream)), writeCount+streamCount-i; count != expected {
			t.Fatalf("stream %d has %d events, expected %d", i, count, expected)
		}
	}
}

func TestOldestBacklogIsUnloadedFirst(t *testing.T) {
	source, recent := newTestStream(Config{MaxTotalBytes: 1 << 20})
	old := recent.hub.NewStream(nil)
	recent.Create(newRequest("recent", 0))
	old.Create(newRequest("old", 0))
	receiveAll(t, recent)
	source.write(make([]byte, 400<<10), "old")
	runSteps(t, old.hub)
	source.write(make([]byte, 200<<10), "recent")
	runSteps(t, old.hub)
	if old.queue.eventCount != 0 || recent.queue.eventCount != 1 {
		t.Errorf("the old backlog holds %d events and the recent one %d, expected 0 and 1", old.queue.eventCount, recent.queue.eventCount)
	}
}

// startLargeMessage returns a message of 40 events, and its first 30,000 bytes.
func startLargeMessage(t *testing.T) (*fakeSource, *Stream, *EventReader, []byte) {
	source, stream := newTestStream(Config{})
	stream.Create(newWideRequest(0))
	receiveAll(t, stream)
	for i := range 40 {
		source.write(fmt.Appendf(nil, "%4000d", i), fmt.Sprint(i))
	}
	runSteps(t, stream.hub)
	message, err := stream.NextMessage(func(*pb.ResponseHeader) {}, func() bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	start, err := io.ReadAll(io.LimitReader(message.Rest, 30_000))
	if err != nil {
		t.Fatal(err)
	}
	return source, stream, message.Rest, append(message.Head.Data, start...)
}

func TestMessageContinuesAfterItsEventsAreUnloaded(t *testing.T) {
	source, stream, reader, start := startLargeMessage(t)
	stream.unloadQueue()
	if queuedBytes := stream.hub.Stats().QueuedBytes; queuedBytes != responseOverheadBytes {
		t.Errorf("queuedBytes=%d after the unload, expected one response without events", queuedBytes)
	}
	rest, err := io.ReadAll(reader)
	response, expected := &pb.WatchResponse{}, modelWatch{request: newWideRequest(0), nextRevision: 2}
	err = errors.Join(err, proto.Unmarshal(append(start, rest...), response))
	if err = errors.Join(err, expected.advance(source, response.Events, source.Revision())); err != nil {
		t.Error(err)
	}
}

func TestMessageFailsIfItsUnloadedEventsAreCompacted(t *testing.T) {
	source, stream, reader, _ := startLargeMessage(t)
	stream.unloadQueue()
	source.compact(source.Revision())
	if _, err := io.ReadAll(reader); !errors.Is(err, ErrUnreadable) {
		t.Errorf("err=%v, expected ErrUnreadable", err)
	}
	stream.Close()
	checkEmpty(t, stream.hub)
}

func TestWatchesBeyondMaxWatcherBytesAreRejected(t *testing.T) {
	_, stream := newTestStream(Config{MaxWatcherBytes: 2*watcherOverheadBytes + 100})
	stream.Create(newRequest("a", 0))
	stream.Create(newRequest(string(make([]byte, 200)), 0))
	stream.Cancel(0)
	expectResponses(t, stream, "0@1 created", "-1@1 created canceled("+reasonTooManyWatches+")", "0@1 canceled()")
	stream.Create(newRequest(string(make([]byte, 200)), 0))
	expectResponses(t, stream, "1@1 created")
}

func TestStreamThatLeaksWatchesLeavesMemoryForOthers(t *testing.T) {
	const maxWatchCount = 1000
	_, leaking := newTestStream(Config{MaxWatcherBytes: maxWatchCount * (watcherOverheadBytes + 1)})
	for range maxWatchCount {
		leaking.Create(newRequest("a", 0))
	}
	if count := leaking.hub.Stats().Watchers; count < maxWatchCount*3/4 {
		t.Errorf("a sole stream has %d watches, expected three quarters of %d", count, maxWatchCount)
	}
	other := leaking.hub.NewStream(nil)
	other.Create(newRequest("a", 0))
	expectResponses(t, other, "0@1 created")
}
