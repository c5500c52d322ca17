package watch

import (
	"slices"
	"testing"
)

func TestDetachReturnsTheFirstUndeliveredRevisions(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("a", 0))
	source.write(testValue, "a")
	source.write(testValue, "b")
	runSteps(t, stream.hub)
	source.write(testValue, "a")
	for _, startRevision := range []int64{2, 9, 0} {
		stream.Create(newRequest("a", startRevision))
	}
	handover := stream.Detach()
	var revisions []int64
	for _, w := range handover.Watches {
		revisions = append(revisions, w.Request.StartRevision)
	}
	if expected := []int64{4, 2, 9, 5}; !slices.Equal(revisions, expected) || handover.NextID != 4 {
		t.Errorf("start revisions %v and NextID=%d, expected %v and 4", revisions, handover.NextID, expected)
	}
	runSteps(t, stream.hub)
	expectResponses(t, stream, "0@1 created", "0@2 PUT:a@2", "1@4 created", "2@4 created", "3@4 created")
}

func TestDetachKeepsAnUnansweredProgressRequest(t *testing.T) {
	source, stream := newTestStream(Config{})
	source.write(testValue, "a")
	runSteps(t, stream.hub)
	stream.Create(newRequest("a", 2))
	stream.RequestProgress()
	if handover := stream.Detach(); handover.ProgressCount != 1 || handover.MinProgressRevision != 2 {
		t.Errorf("ProgressCount=%d MinProgressRevision=%d, expected 1 and 2", handover.ProgressCount, handover.MinProgressRevision)
	}
}
