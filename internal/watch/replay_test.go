package watch

import (
	"fmt"
	"testing"
)

// Together the streams scan more slowly than the store is written.
func TestManyResumedStreamsCatchUpUnderWrites(t *testing.T) {
	const streamCount, stepChanges, maxStepCount = 40, 16, 5000
	source, first := newTestStream(Config{MaxStepChanges: stepChanges})
	source.requiresScan = true
	hub := first.hub
	for range 4 * stepChanges {
		source.write(testValue, "other")
	}
	runSteps(t, hub)
	for range streamCount {
		hub.NewStream().Create(newRequest("idle", 2))
	}
	for stepCount := 0; hub.Stats().LaggingWatchers > 0; stepCount++ {
		if stepCount == maxStepCount {
			t.Fatalf("%d of %d watchers lag after %d steps", hub.Stats().LaggingWatchers, streamCount, stepCount)
		}
		source.write(testValue, "other")
		hub.Dispatch()
		if _, err := hub.Replay(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

// A client resumes the watches of a stream one after another, each from an old revision.
func TestNewWatchesDoNotRestartAReplay(t *testing.T) {
	const stepChanges, stepCount = 16, 8
	source, stream := newTestStream(Config{MaxStepChanges: stepChanges})
	source.requiresScan = true
	for range (stepCount - 2) * stepChanges {
		source.write(testValue, "other")
	}
	runSteps(t, stream.hub)
	for i := range stepCount {
		stream.Create(newRequest(fmt.Sprint(i), 2))
		if _, err := stream.hub.Replay(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if count := stream.hub.Stats().LaggingWatchers; count != stepCount-1 {
		t.Errorf("%d watchers lag, expected all but the first of %d", count, stepCount)
	}
}

func TestDistantReplayDoesNotDelayARecentOne(t *testing.T) {
	source, distant := newTestStream(Config{MaxStepChanges: 1})
	source.requiresScan = true
	for range 2 * maxTurnSteps {
		source.write(testValue, "other")
	}
	runSteps(t, distant.hub)
	distant.Create(newRequest("idle", 2))
	distant.hub.NewStream().Create(newRequest("idle", source.Revision()))
	for range 2 {
		if _, err := distant.hub.Replay(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if count := distant.hub.Stats().LaggingWatchers; count != 1 {
		t.Errorf("%d watchers lag after one step for each stream, expected 1", count)
	}
}
