package watch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv/internal/keyrange"
	"steadykv/internal/mvcc"
	"steadykv/internal/wait"
)

const (
	// replayQueueDivisor stops replay at this fraction of the stream's queue limit,
	// which leaves the rest to the stream's live watchers.
	replayQueueDivisor = 8
	// maxReplayRanges bounds the ranges that a query lists. Beyond it, the store
	// scans all changes, and a peer sends the changes of all keys.
	maxReplayRanges = 1024
	// maxTurnSteps bounds the preferred steps of a stream that is about to catch up.
	// In strict round robin, each stream scans every new change, so none finishes once
	// their number times the write rate exceeds the speed of a scan.
	maxTurnSteps = 512
	// blockedStepTimeout is the time after which a step is assumed to wait for the
	// disk or a peer, and no longer excludes the steps of other RunReplay workers.
	blockedStepTimeout = 50 * time.Millisecond
	// replayRetryDelay is the pause of a RunReplay worker after a failed read.
	replayRetryDelay = 20 * time.Millisecond
)

// replay is the shared cursor of a stream's lagging watchers.
type replay struct {
	// Guarded by Stream.mutex. Watchers pass from seeking to incoming to watchers.
	seeking, incoming []*watcher
	hasEndedWatchers  bool
	// isScheduled is true while the stream is in the replayQueue or in a step.
	isScheduled bool
	// turnStepCount is the number of steps in the current turn, or 0 between turns.
	turnStepCount int

	// Owned by the step, which reads history without a lock.
	watchers []*watcher
	index    index
	// cursor is the next revision to read, or math.MaxInt64 without watchers. A
	// watcher continues at the larger of cursor and its nextRevision.
	cursor int64
	// needsScan is true if a seek has failed for one of the watchers.
	needsScan bool
}

// replayQueue holds the streams that can take a replay step.
type replayQueue struct {
	mutex sync.Mutex
	// continuing streams are in their turn, and get every other step.
	continuing, waiting []*Stream
	isWaitingNext       bool
	pending             chan struct{}
}

func (q *replayQueue) signal() { wait.Notify(q.pending) }

func (q *replayQueue) push(s *Stream, isContinuing bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isContinuing {
		q.continuing = append(q.continuing, s)
	} else {
		q.waiting = append(q.waiting, s)
	}
	q.signal()
}

func (q *replayQueue) hasContinuing() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.continuing) > 0
}

func (q *replayQueue) pop() *Stream {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	streams := &q.continuing
	if len(*streams) == 0 || q.isWaitingNext && len(q.waiting) > 0 {
		streams = &q.waiting
	}
	q.isWaitingNext = streams == &q.continuing
	if len(*streams) == 0 {
		return nil
	}
	s := (*streams)[0]
	(*streams)[0], *streams = nil, (*streams)[1:]
	if len(q.continuing)+len(q.waiting) > 0 {
		q.signal()
	}
	return s
}

// RunReplay calls Replay from Config.ReplayWorkers goroutines until ctx ends.
// One step runs at a time unless it blocks, so that replay takes about one processor
// and leaves the others, and the store's lock, to the applier.
func (h *Hub) RunReplay(ctx context.Context) {
	var workers sync.WaitGroup
	semaphore := make(chan struct{}, 1)
	release := func() { <-semaphore }
	for range h.config.ReplayWorkers {
		workers.Go(func() {
			for ctx.Err() == nil {
				semaphore <- struct{}{}
				timer := time.AfterFunc(blockedStepTimeout, release)
				didWork, err := h.Replay(ctx)
				if timer.Stop() {
					release()
				}
				if err != nil {
					time.Sleep(replayRetryDelay)
				} else if !didWork {
					select {
					case <-h.replays.pending:
					case <-ctx.Done():
					}
				}
			}
		})
	}
	workers.Wait()
}

