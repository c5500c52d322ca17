package watch

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/kv/mvcc"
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
		hub.NewStream(nil).Create(newRequest("idle", 2))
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
		for range stepRetry { // one step of each kind that has work
			if _, err := stream.hub.Replay(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
	}
	if stream.watchers.find(stream.hub, 0).state != stateLive {
		t.Errorf("the first watcher lags after %d steps of the sweep", stepCount)
	}
}

func TestLongReplayDoesNotDelayARecentOne(t *testing.T) {
	for _, writeCount := range []int{256, 1024} {
		source, distant := newTestStream(Config{MaxStepChanges: 1})
		source.requiresScan = true
		for range writeCount {
			source.write(testValue, "other")
		}
		runSteps(t, distant.hub)
		distant.Create(newRequest("idle", 2))
		distant.hub.NewStream(nil).Create(newRequest("idle", source.Revision()))
		for range 3 {
			if _, err := distant.hub.Replay(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if count := distant.hub.Stats().LaggingWatchers; count != 1 {
			t.Errorf("writeCount=%d: %d watchers lag after three steps, expected 1", writeCount, count)
		}
	}
}

// observedSource calls onScan after each read that is not a seek.
type observedSource struct {
	*fakeSource
	onScan func(revisionCount int64)
}

func (s *observedSource) ReadChanges(query mvcc.ChangeQuery) ([]*mvccpb.Event, int64, error) {
	events, nextRevision, err := s.fakeSource.ReadChanges(query)
	if query.MaxRangeKeys == 0 {
		s.onScan(nextRevision - query.FromRevision)
	}
	return events, nextRevision, err
}

// The dispatcher advances by several pages just before the replay takes Hub.mutex.
func TestReplayBlocksTheDispatcherForOnePageAtMost(t *testing.T) {
	const stepChanges = 16
	source := &observedSource{fakeSource: newFakeSource()}
	source.write(testValue, "key")
	hub := NewHub(Config{Source: source, MaxStepChanges: stepChanges})
	advanceDispatcher := sync.OnceFunc(func() {
		for range maxPagesAfterSeek / 2 * stepChanges {
			source.write(testValue, "key")
		}
		hub.Dispatch()
	})
	var lockedCount, maxLockedCount int64
	source.onScan = func(revisionCount int64) {
		if !hub.mutex.TryLock() {
			lockedCount += revisionCount
			maxLockedCount = max(maxLockedCount, lockedCount)
			return
		}
		hub.mutex.Unlock()
		lockedCount = 0
		advanceDispatcher()
	}
	hub.NewStream(nil).Create(newRequest("key", 2))
	runSteps(t, hub)
	if laggingCount := hub.Stats().LaggingWatchers; maxLockedCount != stepChanges || laggingCount != 0 {
		t.Errorf("maxLockedCount=%d, laggingCount=%d, expected %d and 0", maxLockedCount, laggingCount, stepChanges)
	}
}

// blockingSource blocks each seek until unblocked is closed.
type blockingSource struct {
	*fakeSource
	unblocked    chan struct{}
	blockedCount atomic.Int32
}

func (s *blockingSource) ReadChanges(query mvcc.ChangeQuery) ([]*mvccpb.Event, int64, error) {
	if query.MaxRangeKeys > 0 {
		s.blockedCount.Add(1)
		<-s.unblocked
		s.blockedCount.Add(-1)
	}
	return s.fakeSource.ReadChanges(query)
}

func TestReplayRunsOneStepAtATimeUnlessItBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &blockingSource{fakeSource: newFakeSource(), unblocked: make(chan struct{})}
		for _, key := range []string{"missed", "other", "other", "other"} {
			source.write(testValue, key)
		}
		hub := NewHub(Config{Source: source, MaxStepChanges: 1})
		go hub.RunReplay(t.Context())
		for expected := range int32(DefaultReplayWorkers) {
			hub.NewStream(nil).Create(newRequest("missed", 2))
			synctest.Wait()
			if expected > 0 {
				if source.blockedCount.Load() != expected {
					t.Errorf("%d steps run before timeout %d", source.blockedCount.Load(), expected)
				}
				time.Sleep(blockedStepTimeout)
			}
			synctest.Wait()
			if source.blockedCount.Load() != expected+1 {
				t.Errorf("%d steps run after %d timeouts, expected %d", source.blockedCount.Load(), expected, expected+1)
			}
		}
		close(source.unblocked)
		synctest.Wait()
		if hub.Stats().LaggingWatchers != 0 {
			t.Errorf("%d watchers lag after the reads returned", hub.Stats().LaggingWatchers)
		}
	})
}
