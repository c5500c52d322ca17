package watch

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

func describeResponse(response *pb.WatchResponse) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d@%d", response.WatchId, response.Header.Revision)
	if response.Created {
		text.WriteString(" created")
	}
	if response.Canceled {
		fmt.Fprintf(&text, " canceled(%s)", response.CancelReason)
	}
	if response.CompactRevision != 0 {
		fmt.Fprintf(&text, " compacted=%d", response.CompactRevision)
	}
	for _, event := range response.Events {
		fmt.Fprintf(&text, " %s:%s@%d", event.Type, event.Kv.Key, event.Kv.ModRevision)
	}
	return text.String()
}

func expectResponses(t *testing.T, stream *Stream, expected ...string) {
	t.Helper()
	var actual []string
	for _, response := range receiveAll(t, stream) {
		actual = append(actual, describeResponse(response))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("responses=%q, expected %q", actual, expected)
	}
}

func newTestStream(config Config) (*fakeSource, *Stream) {
	source := newFakeSource()
	config.Source, config.FetchRemote = source, newRemoteFetcher(source)
	return source, NewHub(config).NewStream(nil)
}

func newRequest(key string, startRevision int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(key), StartRevision: startRevision}
}

var testValue = []byte("value")

func TestIDsAndRejections(t *testing.T) {
	_, stream := newTestStream(Config{})
	stream.Create(&pb.WatchCreateRequest{Key: []byte("a"), WatchId: 1})
	stream.Create(newRequest("a", 0))
	stream.Create(newRequest("", 0))
	stream.Create(&pb.WatchCreateRequest{Key: []byte("a"), WatchId: 2})
	stream.Create(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")})
	stream.Create(newRequest("a", -1))
	stream.Cancel(7)
	stream.Cancel(1)
	expectResponses(t, stream, "1@1 created", "0@1 created", "2@1 created",
		"-1@1 created canceled(mvcc: duplicate watch ID provided on the WatchStream)",
		"-1@1 created canceled(mvcc: watcher range is empty)",
		"-1@1 created canceled(etcdserver: mvcc: required revision has been compacted)",
		"1@1 canceled()")
}

func TestWatchFromNowSkipsUndispatchedChanges(t *testing.T) {
	source, stream := newTestStream(Config{})
	source.write(testValue, "a")
	stream.Create(newRequest("a", 0))
	source.write(testValue, "a")
	expectResponses(t, stream, "0@2 created", "0@3 PUT:a@3")
}

func TestWatchBelowCompaction(t *testing.T) {
	source, stream := newTestStream(Config{})
	source.write(testValue, "a")
	source.write(nil, "a")
	source.compact(3)
	stream.Create(newRequest("a", 2))
	stream.Create(newRequest("a", 3))
	stream.Cancel(0)
	expectResponses(t, stream, "0@3 created", "0@0 canceled() compacted=3", "1@3 created", "0@3 canceled()", "1@3 DELETE:a@3")
}

func TestCompactionBeforeDispatchCancelsNothing(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("a", 0))
	source.write(testValue, "a")
	source.write(testValue, "a")
	source.compact(3)
	expectResponses(t, stream, "0@1 created", "0@3 PUT:a@2 PUT:a@3")
}

// etcd-io/etcd#17507
func TestProgressWaitsForIdleWatchFromOldRevision(t *testing.T) {
	source, stream := newTestStream(Config{MaxStepChanges: 2})
	stream.RequestProgress() // dropped: there is no watch
	for range 9 {
		source.write(testValue, "other")
	}
	runSteps(t, stream.hub)
	stream.Create(newRequest("idle", 2))
	stream.RequestProgress()
	expectResponses(t, stream, "0@10 created", "-1@10")
}

