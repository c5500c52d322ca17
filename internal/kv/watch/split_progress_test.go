package watch

import "testing"

// newClientV3Stream has watch 0 of "secret" and the watches 1 and 2 of other keys, at revision 2.
func newClientV3Stream(t *testing.T) (*fakeSource, *Stream) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	for _, key := range []string{"secret", "a", "b"} {
		stream.Create(newNotifiedRequest(key, 0))
	}
	source.write(testValue, "c")
	receiveAll(t, stream)
	return source, stream
}

func TestProgressIsSplitAfterASentRevocation(t *testing.T) {
	_, stream := newClientV3Stream(t)
	stream.Revoke(denySecret)
	expectResponses(t, stream, "0@2 canceled(denied)")
	stream.RequestProgress()
	stream.RequestProgress()
	expectResponses(t, stream, "1@2", "2@2", "1@2", "2@2")
	stream.Finish()
	expectResponses(t, stream, "1@2", "2@2")
}

func TestQueuedProgressIsSplitAfterARevocation(t *testing.T) {
	for name, queueProgress := range map[string]func(*Stream){"requested": (*Stream).RequestProgress, "final": (*Stream).Finish} {
		t.Run(name, func(t *testing.T) {
			source, stream := newClientV3Stream(t)
			source.write(testValue, "secret")
			source.write(testValue, "c")
			runSteps(t, stream.hub)
			queueProgress(stream)
			stream.Revoke(denySecret)
			expectResponses(t, stream, "0@2 canceled(denied)", "1@4", "2@4")
		})
	}
}

func TestSplitProgressOmitsLaterAndEndedWatches(t *testing.T) {
	_, stream := newClientV3Stream(t)
	stream.Revoke(denySecret)
	stream.RequestProgress()
	stream.Create(newRequest("c", 2))
	stream.Cancel(1)
	stream.Cancel(2)
	expectResponses(t, stream, "0@2 canceled(denied)", "3@2 created", "1@2 canceled()", "2@2 canceled()", "3@2 PUT:c@2")
}

func TestProgressIsSplitAfterARequestedCancellation(t *testing.T) {
	_, stream := newClientV3Stream(t)
	stream.Cancel(0)
	stream.RequestProgress()
	expectResponses(t, stream, "0@2 canceled()", "1@2", "2@2")
}

func TestEventWaitsForOnlyOneSplitAnswer(t *testing.T) {
	source, stream := newClientV3Stream(t)
	stream.Revoke(denySecret)
	expectResponses(t, stream, "0@2 canceled(denied)")
	for range 3 {
		stream.RequestProgress()
	}
	source.write(testValue, "a")
	runSteps(t, stream.hub)
	expectResponses(t, stream, "1@2", "2@2", "1@3 PUT:a@3", "1@3", "2@3", "1@3", "2@3")
}
