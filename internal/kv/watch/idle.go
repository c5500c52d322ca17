package watch

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// This file writes and reads the idle records of clientv3's watches, which package resume explains.

// recordShareDivisor limits the idle records to this fraction of Config.MaxWatcherBytes.
const recordShareDivisor = 8

// idleState is the part of a watcher that says where clientv3 would resume it. It is zero for other clients.
type idleState struct {
	// idleRevision is the lowest revision at which the client can resume before the watcher's first event.
	idleRevision int64
	// recordedRevision is the end of the watcher's latest idle record.
	recordedRevision int64
}

// getIdleRevision returns the lowest revision at which clientv3 can resume w after its queued events, or 0 for another client.
func (w *watcher) getIdleRevision() int64 {
	if w.idleRevision == 0 {
		return 0
	}
	return max(w.idleRevision, w.lastRevision+1)
}

// GetIdleRecords returns the records that the member must exchange with its peers.
func (h *Hub) GetIdleRecords() *resume.Records { return h.idleRecords }

// SetUser names the user whose idle records the stream's watches write and read.
func (s *Stream) SetUser(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.user = name
}

// findFirstRevision returns the revision from which to serve request. That is its start revision, unless an idle record
// covers a compacted one. isCompacted means that the watch must end, and the record of any of lookups would prevent it.
// recorded is the part of the found record from the start of its lookup on, or zero.
func (s *Stream) findFirstRevision(request *pb.WatchCreateRequest) (revision int64, isCompacted bool, lookups []resume.Lookup, recorded resume.Interval) {
	revision, compactRevision := request.StartRevision, s.hub.config.Source.CompactRevision()
	if revision <= 0 || revision >= compactRevision {
		return revision, false, nil, recorded
	}
	// A watch that continues an earlier one may read compacted history, as that one could.
	isResumed := resume.IsMarked(request)
	idleRevision, isRelayed := resume.GetIdleRevision(request)
	s.mutex.Lock()
	user, acceptsRecord := s.user, s.progress.isClientV3 || isRelayed
	s.mutex.Unlock()
	if acceptsRecord {
		filter := newEventFilter(request)
		// A relay resumes one revision early, which may be that of the last event.
		interval := resume.Interval{From: max(revision, idleRevision), Through: compactRevision - 1}
		for _, owner := range s.hub.listRecordOwners(user) {
			key := resume.ComputeKey(owner, GetRange(request), filter.skipsPuts, filter.skipsDeletes)
			if throughRevision, isFound := s.hub.idleRecords.Find(key, interval.From); isFound && throughRevision > recorded.Through {
				revision, isResumed = min(throughRevision, interval.Through)+1, true
				recorded = resume.Interval{From: interval.From, Through: throughRevision}
			}
			if revision >= compactRevision {
				break
			}
			lookups = append(lookups, resume.Lookup{Key: key, Interval: interval})
		}
	}
	return revision, revision < compactRevision && (!isResumed || !s.hub.hasHistory(revision)), lookups, recorded
}

// listRecordOwners returns the names under which a watch of user may have its idle record.
// One that was created before auth was enabled has it under the empty name.
func (h *Hub) listRecordOwners(user string) []string {
	owners := slices.Compact([]string{user, ""})
	if h.config.ListRecordOwners != nil {
		owners = append(owners, h.config.ListRecordOwners()...)
	}
	return owners
}

// FindMissingIdleRecord returns the records of peers without one of which the watch of request would end as compacted.
func (s *Stream) FindMissingIdleRecord(request *pb.WatchCreateRequest) (lookups []resume.Lookup, isMissing bool) {
	_, isCompacted, lookups, _ := s.findFirstRevision(request)
	return lookups, isCompacted && len(lookups) > 0
}