func TestFutureStartDropsProgress(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("a", 3))
	stream.RequestProgress()
	source.write(testValue, "a")
	source.write(testValue, "a")
	expectResponses(t, stream, "0@1 created", "0@3 PUT:a@3")
	stream.Create(newRequest("a", 100))
	stream.RequestProgress()
	stream.Cancel(1)
	stream.RequestProgress()
	expectResponses(t, stream, "1@3 created", "1@3 canceled()", "-1@3")
}

func TestNotifyIdleSkipsWatchesWithEvents(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(&pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true})
	stream.Create(&pb.WatchCreateRequest{Key: []byte("b"), ProgressNotify: true})
	stream.Create(newRequest("c", 0))
	source.write(testValue, "a")
	runSteps(t, stream.hub)
	stream.NotifyIdle()
	stream.NotifyIdle()
	expectResponses(t, stream, "0@1 created", "1@1 created", "2@1 created", "0@2 PUT:a@2", "1@2", "0@2", "1@2")
}

func TestRevokeDiscardsQueuedEvents(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("public", 0))
	stream.Create(newRequest("secret", 0))
	source.write(testValue, "public", "secret")
	runSteps(t, stream.hub)
	stream.Revoke(func(keys keyrange.Range) error {
		if keys.Contains([]byte("secret")) {
			return errors.New("denied")
		}
		return nil
	})
	source.write(testValue, "secret")
	expectResponses(t, stream, "0@1 created", "1@1 created", "0@2 PUT:public@2", "1@1 canceled(denied)")
}

// etcd-io/etcd#15271
func TestStoreJumpReadsHistoryFromPeer(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("a", 0))
	source.write(testValue, "a")
	source.readError = errors.New("read failed")
	if stream.hub.Dispatch() {
		t.Fatal("Dispatch advanced over a failed read")
	}
	source.write(nil, "a")
	source.readError, source.firstAvailable = nil, 4
	expectResponses(t, stream, "0@1 created", "0@3 PUT:a@2 DELETE:a@3")
	source.write(testValue, "a")
	expectResponses(t, stream, "0@4 PUT:a@4")
}

func TestFragmentsStayBelowLimit(t *testing.T) {
	source, stream := newTestStream(Config{MaxFragmentBytes: 2500})
	stream.Create(&pb.WatchCreateRequest{RangeEnd: []byte{0}, Fragment: true})
	stream.Create(&pb.WatchCreateRequest{RangeEnd: []byte{0}})
	source.write(make([]byte, 1000), "a", "b", "c", "d", "e")
	var actual [2]string
	for _, response := range receiveAll(t, stream)[2:] {
		actual[response.WatchId] += fmt.Sprintf("(%d %t %t)", len(response.Events), response.Fragment, proto.Size(response) < 2500)
	}
	if expected := [2]string{"(2 true true)(2 true true)(1 false true)", "(5 false false)"}; actual != expected {
		t.Errorf("(event count, fragment, below limit)=%q, expected %q", actual, expected)
	}
}

func TestStuckStreamsHaveBoundedMemory(t *testing.T) {
	const maxStreamBytes, maxTotalBytes, valueBytes, streamCount, writeCount = 64 << 10, 4 << 20, 1000, 200, 1000
	source, healthy := newTestStream(Config{MaxStreamBytes: maxStreamBytes, MaxTotalBytes: maxTotalBytes})
	hub := healthy.hub
	healthy.Create(newRequest("a", 0))
	expectResponses(t, healthy, "0@1 created")
	var stuck *Stream
	for range streamCount {
		stuck = hub.NewStream(nil)
		stuck.Create(newRequest("a", 0))
	}
	for i := range writeCount {
		source.write(make([]byte, valueBytes), "a")
		expectResponses(t, healthy, fmt.Sprintf("0@%d PUT:a@%[1]d", i+2))
	}
	if stats := hub.Stats(); stats.QueuedBytes > maxTotalBytes+streamCount*2*valueBytes || stats.LaggingWatchers != streamCount || stats.Demotions != streamCount {
		t.Errorf("stats=%+v, expected %d lagging watchers within %d bytes", stats, streamCount, maxTotalBytes)
	}
	eventCount := 0
	for _, response := range receiveAll(t, stuck) {
		eventCount += len(response.Events)
	}
	if eventCount != writeCount {
		t.Errorf("eventCount=%d after the stream resumed, expected %d", eventCount, writeCount)
	}
}

