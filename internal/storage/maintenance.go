package storage

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/wal"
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

// maintainer runs the background work of a Storage: checkpoints, trimming, cleaning, repair and the release of space.
type maintainer struct {
	storage *Storage
	// config, log and machine are those of storage.
	config  *Config
	log     *wal.Log
	machine *state.Machine
	// signal wakes an idle RunMaintenance.
	signal chan struct{}

	// writerNeedsSpace asks maintenance to release all free space.
	writerNeedsSpace atomic.Bool
	// appendLimit is the value of wal.Log.GetAppendedBytes at which the append budget is 0.
	appendLimit atomic.Int64
	// capacityBytes and settledBytes are as in Space.
	capacityBytes, settledBytes atomic.Int64
	checkpointBytes             atomic.Int64
	checkpointCount             atomic.Int64
	checkpointWrittenBytes      atomic.Int64
	relocatedBytes              atomic.Int64

	// mutex guards the fields below, and Storage.isClosed. It is held across I/O.
	mutex        sync.Mutex
	schedule     jobSchedule
	checkpoint   *checkpoint
	relocator    *mvcc.Relocator
	release      releaseState
	verification checkpointVerification
	repair       repairState
	space        spaceState
	// hasLackedSpace defers checkpoints after a full disk or another error, until the work that needs no space is done.
	hasLackedSpace bool
	// hasLoadFailed defers the loading of values until no other work remains, because its error may last.
	hasLoadFailed bool
	// lastError is that of a step, until a checkpoint succeeds or no work remains. It is read without the mutex.
	lastError atomic.Pointer[error]
	// lastBlocks passes its buffers to the next checkpoint.
	lastBlocks blockWriter
	// repairedValueCount is mvcc.Stats.RepairedValues as of the last checkpoint. It is read without the mutex.
	repairedValueCount atomic.Int64
	// deferredFaultTargets are the segments that exceeded the last cleaning budget.
	deferredFaultTargets map[uint32]bool
	// plannedRevision is trimmedRevision as of the last selection of fault targets.
	plannedRevision int64
	// isCleaningUrgent is true if garbage exceeded the retained data when relocator was created.
	isCleaningUrgent bool
	// hasCleaned and hasTransferred report events since the last checkpoint.
	hasCleaned     bool
	hasTransferred bool
	// hasPendingJump is the result of Storage.HasPendingJump.
	hasPendingJump atomic.Bool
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

// resume continues from the checkpoint that recovery has loaded, whose manifest is loaded.
func (m *maintainer) resume(loaded *manifest, checkpointRevision int64, hasTransferred bool) {
	m.log, m.machine = m.storage.log, m.storage.machine
	m.replaySegment, m.checkpointRevision, m.checkpointTime = wal.GetSegmentNumber(loaded.replayStart.address), checkpointRevision, m.config.Now()
	// An earlier run may have ended before it reclaimed what it had trimmed.
	m.trimmedRevision, m.hasTransferred = -1, hasTransferred
	m.space.idleBytes = vfs.UnlimitedBytes
	m.verification.reset(loaded.blockChecksum, m.config.Now())
}

// Maintain does one bounded step of background work and reports whether there
// was any: sizing the pool of free files, checkpointing, trimming compacted
// history, defragmenting memory, loading values, repairing or cleaning. An error for which
// vfs.IsTransient is true leaves the step to the next call. Any other is final.
func (s *Storage) Maintain() (didWork bool, err error) {
	s.maintenance.mutex.Lock()
	defer s.maintenance.mutex.Unlock()
	if err := s.log.Err(); err != nil {
		return false, err
	}
	// An idle member has no other file access that would notice.
	if err := s.location.Check(); errors.Is(err, vfs.ErrDirectoryLost) {
		return false, err
	}
	if didWork, err = s.maintenance.stepMaintenance(); err == nil {
		if !didWork && s.maintenance.checkpoint == nil {
			s.maintenance.settledBytes.Store(s.maintenance.space.usedBytes)
			s.maintenance.beginAppendStep()
			s.maintenance.lastError.Store(nil)
			s.maintenance.hasLoadFailed = false
		}
		return didWork, nil
	}
	s.maintenance.hasLackedSpace = true
	s.maintenance.lastError.Store(new(err))
	if vfs.IsNoSpace(err) {
		err = errors.Join(err, s.maintenance.releaseAll())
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

func (m *maintainer) stepMaintenance() (bool, error) {
	appliedIndex := m.machine.Applied().Index
	m.storage.mutex.Lock()
	m.storage.unapplied.discardThrough(appliedIndex)
	unappliedCount := m.storage.unapplied.Len()
	m.storage.mutex.Unlock()

	started := m.config.Now()
	m.space.observeApplier(started, appliedIndex, unappliedCount)
	if started-m.space.measuredAt >= spaceInterval || m.space.needsRelease {
		m.measureSpace()
	}
	m.schedule.observeCompaction(started, m.machine.Store().CompactRevision())
	m.storage.lowerFormatIfDue()
	if err := m.storage.moveToMemberIfDue(); err != nil {
		return false, err
	}
	// The writer creates a file itself if there is no spare one.
	if didWork, err := m.log.RefillPool(); !vfs.IsTransient(err) && (didWork || err != nil) {
		m.writeDuration += m.config.Now() - started
		return true, err
	}
	if didWork, err := m.stepRelease(); didWork || err != nil {
		return true, err
	}
	if m.checkpoint != nil {
		return m.stepCheckpoint()
	}
	return m.stepJobsInTurn(started)
}

// stepJobs is the part of a step while no checkpoint is in progress.
func (m *maintainer) stepJobs(now time.Duration) (bool, error) {
	// Under load the next checkpoint may be due as soon as one ends. Trimming and
	// cleaning then get as much time as that one took.
	mayCheckpoint := !m.hasLackedSpace
	if mayCheckpoint && now-m.checkpointTime >= m.checkpointDuration && m.mayShortenLog() {
		return true, m.beginCheckpoint(causeLogSize)
	}
	store := m.machine.Store()
	if mayCheckpoint && m.needsJumpCheckpoint() {
		return true, m.beginCheckpoint(causeJump)
	}
	if m.space.exceedsUsable && store.Stats().TrimmedRevision < store.CompactRevision() {
		// The files must not count as full between the trim and the checkpoint that frees them.
		m.settledBytes.Store(min(m.settledBytes.Load(), m.storage.GetSpace().GetUsableBytes()))
	}
	if store.NeedsTrim() && m.mayRunJob(false) && store.TrimStep() || store.DefragmentStep() {
		return true, nil
	}
	if cause := m.getReclaimCause(); mayCheckpoint && cause != causeNone && m.mayReclaim() {
		return true, m.beginCheckpoint(cause)
	}
	// An import replaces values, and needs the disk more than reads do.
	if !m.machine.IsImporting() {
		if err := m.planRepair(); err != nil {
			return false, err
		}
		// Urgent cleaning alternates with loading, which frequent restarts never let finish.
		mustClean := m.relocator != nil && m.isCleaningUrgent
		if didWork, err := m.stepLoading(); didWork && !mustClean || err != nil {
			return true, err
		}
	}
	if !mayCheckpoint {
		m.hasLackedSpace = false
		return m.stepMaintenance()
	}
	if m.relocator != nil {
		return true, m.stepCleaning()
	}
	if m.mayShortenLog() {
		return true, m.beginCheckpoint(causeLogSize)
	}
	return m.stepVerification()
}

func (m *maintainer) stepLoading() (didWork bool, err error) {
	if !m.hasLoadFailed {
		didWork, err = m.machine.Store().LoadValuesStep()
		m.hasLoadFailed = err != nil
	}
	return didWork, err
}

// HasPendingJump reports whether the checkpoint is that of a restore, which no earlier release opens. The next follows the first entry.
func (s *Storage) HasPendingJump() bool { return s.maintenance.hasPendingJump.Load() }

func (m *maintainer) needsJumpCheckpoint() bool {
	return m.hasPendingJump.Load() && m.machine.Store().Revision() != m.checkpointRevision
}

// getMinReclaimBytes returns the least garbage that is worth any work.
func (m *maintainer) getMinReclaimBytes() int64 { return int64(m.config.SegmentBytes / 4) }

// getWorthwhileBytes returns the least garbage that is worth a checkpoint. It falls as the disk fills.
func (m *maintainer) getWorthwhileBytes() int64 {
	unusedBytes := m.capacityBytes.Load() - m.space.usedBytes
	return max(m.getMinReclaimBytes(), min(m.checkpointBytes.Load(), unusedBytes/stepUnusedDivisor))
}

func (m *maintainer) isLogTooLong() bool { return m.getReplayShare() >= 1 }

// getReplayShare returns the length of the log since the last checkpoint, relative to the length that causes the next.
func (m *maintainer) getReplayShare() float64 {
	store := m.machine.Store()
	replayBytes := m.log.CountBytesAfter(m.replaySegment)
	replayRevisions := store.RevisionGaps().CountRevisions(m.checkpointRevision, store.Revision())
	byteLimit := max(m.config.MinReplayBytes, replayFactor*m.checkpointBytes.Load())
	revisionLimit := min(max(minReplayRevisions, store.EstimateVersionCount()/replayVersionDivisor), maxReplayRevisions)
	return max(float64(replayBytes)/float64(byteLimit), float64(replayRevisions)/float64(revisionLimit))
}

func (m *maintainer) estimateGarbageBytes() int64 {
	return m.log.GetUsage().SegmentBytes - m.machine.Store().Stats().RetainedBytes
}

// getReclaimCause says whether a checkpoint would free enough segments.
func (m *maintainer) getReclaimCause() checkpointCause {
	if m.hasCleaned {
		return causeCleaning
	}
	// Padding and failed transactions are garbage without any compaction.
	if m.space.isShort && m.relocator == nil &&
		m.estimateGarbageBytes()-m.garbageBytes >= max(m.getWorthwhileBytes(), m.capacityBytes.Load()/shortGarbageDivisor) {
		return causeGarbage
	}
	if m.relocator != nil || !m.hasTransferred && m.trimmedRevision == m.machine.Store().Stats().TrimmedRevision {
		return causeNone
	}
	// Trimmed keys are garbage in the checkpoint itself, which the estimate can miss. It must not cause NOSPACE.
	// A checkpoint that would be no smaller might not fit beside the last one.
	if m.space.exceedsUsable && m.machine.Store().Stats().GetTotalUsage().IndexBytes < m.checkpointBytes.Load() {
		return causeGarbage
	}
	requiredBytes := m.getMinReclaimBytes()
	if m.config.Now()-m.checkpointTime < garbageInterval {
		requiredBytes = max(requiredBytes, garbageFactor*m.checkpointBytes.Load(), m.log.GetUsage().SegmentBytes/garbageDivisor)
	}
	if m.estimateGarbageBytes()-m.garbageBytes < requiredBytes {
		return causeNone
	}
	return causeGarbage
}

// RequestMaintenance wakes an idle RunMaintenance.
func (s *Storage) RequestMaintenance() { wait.Notify(s.maintenance.signal) }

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
			pause, signal = s.maintenance.takePause(didWork)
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
func (m *maintainer) takePause(didWork bool) (time.Duration, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	releaseDelay := m.release.nextStepTime - m.config.Now()
	switch writeDuration := m.writeDuration; {
	case !didWork && m.checkpoint != nil:
		return logWaitInterval, m.signal
	case !didWork && m.schedule.isWaiting:
		return turnPollInterval, nil
	case !didWork && releaseDelay > 0:
		return releaseDelay, m.signal
	case !didWork:
		return idleInterval, m.signal
	case writeDuration < minPause:
		return 0, nil
	default:
		m.writeDuration = 0
		return min(writeDuration, maxPause), nil
	}
}
