package watch

import (
	"slices"
	"strings"
	"testing"
)

func TestInterruptedProbesMatchLinearScan(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(200) {
		runModel(t, seed, modelOptions{interruptsProbes: true, causesEvictions: seed%4 == 0}, counts)
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	for _, name := range []string{"events", "dispatched keys", "overtaken probes"} {
		if counts[name] < 20 {
			t.Errorf("only %d cases of %q were checked", counts[name], name)
		}
	}
}

// Each write follows the probe's read of the store, and is dispatched before the promotion.
func TestProbePromotesOnlyWatchersWithoutADispatchedChange(t *testing.T) {
	largeRevision := []string{"key"}
	for i := range largeRevisionFactor * 4 {
		largeRevision = append(largeRevision, "live"+strings.Repeat("x", i))
	}
	tests := map[string]struct {
		revisions            [][]string
		expectedLaggingCount int64
	}{
		"another key":    {[][]string{{"kex"}, {"key0"}}, 0},
		"the key":        {[][]string{{"other"}, {"key"}}, 1},
		"large revision": {[][]string{largeRevision}, 2},
		"too many keys":  {[][]string{{strings.Repeat("x", maxDispatchedKeyBytes+1)}, {"key"}}, 2},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			source, stream := newTestStream(Config{MaxStepChanges: 2})
			live := newRequest("live", 0)
			live.RangeEnd = []byte("livf")
			stream.hub.NewStream(nil).Create(live)
			source.write(testValue, "other")
			runSteps(t, stream.hub)
			stream.Create(newRequest("key", 2))
			stream.Create(newRequest("idle", 2))
			callCount, expected := 0, []int64(nil)
			source.interruptProbe = func() {
				if callCount++; callCount != 2 {
					return
				}
				for _, keys := range test.revisions {
					source.write(testValue, keys...)
					if slices.Contains(keys, "key") {
						expected = append(expected, source.Revision())
					}
				}
				for stream.hub.Dispatch() {
				}
			}
			stream.hub.runProbeStep()
			if count := stream.hub.Stats().LaggingWatchers; count != test.expectedLaggingCount {
				t.Errorf("%d watchers lag after the probe, expected %d", count, test.expectedLaggingCount)
			}
			var actual []int64
			for _, response := range receiveAll(t, stream) {
				for _, event := range response.Events {
					actual = append(actual, event.Kv.ModRevision)
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("events have the revisions %v, expected %v", actual, expected)
			}
		})
	}
}
