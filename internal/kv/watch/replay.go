package watch

import (
	"context"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// A stream's replay starts and stops at these fractions of its queue limit, which
	// leaves the rest to its live watchers.
	replayStartDivisor = 8
	replayStopDivisor  = 4
	// maxStreamShare bounds the watchers that a batch takes from one stream before
	// it has visited the other waiting streams.
	maxStreamShare = 128
	// blockedStepTimeout is the time after which a step is assumed to wait for the
	// disk or a peer, and no longer excludes the steps of other RunReplay workers.
	blockedStepTimeout = 50 * time.Millisecond
	// replayRetryDelay is the pause of a RunReplay worker that has only failed reads to repeat.
	replayRetryDelay = 20 * time.Millisecond
	// releaseInterval is the period of releaseIdle.
	releaseInterval = 10 * time.Second
)

// stepKind selects the work of a replay step. The kinds take turns.
type stepKind uint32

const (
	stepBatch stepKind = iota
	stepSweep
	stepRoundRobin
	stepRetry
	stepKindCount
)

// replayQueue holds streams that wait for a step. Those in Hub.replays have waiting watchers and room for their events.
type replayQueue struct {
	mutex   sync.Mutex
	streams fifo[*Stream]
}

func (q *replayQueue) push(s *Stream) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.streams.push(s)
}

func (q *replayQueue) pop() *Stream {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.streams.getLength() == 0 {
		return nil
	}
	return q.streams.pop()
}

func (q *replayQueue) hasStreams() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.streams.getLength() > 0
}

func (h *Hub) requestReplay() { wait.Notify(h.replayNeeded) }

// stepSemaphore runs one step at a time unless it blocks, so that the steps take about
// one processor and leave the others, and the store's lock, to the applier.
type stepSemaphore struct {
	slot      chan struct{}
	onBlocked func()
}

func newStepSemaphore(onBlocked func()) stepSemaphore {
	return stepSemaphore{make(chan struct{}, 1), onBlocked}
}

func (s stepSemaphore) run(step func()) {
	s.slot <- struct{}{}
	timer := time.AfterFunc(blockedStepTimeout, func() {
		<-s.slot
		s.onBlocked()
	})
	step()
	if timer.Stop() {
		<-s.slot
	}
}

// releaseIdle ages an eviction, the sorted keys, the cached chunks and the history that is retained for slow clients.
func (h *Hub) releaseIdle() {
	h.ageEviction()
	h.releaseRecentKeys()
	h.ageRetainedRevisions(1)
	h.chunks.mutex.Lock()
	defer h.chunks.mutex.Unlock()
	h.chunks.rotate()
}

// RunReplay takes the steps of Replay on its own goroutines until ctx ends.
func (h *Hub) RunReplay(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() {
		for wait.Sleep(ctx, releaseInterval) == nil {
			h.releaseIdle()
		}
	})
	h.startStage(ctx, &workers, stageInsertion, h.config.ProbeWorkers, h.runInsertionStep)
	h.startStage(ctx, &workers, stageProbe, (h.config.ProbeWorkers+1)/2, h.runPacedProbeStep)
	steps := newStepSemaphore(h.requestReplay)
	for range h.config.ReplayWorkers {
		workers.Go(func() {
			for ctx.Err() == nil {
				didWork, err := false, error(nil)
				steps.run(func() { didWork, err = h.runReplayStep(ctx) })
				if err != nil && !h.replays.hasStreams() && !h.scans.hasScans() {
					time.Sleep(replayRetryDelay)
				} else if !didWork {
					select {
					case <-h.replayNeeded:
					case <-ctx.Done():
					}
				}
			}
		})
	}
	workers.Wait()
}

// Replay takes one bounded step for lagging watchers, and reports whether there was one.
// It may block on the disk or on FetchRemote. A later step repeats a read that failed.
func (h *Hub) Replay(ctx context.Context) (didWork bool, err error) {
	// The probes of one batch go first, so that its changed watchers stay together.
	hasProbed := false
	for _, step := range []func() int{h.runInsertionStep, h.runProbeStep} {
		for i := 0; i < maxLockedWatchers/maxProbedWatchers && step() > 0; i++ {
			hasProbed = true
		}
	}
	didWork, err = h.runReplayStep(ctx)
	return didWork || hasProbed, err
}

// runReplayStep is Replay without the probes.
func (h *Hub) runReplayStep(ctx context.Context) (didWork bool, err error) {
	h.unloadQueues()
	if h.hasReleasedRevision.Swap(false) {
		h.ageRetainedRevisions(0)
	}
	for _, r := range h.evicted.takeParkedReaders(h.revision.Load()) {
		r.returnToStream()
	}
	storage := stepStorages.Get().(*stepStorage)
	defer stepStorages.Put(storage)
	firstKind := stepKind(h.nextStepKind.Load())
	for i := stepKind(0); i < stepKindCount && !didWork; i++ {
		kind := (firstKind + i) % stepKindCount
		h.nextStepKind.Store(uint32(kind + 1))
		if kind == stepBatch {
			didWork, err = h.runBatchStep(ctx, storage)
		} else {
			didWork, err = h.runScanStep(ctx, storage, kind)
		}
	}
	return didWork, err
}