// Replay takes one bounded step for the next stream with lagging watchers, and
// reports whether there was one. It may block on the disk or on FetchRemote. After
// an error the stream stays scheduled.
func (h *Hub) Replay(ctx context.Context) (didWork bool, err error) {
	s := h.replays.pop()
	if s == nil {
		return false, nil
	}
	err = s.stepReplay(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := s.replay
	r.isScheduled = false
	// The turn continues if its remaining steps can reach the dispatcher. None begins
	// while another stream is in its turn, or if seeks can replace the scan.
	isRefused := r.turnStepCount == 0 && h.replays.hasContinuing()
	r.turnStepCount++
	reach := int64(maxTurnSteps-r.turnStepCount) * int64(h.config.MaxStepChanges)
	if err != nil || isRefused || !r.needsScan || len(r.watchers) == 0 || !s.hasReplayRoom() || max(h.revision.Load()-r.cursor, 0) >= reach {
		r.turnStepCount = 0
	}
	if s.laggingCount == 0 {
		s.replay = nil
	}
	s.scheduleReplay()
	return true, err
}

func (s *Stream) hasReplayRoom() bool { return s.queue.bytes <= s.getQueueLimit()/replayQueueDivisor }

// scheduleReplay requests a step if the queue has room. The caller holds mutex.
func (s *Stream) scheduleReplay() {
	if r := s.replay; r != nil && !r.isScheduled && !s.isFinished && s.hasReplayRoom() {
		r.isScheduled = true
		s.hub.replays.push(s, r.turnStepCount > 0)
	}
}

func (s *Stream) addLaggingCount(delta int) {
	s.laggingCount += delta
	s.hub.laggingCount.Add(int64(delta))
}

// addLagging passes w, which is in no index, to the replay. The caller holds mutex.
func (s *Stream) addLagging(w *watcher) {
	if s.replay == nil {
		s.replay = &replay{cursor: math.MaxInt64}
	}
	w.state = stateLagging
	s.replay.seeking = append(s.replay.seeking, w)
	s.addLaggingCount(1)
	s.scheduleReplay()
}

// demote makes the live watcher w lag from revision on. It requires both locks.
func (s *Stream) demote(w *watcher, revision int64) {
	s.hub.live.remove(w)
	s.hub.demotionCount.Add(1)
	w.nextRevision = max(w.nextRevision, revision)
	s.addLagging(w)
}

// demoteAll makes the watchers lag that need a revision in [from, to], which the
// dispatcher skips. The caller holds Hub.mutex.
func (s *Stream) demoteAll(from, to int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return
	}
	for _, w := range s.listWatchers(func(w *watcher) bool { return w.state == stateLive && w.nextRevision <= to }) {
		s.demote(w, from)
	}
}

// updateMembers adds the incoming watchers to the scan and drops the ended ones.
// The caller holds Stream.mutex.
func (r *replay) updateMembers() {
	if len(r.incoming) == 0 && !r.hasEndedWatchers {
		return
	}
	for _, w := range r.watchers {
		w.nextRevision = max(w.nextRevision, r.cursor)
	}
	for _, w := range r.incoming {
		r.index.insert(w, w.bucket.key, w.bucket.end)
	}
	r.cursor = math.MaxInt64
	r.watchers = slices.DeleteFunc(append(r.watchers, r.incoming...), func(w *watcher) bool {
		if w.state == stateEnded {
			r.index.remove(w)
			return true
		}
		r.cursor = min(r.cursor, w.nextRevision)
		return false
	})
	r.incoming, r.hasEndedWatchers = nil, false
}

// listRanges returns the watched ranges, or nil if there may be too many.
func (r *replay) listRanges() []keyrange.Range {
	if len(r.watchers) > maxReplayRanges {
		return nil
	}
	ranges := make([]keyrange.Range, 0, len(r.watchers))
	for _, w := range r.watchers {
		if w.bucket.head == w {
			ranges = append(ranges, w.bucket.getRange())
		}
	}
	return ranges
}

func (s *Stream) stepReplay(ctx context.Context) error {
	s.mutex.Lock()
	r := s.replay
	// New watchers would move the cursor back, so they wait for the next turn.
	if r.turnStepCount == 0 && !s.isFinished {
		s.restartSeeks(r)
		s.seekWatchers(r)
		r.updateMembers()
	}
	isFinished := s.isFinished
	s.mutex.Unlock()
	if isFinished {
		return nil
	}
	// On a busy member, the dispatcher advances by several pages during the seeks.
	pageCount := maxPagesAfterSeek
	if r.needsScan {
		pageCount = 1
	}
	for i := 1; ; i++ {
		err := s.scanPage(ctx, r, int64(pageCount*s.hub.config.MaxStepChanges))
		s.mutex.Lock()
		canContinue := len(r.watchers) > 0 && !s.isFinished && s.hasReplayRoom()
		s.mutex.Unlock()
		if err != nil || i == pageCount || !canContinue {
			return err
		}
	}
}

