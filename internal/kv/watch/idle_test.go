package watch

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/watch/resume"
)

func newClientV3StreamOf(hub *Hub) *Stream {
	stream := hub.NewStream(nil)
	stream.MarkClientV3()
	return stream
}

// recordIdleWatch gives request, a watch of "a", an event at revision 2, and compacts at revision 5.
func recordIdleWatch(t *testing.T, request *pb.WatchCreateRequest) (*fakeSource, *Hub) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	stream.SetUser("owner")
	stream.Create(request)
	for _, key := range []string{"a", "b", "b", "b"} {
		source.write(testValue, key)
	}
	receiveAll(t, stream)
	source.compact(5)
	stream.hub.RecordIdleWatches()
	source.write(testValue, "a")
	return source, stream.hub
}

func TestIdleRecordCoversOnlyItsUserRangeFiltersAndRevisions(t *testing.T) {
	_, hub := recordIdleWatch(t, &pb.WatchCreateRequest{Key: []byte("a"), Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NODELETE}})
	for name, test := range map[string]struct {
		change    func(*Stream, *pb.WatchCreateRequest)
		isCovered bool
	}{
		"after the event": {func(*Stream, *pb.WatchCreateRequest) {}, true},
		"after progress":  {func(_ *Stream, r *pb.WatchCreateRequest) { r.StartRevision = 4 }, true},
		"early relay":     {func(_ *Stream, r *pb.WatchCreateRequest) { r.StartRevision = 2; resume.SetIdleRevision(r, 3) }, true},
		"at the event":    {func(_ *Stream, r *pb.WatchCreateRequest) { r.StartRevision = 2 }, false},
		"other key":       {func(_ *Stream, r *pb.WatchCreateRequest) { r.Key = []byte("b") }, false},
		"other end":       {func(_ *Stream, r *pb.WatchCreateRequest) { r.RangeEnd = []byte("c") }, false},
		"other filter":    {func(_ *Stream, r *pb.WatchCreateRequest) { r.Filters = nil }, false},
		"other user":      {func(s *Stream, _ *pb.WatchCreateRequest) { s.SetUser("other") }, false},
		"other client":    {func(s *Stream, _ *pb.WatchCreateRequest) { s.progress.isClientV3 = false }, false},
	} {
		t.Run(name, func(t *testing.T) {
			stream, request := newClientV3StreamOf(hub), newRequest("a", 3)
			request.Filters = append(request.Filters, pb.WatchCreateRequest_NODELETE)
			stream.SetUser("owner")
			test.change(stream, request)
			stream.Create(request)
			if test.isCovered {
				expectResponses(t, stream, "0@6 created", "0@6 PUT:a@6")
			} else {
				expectResponses(t, stream, "0@6 created", "0@0 canceled() compacted=5")
			}
		})
	}
}

func TestOutdatedIdleRecordEndsAWatchAsCompacted(t *testing.T) {
	source, hub := recordIdleWatch(t, newRequest("a", 0))
	source.write(testValue, "b")
	runSteps(t, hub)
	source.compact(7)
	stream := newClientV3StreamOf(hub)
	stream.SetUser("owner")
	stream.Create(newRequest("a", 3))
	expectResponses(t, stream, "0@7 created", "0@0 canceled() compacted=7")
}

func TestFinishedStreamRecordsNoLaterRevision(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	stream.Create(newRequest("a", 1))
	receiveAll(t, stream)
	stream.Finish()
	source.write(testValue, "a")
	source.write(testValue, "b")
	runSteps(t, stream.hub)
	source.compact(3)
	stream.hub.RecordIdleWatches()
	stream.Close()
	resumed := newClientV3StreamOf(stream.hub)
	resumed.Create(newRequest("a", 1))
	expectResponses(t, resumed, "0@3 created", "0@0 canceled() compacted=3")
}

// A record that ended in the future would hide the events up to there, and no compaction would expire it.
func TestWatchFromAFutureRevisionRecordsOnlyAppliedRevisions(t *testing.T) {
	source, stream := newTestStream(Config{})
	request := newRequest("a", 1<<50)
	resume.SetIdleRevision(request, 2)
	stream.Create(request)
	for _, key := range []string{"b", "b"} {
		source.write(testValue, key)
	}
	runSteps(t, stream.hub)
	source.compact(3)
	stream.Close()
	for _, key := range []string{"a", "b"} {
		source.write(testValue, key)
	}
	runSteps(t, stream.hub)
	source.compact(5)
	resumed := newClientV3StreamOf(stream.hub)
	resumed.Create(newRequest("a", 4))
	expectResponses(t, resumed, "0@5 created", "0@0 canceled() compacted=5")
}

