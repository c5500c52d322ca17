package watch

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

func countUnverified(hub *Hub) (count int) {
	for _, s := range hub.streams {
		if s != nil {
			count += len(s.listWatchers(func(w *watcher) bool { return w.state == stateUnverified }))
		}
	}
	return count
}

func TestInterruptedProbesMatchLinearScan(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(200) {
		runModel(t, seed, modelOptions{interruptsProbes: true, causesEvictions: seed%4 == 0}, counts)
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	for _, name := range []string{"events", "dispatched to unverified", "canceled unverified"} {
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
		"large revision": {[][]string{largeRevision}, 1},
		"a long key":     {[][]string{{strings.Repeat("x", 1<<20)}, {"key"}}, 1},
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
			stream.hub.runInsertionStep()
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

// No probe runs, as if the backlog took long. One change precedes the resumption, and one follows it.
func TestChangedWatchersDoNotWaitForTheProbesOfOthers(t *testing.T) {
	t.Run("unsorted keys", func(t *testing.T) { checkChangedWatchersComeFirst(t, 0) })
	t.Run("sorted run", func(t *testing.T) { checkChangedWatchersComeFirst(t, 1000) })
}

func checkChangedWatchersComeFirst(t *testing.T, otherChangeCount int) {
	const watchCount, missedIndex, laterIndex = 20 * maxProbedWatchers, 19 * maxProbedWatchers, 18 * maxProbedWatchers
	store := newStore(t)
	hub := NewHub(Config{Source: store})
	hub.NewStream(nil).Create(newRequest("live", 0))
	expected, actual := map[int64]int64{}, map[int64]int64{}
	writeAndDispatch := func(index int) {
		putObject(t, store, index, testValue)
		hub.Dispatch()
	}
	writeAndDispatch(laterIndex) // Its client has seen this change.
	startRevision := store.Revision() + 1
	writeAndDispatch(missedIndex)
	expected[missedIndex] = store.Revision()
	for i := range otherChangeCount {
		writeAndDispatch(watchCount + i)
	}
	stream := hub.NewStream(nil)
	for i := range watchCount {
		stream.Create(&pb.WatchCreateRequest{Key: formatObjectKey(i), RangeEnd: formatObjectKey(i + 1), StartRevision: startRevision})
	}
	for hub.runInsertionStep() > 0 {
	}
	if count := countUnverified(hub); count != watchCount-1 {
		t.Errorf("%d watchers are unverified, expected %d", count, watchCount-1)
	}
	writeAndDispatch(laterIndex)
	expected[laterIndex] = store.Revision()
	stream.RequestProgress()
	for response := new(pb.WatchResponse); ; {
		didWork, err := hub.runReplayStep(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if hasResponse := receiveNext(t, stream, response); !hasResponse && !didWork {
			break
		} else if hasResponse && !response.Created {
			actual[response.WatchId] = response.Header.Revision
		}
	}
	if !maps.Equal(actual, expected) {
		t.Errorf("the responses have the revisions %v by watch ID, expected %v", actual, expected)
	}
	if responses := receiveAll(t, stream); len(responses) != 1 || responses[0].WatchId != noWatchID || hub.Stats().LaggingWatchers != 0 {
		t.Errorf("the probes were followed by %v with %+v, expected only progress", responses, hub.Stats())
	}
}

func TestRecentKeysMatchLinearScan(t *testing.T) {
	const keyCount = 1_000_000
	random := rand.New(rand.NewPCG(1, 1))
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "key/%03d/within/%04d", index/10_000, index%10_000) }
	var log changeLog
	recent := new(recentKeys)
	lastRevisions, changedCount := map[int]int64{}, 0
	// The first round exceeds the log, which then has its last two generations.
	for round, changeCount := 0, 3*logGenerationLength; round < 100; round, changeCount = round+1, random.IntN(1<<random.IntN(13)) {
		for i := range changeCount {
			index := random.IntN(keyCount)
			log.stepRevision++
			log.appendKey(formatKey(index))
			if round > 0 || i >= logGenerationLength {
				lastRevisions[index] = log.stepRevision
			}
		}
		recent = recent.addRun(sortEntries(log.copyFrom(recent.logOffset)), log.endOffset)
		for range 100 {
			first, length, revision := random.IntN(keyCount), random.IntN(20), 1+random.Int64N(log.stepRevision)
			keys, expected := keyrange.Range{Key: formatKey(first)}, lastRevisions[first] >= revision
			for i := 1; i < length; i++ {
				keys.End, expected = formatKey(first+length), expected || lastRevisions[first+i] >= revision
			}
			if actual := slices.ContainsFunc(recent.runs, func(run *sortedRun) bool { return run.hasChange(keys, revision) }); actual != expected {
				t.Fatalf("round=%d: hasChange(%q, %d)=%t", round, keys, revision, actual)
			} else if actual {
				changedCount++
			}
		}
	}
	if changedCount < 1000 || len(recent.runs) > 10 {
		t.Errorf("changedCount=%d with %d runs, expected at least 1000 and at most 10", changedCount, len(recent.runs))
	}
}

// All stages run on their goroutines beside a writer. Each stream also requests progress, which must follow all earlier events.
func TestConcurrentResumptionMatchesWrites(t *testing.T) {
	const streamCount, watchCount, keysPerWatch, earlyWriteCount, writeCount = 8, 8000, 3, 3000, 9000
	for seed := range uint64(3) {
		random, store := rand.New(rand.NewPCG(seed, 0)), newStore(t)
		hub := NewHub(Config{Source: store, ProbeWorkers: 4})
		hub.NewStream(nil).Create(newRequest("live", 0))
		keyIndexes, startRevisions := make([]int, writeCount), make([]int64, watchCount)
		for id := range startRevisions {
			startRevisions[id] = 2 + random.Int64N(earlyWriteCount)
		}
		expected := make([][]int64, watchCount)
		for i := range keyIndexes {
			keyIndexes[i] = random.IntN(watchCount * keysPerWatch * 2)
			if id, revision := keyIndexes[i]/keysPerWatch, int64(i+2); id < watchCount && revision >= startRevisions[id] {
				expected[id] = append(expected[id], revision)
			}
		}
		writeKeys := func(indexes []int) {
			for _, index := range indexes {
				putObject(t, store, index, testValue)
				hub.Dispatch()
			}
		}
		writeKeys(keyIndexes[:earlyWriteCount])
		ctx, cancel := context.WithCancel(t.Context())
		var background, foreground sync.WaitGroup
		background.Go(func() { hub.RunReplay(ctx) })
		foreground.Go(func() { writeKeys(keyIndexes[earlyWriteCount:]) })
		for firstID := range streamCount {
			foreground.Go(func() {
				stream, pending := hub.NewStream(nil), map[int64][]int64{}
				for id := firstID; id < watchCount; id += streamCount {
					pending[int64(id+1)] = expected[id]
					stream.Create(&pb.WatchCreateRequest{
						WatchId: int64(id + 1), Key: formatObjectKey(id * keysPerWatch), RangeEnd: formatObjectKey((id + 1) * keysPerWatch), StartRevision: startRevisions[id],
					})
				}
				receivePending(t, stream, pending, writeCount+1)
			})
		}
		foreground.Wait()
		cancel()
		background.Wait()
	}
}

// receivePending takes the revisions of pending, by watch ID, until the stream has progress at lastRevision.
func receivePending(t *testing.T, stream *Stream, pending map[int64][]int64, lastRevision int64) {
	stream.RequestProgress()
	for response := new(pb.WatchResponse); !t.Failed(); {
		if !receiveNext(t, stream, response) {
			time.Sleep(time.Millisecond)
			continue
		}
		for _, event := range response.Events {
			revisions := pending[response.WatchId]
			if len(revisions) == 0 || revisions[0] != event.Kv.ModRevision {
				t.Errorf("watch %d has an event at revision %d, expected %v", response.WatchId, event.Kv.ModRevision, revisions)
				return
			}
			pending[response.WatchId] = revisions[1:]
		}
		if response.WatchId != noWatchID {
			continue
		}
		for id, revisions := range pending {
			if len(revisions) > 0 && revisions[0] <= response.Header.Revision {
				t.Errorf("progress at revision %d precedes the events %v of watch %d", response.Header.Revision, revisions, id)
			}
		}
		if response.Header.Revision == lastRevision {
			return
		}
		stream.RequestProgress()
	}
}
