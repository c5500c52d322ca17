package watch

import (
	"fmt"
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestWatchThatFollowsALargeRevisionResumesAfterACompactionUnlessThatMatches(t *testing.T) {
	for lastKey, expected := range map[string][]string{"other": {"0@4 created"}, "idle": {"0@4 created", "0@0 canceled() compacted=4"}} {
		source, stream := newTestStream(Config{})
		stream.MarkClientV3()
		var keys []string
		for index := range 3 * maxCheckedChanges {
			keys = append(keys, fmt.Sprint("key", index))
		}
		source.write(testValue, append(keys, lastKey)...)
		stream.Create(newRequest("idle", 0))
		expectResponses(t, resumeAfterCompaction(t, source, stream), expected...)
	}
}

// isProgressAnswered requests progress for a watch of key from startRevision, after a put of "written" at revision 2.
func isProgressAnswered(t *testing.T, markStream func(*Stream), key string, startRevision int64) bool {
	source, stream := newTestStream(Config{})
	markStream(stream)
	source.write(testValue, "written")
	stream.Create(newRequest(key, startRevision))
	receiveAll(t, stream)
	stream.RequestProgress()
	return len(receiveAll(t, stream)) == 1
}

func TestProgressPrecedesAStartOnlyIfTheClientCannotResumeAtAnEarlierEvent(t *testing.T) {
	for name, test := range map[string]struct {
		markStream    func(*Stream)
		key           string
		startRevision int64
		isAnswered    bool
	}{
		"3.7":                  {(*Stream).MarkResumptionAfterProgress, "written", 3, true},
		"3.7, later start":     {(*Stream).MarkResumptionAfterProgress, "idle", 4, false},
		"3.5, unchanged key":   {(*Stream).MarkClientV3, "idle", 3, true},
		"3.5, later start":     {(*Stream).MarkClientV3, "idle", 4, false},
		"other kind of client": {func(*Stream) {}, "idle", 3, false},
	} {
		if isAnswered := isProgressAnswered(t, test.markStream, test.key, test.startRevision); isAnswered != test.isAnswered {
			t.Errorf("%s: isAnswered=%t, expected %t", name, isAnswered, test.isAnswered)
		}
	}
}

// The member cannot tell clientv3 3.5.8 from 3.5.7, which would then resume at the event.
func TestClient35GetsProgressAfterAMoveThatFollowsItsEvent(t *testing.T) {
	knownbug.ExpectFailure(t, 1274, "has no progress")
	if !isProgressAnswered(t, (*Stream).MarkClientV3, "written", 3) {
		t.Error("the stream has no progress")
	}
}

func TestClient357ResumesAtProgressBeforeItsStartAfterACompaction(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	source.write(testValue, "other")
	stream.Create(newRequest("idle", 3))
	stream.RequestProgress()
	expectResponses(t, stream, "0@2 created", "-1@2")
	expectResponses(t, resumeAfterCompaction(t, source, stream), "0@4 created")
}

// resumeAfterCompaction compacts at revision 4, and resumes the watch of "idle" at revision 2 on a new stream.
func resumeAfterCompaction(t *testing.T, source *fakeSource, stream *Stream) *Stream {
	source.write(testValue, "other")
	source.write(testValue, "other")
	receiveAll(t, stream)
	source.compact(4)
	stream.hub.RecordIdleWatches()
	resumed := newClientV3StreamOf(stream.hub)
	resumed.Create(newRequest("idle", 2))
	return resumed
}
