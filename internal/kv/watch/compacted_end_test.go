package watch

import (
	"bytes"
	"testing"
)

func TestCompactedWatchGetsNoSecondReasonForItsEnd(t *testing.T) {
	store := newFaultyStore(t)
	for range 4 {
		store.putKeys(t, "a")
	}
	store.log[bytes.Index(store.log, []byte("a@4"))] ^= 1
	stream := NewHub(Config{Source: store}).NewStream(nil)
	stream.Create(newRequest("a", 2))
	// The queue has the revisions 2 and 3, and then the cancellation for the lost value.
	runSteps(t, stream.hub)
	stream.unloadQueue()
	if err := store.Compact(5); err != nil {
		t.Fatal(err)
	}
	for stream.hub.Dispatch() || store.TrimStep() {
	}
	expectResponses(t, stream, "0@5 created", "0@0 canceled() compacted=5", "0@5 canceled()")
}
