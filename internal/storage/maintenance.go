package storage

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	// The log grows by replayFactor times a checkpoint's size before the next
	// one. That trades restart time against a write amplification of 1/replayFactor.
	replayFactor = 5
	// Small values replay slowly for their size, so a checkpoint is also due after
	// 1/replayVersionDivisor as many revisions as there are versions, and at
	// least minReplayRevisions. maxReplayRevisions, which take about 5 s, bound a restart.
	replayVersionDivisor = 4
	minReplayRevisions   = 1_000_000
	maxReplayRevisions   = 3_000_000
	// Garbage causes a checkpoint at once if it exceeds garbageFactor times the
	// checkpoint's size and 1/garbageDivisor of the segments, and otherwise
	// garbageInterval after the previous checkpoint.
	garbageFactor   = 4
	garbageDivisor  = 16
	garbageInterval = time.Minute

	// idleInterval is how often RunMaintenance looks for a new compaction.
	idleInterval = time.Second
	// logWaitInterval is how often it checks a checkpoint that waits for the log.
	logWaitInterval = 20 * time.Millisecond
	// maxPause bounds the pause after a write, so that a slow disk still gets checkpoints.
	maxPause = 20 * time.Millisecond
	// minPause is the shortest pause that is worth a timer.
	minPause = time.Millisecond
	// retryInterval is the delay after a transient error.
	retryInterval = 5 * time.Second
)

type maintenanceState struct {
	checkpoint   *checkpoint
	relocator    *mvcc.Relocator
	release      releaseState
	verification checkpointVerification
	repair       repairState
	space        spaceState
	// hasLackedSpace defers checkpoints after a full disk or another error, until the work that needs no space is done.
	hasLackedSpace bool
	// lastError is that of a step, until a checkpoint succeeds or no work remains. It is read without the mutex.
	lastError atomic.Pointer[error]
	// lastBlocks passes its buffers to the next checkpoint.
	lastBlocks blockWriter
	// repairedValueCount is mvcc.Stats.RepairedValues as of the last checkpoint. It is read without the mutex.
	repairedValueCount atomic.Int64
	// deferredVictims are the segments that exceeded the last cleaning budget.
	deferredVictims map[uint32]bool
	// plannedRevision is trimmedRevision as of the last selection of victims.
	plannedRevision int64
	// isCleaningUrgent is true if garbage exceeded the retained data when relocator was created.
	isCleaningUrgent bool
	// hasCleaned and hasTransferred report events since the last checkpoint.
	hasCleaned     bool
	hasTransferred bool
	// The next six describe the last checkpoint.
	checkpointRevision int64
	replaySegment      uint32
	checkpointTime     time.Duration
	checkpointDuration time.Duration
	trimmedRevision    int64
	garbageBytes       int64
	// writeDuration is the time spent on writes that no pause has followed yet.
	writeDuration time.Duration
}

// Maintain does one bounded step of background work and reports whether there
// was any: sizing the pool of free files, checkpointing, trimming compacted
// history, defragmenting memory, loading values, repairing or cleaning. An error for which
// vfs.IsTransient is true leaves the step to the next call. Any other is final.
func (s *Storage) Maintain() (didWork bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if err := s.log.Err(); err != nil {
		return false, err
	}
	// An idle member has no other file access that would notice.
	if err := s.location.Check(); errors.Is(err, vfs.ErrDirectoryLost) {
		return false, err
	}
	if didWork, err = s.stepMaintenance(); err == nil {
		if !didWork && s.maintenance.checkpoint == nil {
			s.settledBytes.Store(s.maintenance.space.usedBytes)
			s.beginAppendStep()
			s.maintenance.lastError.Store(nil)
		}
		return didWork, nil
	}
	s.maintenance.hasLackedSpace = true
	s.maintenance.lastError.Store(new(err))
	if vfs.IsNoSpace(err) {
		err = errors.Join(err, s.releaseAll())
	}
	return false, err
}

