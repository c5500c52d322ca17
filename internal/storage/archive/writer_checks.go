package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// A check follows every checkIntervalFactor increments, within these bounds.
	checkIntervalFactor, minCheckInterval, maxCheckInterval = 10, time.Second, 20 * time.Second
	// maxCheckAge is how long after a successful check later increments count as restorable.
	maxCheckAge = time.Minute
	// A full backup is also due after increments of replayFactor times its size, and at least minReplayBytes. That bounds the time of a restore.
	replayFactor, minReplayBytes = 4, 256 << 20
)

// chainStatus is the result of one check.
type chainStatus struct {
	// cursor is the state that was checked, and checkTime precedes the listing.
	cursor    *cursor
	checkTime time.Time
	// base is the verified full backup. It is zero if there is none.
	base object
	// isIntact means that verified objects lead from base to cursor.
	isIntact, needsFull bool
	// restorableTime is that of the latest state that they lead to, or zero.
	restorableTime time.Time
}

// checkLoop is the goroutine of a Writer that confirms that the Store can restore the latest state.
type checkLoop struct {
	*Writer
	increments verifier
}

func (w *Writer) getCheckInterval() time.Duration {
	return min(max(checkIntervalFactor*w.config.Interval, minCheckInterval), maxCheckInterval, w.config.FullInterval)
}

func (l *checkLoop) run(ctx context.Context) error {
	for {
		delay := l.getCheckInterval()
		status, err := l.checkChain(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			l.metrics.failures.WithLabelValues(kindCheck).Inc()
			l.config.Logger.Warn("a check of the stored backups failed; retrying", "error", err)
			delay = min(delay, maxRetryDelay)
		case status.cursor != nil:
			l.publishStatus(&status)
		}
		waitForSignal(ctx, l.checkNeeded, delay)
	}
}

func (l *checkLoop) publishStatus(status *chainStatus) {
	previous := l.status.Load()
	isSameTimeline := previous != nil && previous.cursor.timeline == status.cursor.timeline
	if previous != nil && !isSameTimeline && status.restorableTime.IsZero() {
		return // The earlier timeline still has the latest restorable state.
	}
	l.status.Store(status)
	if isSameTimeline && previous.base == status.base && previous.isIntact == status.isIntact && previous.needsFull == status.needsFull {
		return
	}
	if !status.isIntact && (!status.restorableTime.IsZero() || isSameTimeline && previous.isIntact) {
		l.metrics.failures.WithLabelValues(kindCheck).Inc()
		l.config.Logger.Warn("a backup is missing or damaged, so the latest state needs a new full backup", "timeline", status.cursor.timeline.getName(), "revision", status.cursor.point.Revision)
	}
	if status.needsFull {
		wait.Notify(l.fullCheckNeeded)
	}
}

// checkChain lists the objects from lastFull to cursor, and reads those increments that are new or have changed.
func (l *checkLoop) checkChain(ctx context.Context) (chainStatus, error) {
	status, base := chainStatus{checkTime: time.Now(), cursor: l.cursor.Load(), needsFull: true}, l.lastFull.Load()
	if status.cursor == nil || base == nil || base.timeline != status.cursor.timeline {
		return status, nil
	}
	objects, err := l.listFromBase(ctx, *base, status.cursor.time)
	if err != nil || len(objects) == 0 {
		return status, err
	}
	l.increments.retainResults(objects)
	for {
		objects = slices.DeleteFunc(objects, l.increments.isDamaged)
		intact := findChains(objects)[0]
		linked := intact.linkObjects()
		if err := l.increments.verifyObjects(ctx, linked[1:]); err != nil {
			if _, isDamage := errors.AsType[*damageError](err); !isDamage {
				return status, err
			}
			l.config.Logger.Warn("an incremental backup is "+describeFault(err), "error", err)
			continue
		}
		// An object arrives up to maxIncrementTimeout after the cluster had its state.
		status.base, status.restorableTime = *base, intact.getLast().time.Add(-maxIncrementTimeout)
		if status.isIntact = intact.getLast().endIndex >= status.cursor.point.Index; status.isIntact {
			status.restorableTime = status.cursor.time
		}
		status.needsFull = !status.isIntact || countBytes(linked[1:]) >= max(replayFactor*base.byteCount, minReplayBytes)
		return status, nil
	}
}

// listTimeoutStore bounds each listing, and not their sum, which grows with the hours since a full backup.
type listTimeoutStore struct{ Store }

func (s listTimeoutStore) List(ctx context.Context, directory string) ([]Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	return s.Store.List(ctx, directory)
}

// listFromBase returns base and the increments after it, or nothing if base has changed or is gone.
func (l *checkLoop) listFromBase(ctx context.Context, base object, now time.Time) ([]object, error) {
	store := listTimeoutStore{l.config.Store}
	hours, err := base.timeline.listHours(ctx, store)
	if err != nil {
		return nil, err
	}
	// The hour before allows for the clock of a second Writer.
	firstHour := min(base.time.Add(-time.Hour).UTC().Format(hourLayout), now.Add(-time.Hour).UTC().Format(hourLayout))
	hours = slices.DeleteFunc(hours, func(hour string) bool { return path.Base(hour) < firstHour })
	objects, err := base.timeline.listObjects(ctx, store, append(hours, fullDirectory)...)
	if index := slices.Index(objects, base); index >= 0 {
		return slices.DeleteFunc(objects[index:], func(o object) bool { return o.isFull() && o != base }), nil
	}
	return nil, err
}

// getRestorableTime returns the time of the latest state that can be restored, or zero.
func (w *Writer) getRestorableTime() time.Time {
	status, current := w.status.Load(), w.cursor.Load()
	switch {
	case status == nil:
		return time.Time{}
	case status.isIntact && status.cursor.timeline == current.timeline && time.Since(status.checkTime) < maxCheckAge:
		return current.time
	}
	return status.restorableTime
}