// runBatchStep replays up to maxLockedWatchers waiting watchers of any streams.
func (h *Hub) runBatchStep(ctx context.Context, storage *stepStorage) (didWork bool, err error) {
	if !h.replays.hasStreams() {
		return false, nil
	}
	batch, remainingCount := h.newScan(0), maxLockedWatchers
	for remainingCount > 0 {
		s := h.replays.pop()
		if s == nil {
			break
		}
		remainingCount -= s.moveWaiting(batch, min(remainingCount, maxStreamShare))
	}
	isComplete, err := batch.replayBatch(ctx, storage)
	if isComplete && remainingCount == 0 {
		// The rest of a burst joins the scans before they advance.
		h.nextStepKind.Store(uint32(stepBatch))
	}
	return true, err
}

func (h *Hub) runScanStep(ctx context.Context, storage *stepStorage, kind stepKind) (didWork bool, err error) {
	c, endRevision := h.scans.takeScan(kind)
	if c == nil {
		return false, nil
	}
	// A page is read only if some reader can take it.
	c.trimReaders(func(r *reader) bool { return r.updateWatcher((*Stream).admitPage) })
	if err = c.readPage(ctx, storage, endRevision, int64(h.config.MaxStepChanges)); err != nil {
		h.scans.addRetry(c.isolateFailure(err))
	} else {
		h.scans.returnScan(c, kind)
	}
	return true, err
}

// moveWaiting moves up to maxCount waiting watchers to batch, and returns their number.
func (s *Stream) moveWaiting(batch *scan, maxCount int) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; count < maxCount && s.waiting.getLength() > 0 && s.hasReplayRoom(); count++ {
		reference := s.waiting.pop()
		if w := s.resolveLagging(reference); w != nil {
			batch.addReader(s.hub.buckets.getRange(w.bucket), s.makeReader(w))
		}
	}
	if s.waiting.getLength() == 0 {
		s.waiting = fifo[watcherReference]{}
	}
	s.isReplayScheduled = false
	s.scheduleReplay()
	return count
}

// resolveLagging returns nil if the watcher or the stream has ended. The caller holds mutex.
func (s *Stream) resolveLagging(reference watcherReference) *watcher {
	return s.resolveInState(reference, stateLagging)
}

// resolveInState returns nil if the stream has ended or the watcher is not in state. The caller holds mutex.
func (s *Stream) resolveInState(reference watcherReference, state watcherState) *watcher {
	if s.isFinished {
		return nil
	}
	if w := s.resolveReference(reference); w != nil && w.state == state {
		return w
	}
	return nil
}

func (s *Stream) hasReplayRoom() bool { return s.hasRoom(replayStartDivisor) }

// scheduleReplay requests a step if the queue has room. The caller holds mutex.
func (s *Stream) scheduleReplay() {
	if s.waiting.getLength() > 0 && !s.isReplayScheduled && !s.isFinished && s.hasReplayRoom() {
		s.isReplayScheduled = true
		s.hub.replays.push(s)
		s.hub.requestReplay()
	}
}

func (s *Stream) addLaggingCount(delta int) {
	s.laggingCount += delta
	s.hub.laggingCount.Add(int64(delta))
}

// addWaiting queues the lagging watcher w, which is in no scan, for a batch. The caller holds mutex.
func (s *Stream) addWaiting(w *watcher) {
	// Watches that are created and canceled while the queue has no room must not accumulate.
	if length := s.waiting.getLength(); length > 2*s.laggingCount {
		for range length {
			if reference := s.waiting.pop(); s.resolveLagging(reference) != nil {
				s.waiting.push(reference)
			}
		}
	}
	s.waiting.push(s.hub.makeReference(w))
	s.scheduleReplay()
}

func (s *Stream) markLagging(w *watcher) {
	w.state = stateLagging
	s.addLaggingCount(1)
}

// beginLag makes w lag from revision on if it is live, and from its first revision if it is unverified. It requires both locks.
func (s *Stream) beginLag(w *watcher, revision int64) {
	s.hub.removeLive(w)
	if w.state == stateUnverified {
		w.state = stateLagging
		return
	}
	s.hub.demotionCount.Add(1)
	w.nextRevision = max(w.nextRevision, revision)
	s.markLagging(w)
}

// demote is beginLag for a watcher that then waits for a batch.
func (s *Stream) demote(w *watcher, revision int64) {
	s.beginLag(w, revision)
	s.addWaiting(w)
}

// demoteOrEnd takes w out of the live index, even if its stream has finished and gets no replay.
func (s *Stream) demoteOrEnd(w *watcher, revision int64) {
	if s.isFinished {
		s.hub.removeLive(w)
		w.state = stateEnded
	} else {
		s.demote(w, revision)
	}
}

// demoteAll makes the watchers lag that need a revision in [from, to], which the
// dispatcher skips. The caller holds Hub.mutex.
func (s *Stream) demoteAll(from, to int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return
	}
	for _, w := range s.listWatchers(func(w *watcher) bool { return w.isIndexed() && w.nextRevision <= to }) {
		s.demote(w, from)
	}
}