// beginIdleInterval sets the idleState of the new watcher w, whose "created" response has createdRevision. recorded is from findFirstRevision,
// and latest from checkLatestRevision. It reports whether a relay must learn that w has no earlier event. It requires the locks of TryCreate.
func (s *Stream) beginIdleInterval(w *watcher, request *pb.WatchCreateRequest, createdRevision int64, recorded resume.Interval, latest revisionCheck) (isIdleCreation bool) {
	idleRevision, isRelayed := resume.GetIdleRevision(request)
	switch {
	case !isRelayed && !s.progress.isClientV3:
	case w.startRevision != 0:
		w.idleRevision = cmp.Or(max(idleRevision, 0), w.startRevision)
		if latest.permitsResumptionBefore(w.startRevision) {
			w.idleRevision = min(w.idleRevision, latest.revision)
		}
		// The holders have this record, and need not exchange and save it again.
		if recorded.From <= w.idleRevision {
			w.recordedRevision = recorded.Through
		}
		if max(w.idleRevision, w.recordedRevision+1) < s.hub.config.Source.CompactRevision() {
			s.hub.isRecordingDue.Store(true)
		}
	case !s.hub.recheckRevision(GetRange(request), createdRevision, latest).isUnchanged:
		w.idleRevision, w.hasEarlierEvent = createdRevision+1, true
	default:
		w.idleRevision = createdRevision
		return isRelayed
	}
	return false
}

// hasHistory reports whether the store still has the changes of revision, which may be compacted.
func (h *Hub) hasHistory(revision int64) bool {
	_, _, err := h.config.Source.ReadChanges(mvcc.ChangeQuery{
		FromRevision: revision, ToRevision: revision, MaxChanges: 1, MaxBytes: 1, Sequence: new(uint32), IncludesCompacted: true,
		Select: func([]byte) (isSelected, needsPrevious bool) { return false, false },
	})
	return err == nil
}

// RecordIdleWatches writes the idle records that a compaction or a resumed watch has made necessary since its last call.
func (h *Hub) RecordIdleWatches() {
	compactRevision := h.config.Source.CompactRevision()
	isDue := h.isRecordingDue.Swap(false)
	if h.recordedCompaction.Swap(compactRevision) == compactRevision && !isDue {
		return
	}
	for _, s := range h.listStreams() {
		s.recordIdleWatches(compactRevision - 1)
	}
}

// RecordAheadOfCompaction writes the idle records that a compaction at the current revision would make necessary,
// until ctx ends. It precedes a stop, after which no member may have the watches when the next compaction comes.
func (h *Hub) RecordAheadOfCompaction(ctx context.Context) {
	revision := h.getNextCompaction()
	for _, s := range h.listStreams() {
		if revision > 0 && ctx.Err() == nil {
			s.recordForCompaction(revision, 0)
		}
	}
}

// getNextCompaction returns the highest compact revision that this member's records can cover.
// It returns 0 before the first compaction, because the records might never expire.
func (h *Hub) getNextCompaction() int64 {
	if compactRevision := h.config.Source.CompactRevision(); compactRevision > 0 {
		return max(compactRevision, h.revision.Load())
	}
	return 0
}

// recordBeforeMove also covers a compaction that this member has not applied, or that comes before the client has resumed. The caller holds no lock.
func (s *Stream) recordBeforeMove() { s.recordForCompaction(s.hub.getNextCompaction(), 0) }

func (h *Hub) listStreams() []*Stream {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(h.streams), func(s *Stream) bool { return s == nil })
}

// recordIdleWatches writes the missing idle records of the stream. It leaves those that
// would end before minThroughRevision to a later Hub.RecordIdleWatches. The caller holds no lock.
func (s *Stream) recordIdleWatches(minThroughRevision int64) {
	s.recordForCompaction(s.hub.config.Source.CompactRevision(), minThroughRevision)
}

