package watch

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// When a member dies, its watches resume on the others at once, and nearly all have missed no change. Only a probe of
// the store can show that, and it costs more than the rest of a resumption. So the few watches that have events must
// not wait for the probes of the others. Each new watcher with a past revision first enters the live index as unverified.
// It passes to replay as soon as the dispatcher or recentKeys has a change for it. See journal/unverified-watchers.md.
//
// Invariants:
//   - An unverified watcher counts as lagging, and its nextRevision is still its first revision. It gets no event and no progress.
//   - Whatever would queue an event for it, or demote it if it were live, passes it to replay from that revision.
//   - A probe reads the store after the insertion, so it sees each change that the dispatcher had passed by then.
//     A watcher becomes live only if the store has no change in its range, and it is still unverified afterwards.

const (
	// maxProbedWatchers keeps Hub.mutex for about 0.3 ms.
	maxProbedWatchers = 8 * mvcc.PrefetchGroupKeys
	// The recent keys are sorted once the watchers that wait for a probe reach this fraction of Config.MaxStepChanges.
	sortingBacklogDivisor = 8
	// probePause follows a probe during which the backlog has grown. It leaves the processors to the creations, which delay events.
	probePause = 10 * time.Millisecond
)

// probeStage is what a new watcher with a past revision waits for.
type probeStage uint8

const (
	stageInsertion probeStage = iota
	stageProbe
	probeStageCount
)

// probeQueue has the streams whose Stream.probeLists is not empty for one stage.
type probeQueue struct {
	replayQueue
	// signal wakes the first goroutine of the stage, and backlogSignal another one.
	signal, backlogSignal chan struct{}
}

// probeState is the part of a Hub for new watchers with a past revision.
type probeState struct {
	queues [probeStageCount]probeQueue
	// backlogCount is the number of references that wait for stageProbe.
	backlogCount atomic.Int64
	// changeLog is guarded by Hub.mutex.
	changeLog  changeLog
	recentKeys atomic.Pointer[recentKeys]
}

// probedWatcher is a watcher of a probeBatch. It may have ended since it joined.
type probedWatcher struct {
	reader
	// The batch has a reference to bucket, which keeps keys valid if the watcher is canceled.
	bucket    bucketID
	keys      keyrange.Range
	isChanged bool
}

// probeBatch is the memory of one step. The watchers of a stream are mostly adjacent.
type probeBatch struct{ watchers []probedWatcher }

var probeBatches = sync.Pool{New: func() any { return new(probeBatch) }}

// addToStage queues w. The caller holds mutex.
func (s *Stream) addToStage(stage probeStage, w *watcher) {
	if s.probeLists[stage].getLength() == 0 {
		queue := &s.hub.probes.queues[stage]
		queue.push(s)
		wait.Notify(queue.signal)
	}
	s.probeLists[stage].push(s.hub.makeReference(w))
}

// takeProbeBatch removes up to maxProbedWatchers references from the queue of stage, and returns their number.
// The caller must release the batch, which omits the watchers that have left the stage.
func (h *Hub) takeProbeBatch(stage probeStage) (batch *probeBatch, count int) {
	batch = probeBatches.Get().(*probeBatch)
	for count < maxProbedWatchers {
		s := h.probes.queues[stage].pop()
		if s == nil {
			break
		}
		count += s.moveToBatch(stage, batch, min(maxProbedWatchers-count, maxStreamShare))
	}
	if count == maxProbedWatchers {
		processors.PrepareBurst()
	}
	return batch, count
}

// moveToBatch removes up to maxCount references. s has just left the queue of stage, and returns there if it has more.
func (s *Stream) moveToBatch(stage probeStage, batch *probeBatch, maxCount int) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	list := &s.probeLists[stage]
	for ; count < maxCount && list.getLength() > 0; count++ {
		if w := s.resolveInState(list.pop(), stage.getState()); w != nil {
			s.hub.buckets.get(w.bucket).referenceCount.Add(1)
			batch.watchers = append(batch.watchers, probedWatcher{reader: s.makeReader(w), bucket: w.bucket, keys: s.hub.buckets.getRange(w.bucket)})
		}
	}
	if list.getLength() == 0 {
		*list = fifo[watcherReference]{}
	} else {
		s.hub.probes.queues[stage].push(s)
	}
	return count
}

// getState returns the state of the watchers that wait for stage.
func (stage probeStage) getState() watcherState {
	if stage == stageInsertion {
		return stateLagging
	}
	return stateUnverified
}

func (b *probeBatch) release(h *Hub) {
	for i := range b.watchers {
		h.buckets.release(b.watchers[i].bucket)
	}
	clear(b.watchers)
	b.watchers = b.watchers[:0]
	probeBatches.Put(b)
}

// visitProbed calls visit under its stream's lock for each of watchers that is still in state.
func visitProbed(watchers []probedWatcher, state watcherState, visit func(*probedWatcher, *watcher)) {
	for i := 0; i < len(watchers); {
		s := watchers[i].stream
		s.mutex.Lock()
		for ; i < len(watchers) && watchers[i].stream == s; i++ {
			if w := s.resolveInState(watchers[i].watcher, state); w != nil {
				visit(&watchers[i], w)
			}
		}
		s.respondToProgress()
		s.mutex.Unlock()
	}
}

