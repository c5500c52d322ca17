package watch

import (
	"fmt"
	"testing"
)

func TestResumedWatchesWithoutMissedChangesNeedNoSeek(t *testing.T) {
	const watchCount, changedCount = 100, 3
	source, stream := newTestStream(Config{MaxStepChanges: 4})
	for index := range watchCount {
		source.write(testValue, fmt.Sprint(index))
	}
	// The last changedCount watches start exactly at the change of their key.
	startRevision := source.Revision() + 1 - changedCount
	for range 20 {
		source.write(testValue, "other")
	}
	for stream.hub.Dispatch() {
	}
	for index := range watchCount {
		stream.Create(newRequest(fmt.Sprint(index), startRevision))
	}
	for didWork, err := true, error(nil); didWork; {
		if didWork, err = stream.hub.Replay(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if stats := stream.hub.Stats(); source.seekCount != changedCount || stats.Events != changedCount || stats.LaggingWatchers != 0 {
		t.Errorf("seekCount = %d and stats = %+v, expected %d seeks and events, and no lagging watcher", source.seekCount, stats, changedCount)
	}
}