// recordForCompaction is recordIdleWatches for a past or future compaction at compactRevision.
func (s *Stream) recordForCompaction(compactRevision, minThroughRevision int64) {
	references := s.listUnrecordedWatchers(compactRevision)
	for group := range slices.Chunk(references, resume.GroupLength) {
		s.recordIdleGroup(group, compactRevision, minThroughRevision)
		if len(group) == resume.GroupLength {
			runtime.Gosched() // All members record at once, and the scheduler would preempt this only after 10 ms.
		}
	}
}

// recordIdleGroup is recordForCompaction for at most resume.GroupLength watchers.
func (s *Stream) recordIdleGroup(references []watcherReference, compactRevision, minThroughRevision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A finished stream queues no events, so its watchers only seem idle.
	if s.isFinished {
		return
	}
	watchers, records := make([]*watcher, 0, resume.GroupLength), make([]resume.Record, 0, resume.GroupLength)
	for _, reference := range references {
		if w := s.resolveReference(reference); w != nil && w.state != stateEnded {
			watchers = append(watchers, w)
		}
	}
	s.hub.prefetchRanges(watchers)
	for _, w := range watchers {
		// A queued event may be discarded, and the record after it would replace the one that the client then needs.
		if w.lastSequence >= s.queue.headSequence && w.lastRevision > s.hub.config.Source.CompactRevision() {
			continue
		}
		// A watch that starts in the future is complete up to its start, but those revisions are no history yet.
		if throughRevision := min(s.getQueuedRevision(w), s.getLiveRevision()); throughRevision >= minThroughRevision {
			records = s.appendIdleRecord(records, w, w.lastRevision, throughRevision, compactRevision)
		} else {
			s.hub.isRecordingDue.Store(true)
		}
	}
	s.hub.idleRecords.AddGroup(records)
}

func (s *Stream) listUnrecordedWatchers(compactRevision int64) (references []watcherReference) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for w := range s.watchers.iterate(s.hub) {
		if w.idleRevision != 0 && max(w.getIdleRevision(), w.recordedRevision+1) < compactRevision {
			references = append(references, s.hub.makeReference(w))
		}
	}
	return references
}

// getQueuedRevision returns the revision up to which the events of w are queued. The caller holds mutex.
func (s *Stream) getQueuedRevision(w *watcher) int64 {
	if w.state == stateLive {
		return max(s.getLiveRevision(), w.nextRevision-1)
	}
	return w.nextRevision - 1
}

// recordIdleInterval records that w has no event after eventRevision, which is 0 before its
// first one, up to throughRevision. It does nothing unless the client may need that. The caller holds mutex.
func (s *Stream) recordIdleInterval(w *watcher, eventRevision, throughRevision int64) {
	if records := s.appendIdleRecord(make([]resume.Record, 0, 1), w, eventRevision, throughRevision, s.hub.getNextCompaction()); len(records) > 0 {
		s.hub.idleRecords.AddGroup(records)
	}
}

// appendIdleRecord appends the record of recordIdleInterval if a compaction at compactRevision needs it.
// The caller must add it before it releases mutex.
func (s *Stream) appendIdleRecord(records []resume.Record, w *watcher, eventRevision, throughRevision, compactRevision int64) []resume.Record {
	fromRevision := max(w.idleRevision, eventRevision+1)
	if w.idleRevision == 0 || fromRevision >= compactRevision {
		return records
	}
	key := resume.ComputeKey(s.user, s.hub.buckets.getRange(w.bucket), w.skipsPuts, w.skipsDeletes)
	// A key has one record. That of a future compaction must not replace one that a disconnected client needs now.
	if pastRevision := s.hub.config.Source.CompactRevision(); fromRevision > pastRevision {
		if knownRevision, isFound := s.hub.idleRecords.Find(key, pastRevision-1); isFound && knownRevision < fromRevision-1 {
			return records
		}
	}
	w.recordedRevision = throughRevision
	return append(records, resume.Record{Key: key, Interval: resume.Interval{From: fromRevision, Through: throughRevision}})
}