// scanPage reads one page for the watchers of r. If the page is the last, and the
// dispatcher is then less than maxLockedLag revisions ahead, it tries to make them live.
func (s *Stream) scanPage(ctx context.Context, r *replay, maxLockedLag int64) error {
	h := s.hub
	// Replay never passes the dispatcher, so Hub.revision is valid as progress.
	if to := h.revision.Load(); r.cursor <= to {
		page, err := h.readLocal(&r.index, r.listRanges(), r.cursor, to)
		if mvcc.IsLocalFailure(err) && h.config.FetchRemote != nil {
			page, err = h.readRemote(ctx, r, to)
		}
		if err != nil {
			return fmt.Errorf("replay revisions %d to %d: %w", r.cursor, to, err)
		}
		if s.enqueuePage(r, page); r.cursor <= to {
			return nil
		}
	}

	// Under constant writes the dispatcher is always a little ahead, so the last
	// few revisions are read while it waits. They are recent, and thus in memory.
	// That is one page at most, whatever maxLockedLag is: a page covers more than
	// MaxStepChanges revisions only if the store can skip the changes of other keys.
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if to := h.revision.Load(); r.cursor <= to && to-r.cursor < maxLockedLag {
		if page, err := h.readLocal(&r.index, r.listRanges(), r.cursor, to); err == nil {
			s.enqueuePage(r, page)
		}
	}
	s.promoteWatchers(r)
	return nil
}

// historyPage is the answer to one read of history.
type historyPage struct {
	events       []*mvccpb.Event
	nextRevision int64
	// compactRevision is nonzero if the read began below it and returned nothing.
	compactRevision int64
	lost            lostValues
}

func (h *Hub) readLocal(watchers *index, ranges []keyrange.Range, from, to int64) (historyPage, error) {
	query := h.buildQuery(watchers, from, to)
	var lost lostValues
	query.Ranges, query.OnLostValue = ranges, lost.add
	events, next, err := h.config.Source.ReadChanges(query)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		if compactRevision := h.config.Source.CompactRevision(); from < compactRevision {
			return historyPage{compactRevision: compactRevision}, nil
		}
	}
	return historyPage{events: events, nextRevision: next, lost: lost}, err
}

// enqueuePage queues page for the watchers of r and advances its cursor.
func (s *Stream) enqueuePage(r *replay, page historyPage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return
	}
	if page.compactRevision != 0 {
		for _, w := range r.watchers {
			if w.state == stateLagging && w.nextRevision < page.compactRevision {
				s.endCompacted(w, page.compactRevision)
			}
		}
		r.updateMembers()
		return
	}
	r.cursor = page.nextRevision
	batch, matchCount := eventBatch{events: page.events}, 0
	var buckets []*bucket
	for i, event := range page.events {
		if matchCount > maxStepMatches && isFirstOfRevision(page.events, i) {
			r.cursor = event.Kv.ModRevision
			break
		}
		if page.lost != nil && isFirstOfRevision(page.events, i) {
			s.cancelWatchersOfLostValues(r, page.events[i:], page.lost)
		}
		buckets = r.index.appendMatches(buckets[:0], event.Kv.Key)
		for _, b := range buckets {
			for w := b.head; w != nil; w = w.next {
				if matchCount++; w.state == stateLagging && w.accepts(event) {
					s.enqueueEvent(w, batch.get(i, w.includesPrevious(event)))
				}
			}
		}
	}
	s.publishQueue()
}

// promoteWatchers makes the watchers of r live if its cursor has reached the
// dispatcher. The caller holds Hub.mutex.
func (s *Stream) promoteWatchers(r *replay) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished || r.cursor <= s.hub.revision.Load() {
		return
	}
	remainingCount := max(len(r.watchers)-maxLockedWatchers, 0)
	for _, w := range r.watchers[remainingCount:] {
		r.index.remove(w)
		if w.state == stateLagging {
			w.state, w.nextRevision = stateLive, max(w.nextRevision, r.cursor)
			s.hub.live.insert(w, w.bucket.key, w.bucket.end)
			s.addLaggingCount(-1)
		}
	}
	r.watchers = slices.Delete(r.watchers, remainingCount, len(r.watchers))
	if remainingCount == 0 {
		r.cursor, r.needsScan = math.MaxInt64, false
	}
	s.answerProgress()
}