// startStage starts workerCount goroutines that call step until ctx ends.
func (h *Hub) startStage(ctx context.Context, workers *sync.WaitGroup, stage probeStage, workerCount int, step func() (count int)) {
	queue := &h.probes.queues[stage]
	for index := range workerCount {
		signal := queue.signal
		if index > 0 {
			signal = queue.backlogSignal
		}
		workers.Go(func() {
			for ctx.Err() == nil {
				count := step()
				if count == 0 {
					wait.ForSignal(ctx, signal)
					continue
				}
				if count == maxProbedWatchers {
					wait.Notify(queue.backlogSignal)
				}
				runtime.Gosched() // The scheduler would preempt a backlog only after 10 ms.
			}
		})
	}
}

// runInsertionStep takes up to maxProbedWatchers new watchers to the live index or to replay, and returns their number.
func (h *Hub) runInsertionStep() int {
	batch, count := h.takeProbeBatch(stageInsertion)
	defer batch.release(h)
	switch {
	case len(batch.watchers) == 0:
	case int(h.probes.backlogCount.Load())+count < h.config.MaxStepChanges/sortingBacklogDivisor:
		h.runWithLiveIndex(func() { h.insertUnverified(batch.watchers) })
	default:
		h.insertBehindBacklog(batch.watchers)
	}
	return count
}

// insertBehindBacklog is insertUnverified for watchers whose probes would come late. Those with a recent change go to replay.
func (h *Hub) insertBehindBacklog(watchers []probedWatcher) {
	recent := h.probes.recentKeys.Load()
	for _, run := range recent.runs {
		run.markChanged(watchers)
	}
	var entries []byte
	var endOffset int64
	h.runWithLiveIndex(func() {
		h.insertUnverified(watchers)
		entries, endOffset = h.probes.changeLog.copyFrom(recent.logOffset), h.probes.changeLog.endOffset
	})
	latest := sortEntries(entries)
	latest.markChanged(watchers)
	h.replayChanged(watchers)
	if len(entries) >= minRunBytes && h.probes.recentKeys.Load() == recent {
		h.probes.recentKeys.CompareAndSwap(recent, recent.addRun(latest, endOffset))
	}
}

// runWithLiveIndex calls change under Hub.mutex, for which it waits like a request.
func (h *Hub) runWithLiveIndex(change func()) {
	h.requestMutex.Lock()
	defer h.requestMutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
}

// insertUnverified passes the watchers with isChanged to replay, and clears that field. The caller holds mutex.
func (h *Hub) insertUnverified(watchers []probedWatcher) {
	var addedCount int64
	for group := range slices.Chunk(watchers, mvcc.PrefetchGroupKeys) {
		h.prefetchInsertions(group)
		visitProbed(group, stateLagging, func(probed *probedWatcher, w *watcher) {
			switch s := probed.stream; {
			case w.nextRevision > h.revision.Load(): // A held watcher may start after the dispatcher.
				s.promoteWatcher(w)
			case probed.isChanged:
				s.addWaiting(w)
			default:
				h.insertLive(w, probed.keys)
				w.state = stateUnverified
				s.addToStage(stageProbe, w)
				addedCount++
			}
			probed.isChanged = false
		})
	}
	h.probes.backlogCount.Add(addedCount)
}

// replayChanged passes the unverified watchers that have isChanged to replay.
func (h *Hub) replayChanged(watchers []probedWatcher) {
	if !slices.ContainsFunc(watchers, func(probed probedWatcher) bool { return probed.isChanged }) {
		return
	}
	h.runWithLiveIndex(func() {
		visitProbed(watchers, stateUnverified, func(probed *probedWatcher, w *watcher) {
			if probed.isChanged {
				probed.stream.demote(w, w.nextRevision)
			}
		})
	})
}

// runPacedProbeStep is runProbeStep with a probePause during a burst of creations.
func (h *Hub) runPacedProbeStep() int {
	backlogCount := h.probes.backlogCount.Load()
	count := h.runProbeStep()
	if count == maxProbedWatchers && h.probes.backlogCount.Load() >= backlogCount {
		time.Sleep(probePause)
	}
	return count
}

// runProbeStep makes up to maxProbedWatchers unverified watchers live or passes them to replay, and returns their number.
func (h *Hub) runProbeStep() int {
	batch, count := h.takeProbeBatch(stageProbe)
	defer batch.release(h)
	h.probes.backlogCount.Add(int64(-count))
	ranges := make([]keyrange.Range, 0, mvcc.PrefetchGroupKeys)
	for group := range slices.Chunk(batch.watchers, mvcc.PrefetchGroupKeys) {
		ranges = ranges[:0]
		for i := range group {
			ranges = append(ranges, group[i].keys)
		}
		lastChanges := h.config.Source.FindLastChanges(ranges)
		for i := range group {
			group[i].isChanged = lastChanges[i] >= group[i].nextRevision
		}
	}
	visitProbed(batch.watchers, stateUnverified, func(probed *probedWatcher, w *watcher) {
		if !probed.isChanged {
			w.state = stateLive
			probed.stream.addLaggingCount(-1)
		}
	})
	h.replayChanged(batch.watchers)
	return count
}