func TestLaggingWatchesShareOneScan(t *testing.T) {
	const watchCount = 3 * maxLockedWatchers
	source, stream := newTestStream(Config{MaxStepChanges: 1024})
	source.requiresScan = true
	for i := range watchCount {
		source.write(testValue, fmt.Sprint(i))
	}
	runSteps(t, stream.hub)
	for i := range watchCount {
		stream.Create(newRequest(fmt.Sprint(i), 2))
	}
	if !stream.IsBacklogged() {
		t.Errorf("the stream is not backlogged with %d unsent responses", watchCount)
	}
	if responseCount := len(receiveAll(t, stream)); responseCount != 2*watchCount || source.readCount != watchCount/1024 || stream.hub.Stats().LaggingWatchers != 0 {
		t.Errorf("responseCount=%d readCount=%d stats=%+v", responseCount, source.readCount, stream.hub.Stats())
	}
	stream.Close()
	stream.Close()
	checkEmpty(t, stream.hub)
}

func TestWideFanOutSplitsSteps(t *testing.T) {
	const watchCount, writeCount = 1000, 200
	source, stream := newTestStream(Config{MaxStreamBytes: 1 << 30, MaxTotalBytes: 1<<31 - 1})
	for range watchCount {
		stream.Create(newRequest("a", 0))
	}
	for range writeCount {
		source.write(testValue, "a")
	}
	stream.hub.Dispatch()
	if stream.hub.Stats().Events > maxStepMatches+watchCount {
		t.Errorf("one step queued %d events", stream.hub.Stats().Events)
	}
	for range watchCount {
		stream.Create(newRequest("a", 2))
	}
	eventCount := 0
	for _, response := range receiveAll(t, stream) {
		eventCount += len(response.Events)
	}
	if eventCount != 2*watchCount*writeCount {
		t.Errorf("eventCount=%d, expected %d", eventCount, 2*watchCount*writeCount)
	}
}

func FuzzRemoteMessages(f *testing.F) {
	source, stream := newTestStream(Config{})
	source.write(testValue, "a", "b")
	source.write(nil, "a")
	request := encodeRemoteRequest(remoteRequest{2, 3, true, []keyrange.Range{{Key: []byte("a"), End: []byte("c")}}})
	response, err := stream.hub.ServeRemote(request)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(request)
	f.Add(response)
	f.Fuzz(func(t *testing.T, data []byte) {
		if page, err := decodePage(data, 2, 3); err == nil && page.nextRevision <= 2 && page.compactRevision <= 2 && !page.isNextLarge {
			t.Errorf("accepted a page without progress: %+v", page)
		}
		if response, err := stream.hub.ServeRemote(data); err == nil && data[0] == remoteVersion {
			request, _ := decodeRemoteRequest(data)
			if _, err := decodePage(response, request.from, request.to); err != nil {
				t.Errorf("answer to %+v: %v", request, err)
			}
		}
	})
}

func TestResumedWatchReadsCompactedHistoryUntilItIsTrimmed(t *testing.T) {
	source, stream := newTestStream(Config{})
	for _, key := range []string{"a", "a", "b", "b"} {
		source.write(testValue, key)
	}
	source.compactRevision, source.trimRevision = 5, 3
	for _, startRevision := range []int64{2, 3} {
		request := newRequest("a", startRevision)
		resume.Mark(request)
		stream.Create(request)
	}
	stream.Create(newRequest("a", 3))
	expectResponses(t, stream, "0@5 created", "0@0 canceled() compacted=5", "1@5 created", "2@5 created", "2@0 canceled() compacted=5", "1@3 PUT:a@3")
}