// GetMaintenanceError returns the error of a step that has not succeeded since, or nil. It never waits for I/O.
func (s *Storage) GetMaintenanceError() error {
	if err := s.maintenance.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Storage) stepMaintenance() (bool, error) {
	appliedIndex := s.machine.Applied().Index
	s.mutex.Lock()
	s.unapplied.discardThrough(appliedIndex)
	unappliedCount := s.unapplied.Len()
	s.mutex.Unlock()

	started := s.config.Now()
	s.maintenance.space.observeApplier(started, appliedIndex, unappliedCount)
	if started-s.maintenance.space.measuredAt >= spaceInterval || s.maintenance.space.needsRelease {
		s.measureSpace()
	}
	s.schedule.observeCompaction(started, s.machine.Store().CompactRevision())
	s.lowerFormatIfDue()
	if err := s.moveToMemberIfDue(); err != nil {
		return false, err
	}
	// The writer creates a file itself if there is no spare one.
	if didWork, err := s.log.RefillPool(); !vfs.IsTransient(err) && (didWork || err != nil) {
		s.maintenance.writeDuration += s.config.Now() - started
		return true, err
	}
	if didWork, err := s.stepRelease(); didWork || err != nil {
		return true, err
	}
	if s.maintenance.checkpoint != nil {
		return s.stepCheckpoint()
	}
	return s.stepJobsInTurn(started)
}

// stepJobs is the part of a step while no checkpoint is in progress.
func (s *Storage) stepJobs(now time.Duration) (bool, error) {
	// Under load the next checkpoint may be due as soon as one ends. Trimming and
	// cleaning then get as much time as that one took.
	mayCheckpoint := !s.maintenance.hasLackedSpace
	if mayCheckpoint && now-s.maintenance.checkpointTime >= s.maintenance.checkpointDuration && s.mayShortenLog() {
		return true, s.beginCheckpoint(causeLogSize)
	}
	store := s.machine.Store()
	if s.maintenance.space.exceedsUsable && store.Stats().TrimmedRevision < store.CompactRevision() {
		// The files must not count as full between the trim and the checkpoint that frees them.
		s.settledBytes.Store(min(s.settledBytes.Load(), s.GetSpace().GetUsableBytes()))
	}
	if store.NeedsTrim() && s.mayRunJob(false) && store.TrimStep() || store.DefragmentStep() {
		return true, nil
	}
	if cause := s.getReclaimCause(); mayCheckpoint && cause != causeNone && s.mayReclaim() {
		return true, s.beginCheckpoint(cause)
	}
	// An import replaces values, and needs the disk more than reads do.
	if !s.machine.IsImporting() {
		if err := s.planRepair(); err != nil {
			return false, err
		}
		// Urgent cleaning alternates with loading, which frequent restarts never let finish.
		mustClean := s.maintenance.relocator != nil && s.maintenance.isCleaningUrgent
		if didWork, err := store.LoadValuesStep(); didWork && !mustClean || err != nil {
			return true, err
		}
	}
	if !mayCheckpoint {
		s.maintenance.hasLackedSpace = false
		return s.stepMaintenance()
	}
	if s.maintenance.relocator != nil {
		return true, s.stepCleaning()
	}
	if s.mayShortenLog() {
		return true, s.beginCheckpoint(causeLogSize)
	}
	if err := s.syncLastSegment(); err != nil {
		return false, err
	}
	return s.stepVerification()
}

// getMinReclaimBytes returns the least garbage that is worth any work.
func (s *Storage) getMinReclaimBytes() int64 { return int64(s.config.SegmentBytes / 4) }

// getWorthwhileBytes returns the least garbage that is worth a checkpoint. It falls as the disk fills.
func (s *Storage) getWorthwhileBytes() int64 {
	unusedBytes := s.capacityBytes.Load() - s.maintenance.space.usedBytes
	return max(s.getMinReclaimBytes(), min(s.checkpointBytes.Load(), unusedBytes/stepUnusedDivisor))
}

func (s *Storage) isLogTooLong() bool { return s.getReplayShare() >= 1 }

