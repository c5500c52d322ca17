package watch

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// endEviction lets the dispatcher catch up, and then lets evicted watchers become live.
func endEviction(t *testing.T, hub *Hub) {
	runSteps(t, hub)
	for range evictionTicks {
		hub.releaseIdle()
	}
}

func TestRandomOperationsWithEvictionsMatchLinearScan(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(50) {
		runModel(t, seed, modelOptions{causesEvictions: true}, counts)
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	if counts["evictions"] < 100 {
		t.Errorf("only %d evictions were checked", counts["evictions"])
	}
}

func receiveEventCount(t *testing.T, stream *Stream) int {
	return countEvents(receiveAll(t, stream))
}

func TestExpensiveWatchesLagAlone(t *testing.T) {
	const watchCount, writeCount, maxStepCount = 20_000, 600, 100
	skipsPuts := []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
	for name, test := range map[string]struct {
		streamCount int
		getRangeEnd func(watchIndex int) []byte
	}{
		"one key on one stream":   {1, func(int) []byte { return nil }},
		"one key on many streams": {200, func(int) []byte { return nil }},
		"overlapping ranges":      {1, func(watchIndex int) []byte { return fmt.Appendf(nil, "z%d", watchIndex) }},
	} {
		t.Run(name, func(t *testing.T) {
			source, narrow := newTestStream(Config{})
			hub := narrow.hub
			wide := hub.NewStream(nil)
			narrow.Create(newRequest("key", 0))
			wide.Create(&pb.WatchCreateRequest{RangeEnd: []byte(unboundedEnd)})
			var expensive []*Stream
			for range test.streamCount {
				expensive = append(expensive, hub.NewStream(nil))
			}
			for i := range watchCount {
				expensive[i%test.streamCount].Create(&pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: test.getRangeEnd(i), Filters: skipsPuts})
			}
			for range writeCount {
				source.write(testValue, "key")
			}
			stepCount := 0
			for step := hub.DispatchStep(); step.Load != LoadCaughtUp; step = hub.DispatchStep() {
				stepCount++
			}
			if stepCount > maxStepCount || hub.Stats().Evictions == 0 || narrow.laggingCount+wide.laggingCount > 0 || hub.revision.Load() != source.Revision() {
				t.Fatalf("stepCount=%d stats=%+v, expected at most %d steps and evictions of only the expensive watches", stepCount, hub.Stats(), maxStepCount)
			}

			evictedCount := hub.Stats().Evictions
			source.write(nil, "key")
			runSteps(t, hub)
			if hub.Stats().LaggingWatchers != evictedCount {
				t.Errorf("%d watchers lag after their replay, expected all %d evicted ones", hub.Stats().LaggingWatchers, evictedCount)
			}
			source.write(nil, "key")
			eventCount := 0
			for _, stream := range expensive {
				eventCount += receiveEventCount(t, stream)
			}
			if eventCount != 2*watchCount || receiveEventCount(t, narrow) != writeCount+2 || receiveEventCount(t, wide) != writeCount+2 {
				t.Errorf("a stream misses events; the expensive ones have %d, expected %d", eventCount, 2*watchCount)
			}
			endEviction(t, hub)
			runSteps(t, hub)
			if hub.Stats().LaggingWatchers != 0 {
				t.Errorf("%d watchers lag after the eviction has ended, expected 0", hub.Stats().LaggingWatchers)
			}
		})
	}
}

func TestFanOutIsNotEvictedIfTheDispatcherCatchesUp(t *testing.T) {
	source, stream := newTestStream(Config{MaxExcessCost: 1})
	for range maxStepMatches + 1 {
		stream.Create(newRequest("shared", 0))
	}
	stream.Create(newRequest("other", 0))
	for range 3 {
		source.write(testValue, "shared")
		source.write(testValue, "other")
		if step := stream.hub.DispatchStep(); step.Load != LoadManyWatchers || step.RevisionCount != 1 {
			t.Fatalf("the fan-out's step is %+v, expected one revision with LoadManyWatchers", step)
		}
		drainStream(stream)
		runSteps(t, stream.hub)
	}
	if stats := stream.hub.Stats(); stats.Evictions != 0 {
		t.Errorf("stats=%+v, expected no eviction", stats)
	}
}

func TestBacklogOfCheapChangesIsReported(t *testing.T) {
	source, stream := newTestStream(Config{MaxStepChanges: 10, MaxExcessCost: 1})
	for range allowedMatches {
		stream.Create(newRequest("key", 0))
	}
	for range 25 {
		source.write(testValue, "key")
	}
	for _, expected := range []DispatchResult{{true, LoadManyChanges, 10}, {true, LoadManyChanges, 10}, {true, LoadCaughtUp, 5}, {}} {
		if step := stream.hub.DispatchStep(); step != expected {
			t.Fatalf("step=%+v, expected %+v", step, expected)
		}
	}
}

// One revision reaches the limit of the lookups, so the read omits its later keys.
func TestRevisionWithManyOverlappingRangesIsComplete(t *testing.T) {
	const rangeCount, keyCount = 3000, 100
	source, ranges := newTestStream(Config{})
	for i := range rangeCount {
		ranges.Create(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: fmt.Appendf(nil, "b%d", i), StartRevision: 100})
	}
	last := ranges.hub.NewStream(nil)
	last.Create(newRequest("z", 0))
	var keys []string
	for i := range keyCount {
		keys = append(keys, fmt.Sprintf("a%03d", i))
	}
	source.write(testValue, "z")
	source.write(testValue, append(keys, "z")...)
	source.write(testValue, "z")
	if eventCount := receiveEventCount(t, last); eventCount != 3 {
		t.Errorf("eventCount=%d, expected 3", eventCount)
	}
}