// One client has missed the change of "a" at revision 6, which another one has received. A third watches "c".
func TestRecordsAheadOfACompactionKeepThoseInUse(t *testing.T) {
	source, hub := recordIdleWatch(t, newRequest("a", 0))
	openStream := func(key string, startRevision int64) *Stream {
		stream := newClientV3StreamOf(hub)
		stream.SetUser("owner")
		stream.Create(newRequest(key, startRevision))
		return stream
	}
	source.write(testValue, "b")
	source.write(testValue, "b")
	runSteps(t, hub)
	stream := openStream("c", 6)
	receiveAll(t, stream)
	hub.RecordAheadOfCompaction(t.Context())
	stream.Close()
	expectResponses(t, openStream("a", 3), "0@8 created", "0@6 PUT:a@6")
	source.compact(8)
	source.write(testValue, "c")
	expectResponses(t, openStream("c", 6), "0@9 created", "0@9 PUT:c@9")
}

// The record ends at revision 7. The resumption needs a new one only after a later compaction.
func TestResumedWatchIsNotRecordedAgain(t *testing.T) {
	source, first := newTestStream(Config{})
	hub := first.hub
	first.MarkClientV3()
	first.Create(newRequest("a", 2))
	writeAndCompact := func(compactRevision int64) (recordCount uint64) {
		source.write(testValue, "b")
		source.write(testValue, "b")
		source.write(testValue, "b")
		runSteps(t, hub)
		source.compact(compactRevision)
		hub.RecordIdleWatches()
		return hub.GetIdleRecords().GetChangeCounts().Own
	}
	writeAndCompact(0)
	writeAndCompact(4)
	first.Close()
	newClientV3StreamOf(hub).Create(newRequest("a", 2))
	if counts, expected := []uint64{writeAndCompact(4), writeAndCompact(8), writeAndCompact(9)}, []uint64{1, 1, 2}; !slices.Equal(counts, expected) {
		t.Errorf("the counts of records are %v, expected %v", counts, expected)
	}
}

func TestMovedWatchResumesAfterACompactionThatFollowsTheMove(t *testing.T) {
	for name, test := range map[string]struct {
		finish     func(*Stream)
		hasBacklog bool
		expected   []string
	}{
		"idle":              {(*Stream).Finish, false, []string{"0@6 created"}},
		"idle, drained":     {(*Stream).FinishWithoutBacklog, false, []string{"0@6 created"}},
		"discarded backlog": {(*Stream).FinishWithoutBacklog, true, []string{"0@8 created", "0@7 PUT:a@7"}},
	} {
		t.Run(name, func(t *testing.T) {
			source, stream := newTestStream(Config{})
			stream.MarkClientV3()
			source.write(testValue, "b")
			source.compact(2)
			stream.Create(newRequest("a", 3))
			for range 4 {
				source.write(testValue, "b")
			}
			receiveAll(t, stream)
			if test.hasBacklog {
				stream.RequestProgress() // The first response is never discarded.
				source.write(testValue, "a")
				source.write(testValue, "b")
				runSteps(t, stream.hub)
			}
			test.finish(stream)
			stream.Close()
			source.compact(5)
			resumed := newClientV3StreamOf(stream.hub)
			resumed.Create(newRequest("a", 3))
			expectResponses(t, resumed, test.expected...)
		})
	}
}

func TestIdleRecordFromBeforeAuthEnableCoversEveryUser(t *testing.T) {
	source, anonymous := newTestStream(Config{})
	anonymous.MarkClientV3()
	anonymous.Create(newRequest("a", 2))
	for range 3 {
		source.write(testValue, "b")
	}
	receiveAll(t, anonymous)
	source.compact(4)
	anonymous.hub.RecordIdleWatches()
	resumed := newClientV3StreamOf(anonymous.hub)
	resumed.SetUser("owner")
	resumed.Create(newRequest("a", 2))
	expectResponses(t, resumed, "0@4 created")
}

func TestWatchResumesFromTheIdleRecordOfItsUserAfterAuthDisable(t *testing.T) {
	_, hub := recordIdleWatch(t, newRequest("a", 0))
	hub.config.ListRecordOwners = func() []string { return []string{"other", "owner", "root"} }
	resumed := newClientV3StreamOf(hub)
	resumed.Create(newRequest("a", 3))
	expectResponses(t, resumed, "0@6 created", "0@6 PUT:a@6")
}