// getReplayShare returns the length of the log since the last checkpoint, relative to the length that causes the next.
func (s *Storage) getReplayShare() float64 {
	store := s.machine.Store()
	replayBytes := s.log.CountBytesAfter(s.maintenance.replaySegment)
	replayRevisions := store.RevisionGaps().CountRevisions(s.maintenance.checkpointRevision, store.Revision())
	byteLimit := max(s.config.MinReplayBytes, replayFactor*s.checkpointBytes.Load())
	revisionLimit := min(max(minReplayRevisions, store.EstimateVersionCount()/replayVersionDivisor), maxReplayRevisions)
	return max(float64(replayBytes)/float64(byteLimit), float64(replayRevisions)/float64(revisionLimit))
}

func (s *Storage) estimateGarbageBytes() int64 {
	return s.log.GetUsage().SegmentBytes - s.machine.Store().Stats().RetainedBytes
}

// getReclaimCause says whether a checkpoint would free enough segments.
func (s *Storage) getReclaimCause() checkpointCause {
	m := &s.maintenance
	if m.hasCleaned {
		return causeCleaning
	}
	// Padding and failed transactions are garbage without any compaction.
	if m.space.isShort && m.relocator == nil &&
		s.estimateGarbageBytes()-m.garbageBytes >= max(s.getWorthwhileBytes(), s.capacityBytes.Load()/shortGarbageDivisor) {
		return causeGarbage
	}
	if m.relocator != nil || !m.hasTransferred && m.trimmedRevision == s.machine.Store().Stats().TrimmedRevision {
		return causeNone
	}
	// Trimmed keys are garbage in the checkpoint itself, which the estimate can miss. It must not cause NOSPACE.
	// A checkpoint that would be no smaller might not fit beside the last one.
	if m.space.exceedsUsable && s.machine.Store().Stats().GetTotalUsage().IndexBytes < s.checkpointBytes.Load() {
		return causeGarbage
	}
	requiredBytes := s.getMinReclaimBytes()
	if s.config.Now()-m.checkpointTime < garbageInterval {
		requiredBytes = max(requiredBytes, garbageFactor*s.checkpointBytes.Load(), s.log.GetUsage().SegmentBytes/garbageDivisor)
	}
	if s.estimateGarbageBytes()-m.garbageBytes < requiredBytes {
		return causeNone
	}
	return causeGarbage
}

// RequestMaintenance wakes an idle RunMaintenance.
func (s *Storage) RequestMaintenance() { wait.Notify(s.maintenanceSignal) }

// RunMaintenance calls Maintain in real time until ctx ends, when it returns nil,
// or until an error that is not transient. It pauses for as long as it has
// written, so that the log has the disk to itself at least half of the time.
func (s *Storage) RunMaintenance(ctx context.Context) error {
	for ctx.Err() == nil {
		didWork, err := s.Maintain()
		var pause time.Duration
		var signal <-chan struct{}
		switch {
		case vfs.IsTransient(err):
			s.config.Logger.Warn("a maintenance step failed and will be repeated", "error", err)
			pause = retryInterval
		case err != nil:
			return err
		default:
			pause, signal = s.takePause(didWork)
		}
		if pause > 0 {
			select {
			case <-time.After(pause):
			case <-signal:
			case <-ctx.Done():
			}
		} else {
			processors.PrepareLongWork()
			runtime.Gosched() // A step that the scheduler preempts may hold the store's lock.
		}
	}
	return nil
}

// takePause returns how long to wait after a step, and what ends the wait early.
func (s *Storage) takePause(didWork bool) (time.Duration, <-chan struct{}) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	releaseDelay := s.maintenance.release.nextStepTime - s.config.Now()
	switch writeDuration := s.maintenance.writeDuration; {
	case !didWork && s.maintenance.checkpoint != nil:
		return logWaitInterval, s.maintenanceSignal
	case !didWork && s.schedule.isWaiting:
		return turnPollInterval, nil
	case !didWork && releaseDelay > 0:
		return releaseDelay, s.maintenanceSignal
	case !didWork:
		return idleInterval, s.maintenanceSignal
	case writeDuration < minPause:
		return 0, nil
	default:
		s.maintenance.writeDuration = 0
		return min(writeDuration, maxPause), nil
	}
}
