package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/storage/backup"
)

// minFullRetryDelay doubles up to fullTimeout, because each attempt loads a member.
const minFullRetryDelay = time.Second

// fullLoop is the goroutine of a Writer that adds and verifies full backups.
type fullLoop struct {
	*Writer
	fulls verifier
	// unverifiedName is that of the full backup that this process began at writeTime, until it has been read back.
	unverifiedName string
	writeTime      time.Time
	// hasUnreadableUpload means that a full backup of this process was ErrUnreadable, and no later one has been verified.
	hasUnreadableUpload bool
}

func (l *fullLoop) run(ctx context.Context) error {
	retryDelay := minFullRetryDelay
	for {
		delay := l.getCheckInterval()
		err := l.writeFullIfDue(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case l.isPermanent(err):
			return err
		case err != nil:
			l.metrics.failures.WithLabelValues(kindFull).Inc()
			l.config.Logger.Warn("a full backup failed; retrying", "delay", retryDelay, "error", err)
			delay, retryDelay = retryDelay, min(2*retryDelay, fullTimeout)
		default:
			retryDelay = minFullRetryDelay
		}
		waitForSignal(ctx, l.fullCheckNeeded, delay)
	}
}

func (l *fullLoop) writeFullIfDue(ctx context.Context) error {
	current := l.cursor.Load()
	if current == nil {
		return nil
	}
	fulls, err := l.listFulls(ctx, current.timeline)
	if err != nil {
		return err
	}
	if len(fulls) == 0 {
		l.setLastFull(nil)
		return l.writeFull(ctx, current)
	}
	last := fulls[len(fulls)-1]
	err = l.verifyFull(ctx, last)
	if l.fulls.isDamaged(last) {
		l.metrics.failures.WithLabelValues(kindCheck).Inc()
		l.config.Logger.Warn("a full backup is "+describeFault(err)+", and a new one follows", "error", err)
		return l.writeFull(ctx, current)
	}
	if status := l.status.Load(); time.Since(last.time).Abs() >= l.config.FullInterval || status != nil && status.base == last && status.needsFull {
		return l.writeFull(ctx, current)
	}
	return err
}

// listFulls includes those of another Writer, and omits those that are known to be damaged.
func (l *fullLoop) listFulls(ctx context.Context, parent timeline) ([]object, error) {
	ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	if _, err := l.listOwnTimelines(ctx, parent.clusterID); err != nil {
		return nil, err
	}
	fulls, err := parent.listObjects(ctx, l.config.Store, fullDirectory)
	if err != nil {
		return nil, err
	}
	l.fulls.retainResults(fulls)
	return slices.DeleteFunc(fulls, l.fulls.isDamaged), nil
}

// verifyFull makes full the base of later checks if it is intact.
func (l *fullLoop) verifyFull(ctx context.Context, full object) error {
	err := l.fulls.verifyObjects(ctx, []object{full})
	isUnverified := full.getName() == l.unverifiedName
	if err == nil {
		l.setLastFull(&full)
		l.hasUnreadableUpload = l.hasUnreadableUpload && !isUnverified
		if isUnverified {
			l.unverifiedName = ""
			l.config.Logger.Info("wrote and verified a full backup", "name", full.getName(), "bytes", full.byteCount, "duration", time.Since(l.writeTime).Round(time.Millisecond))
		}
	}
	if !l.fulls.isDamaged(full) {
		return err
	}
	if base := l.lastFull.Load(); base != nil && *base == full {
		l.setLastFull(nil)
	}
	if errors.Is(err, ErrUnreadable) {
		// It may be intact, so it stays. If a replacement by any Writer is unreadable too, that is read again until the next full backup is due.
		if l.hasUnreadableUpload {
			delete(l.fulls.results, full)
		}
		l.hasUnreadableUpload = l.hasUnreadableUpload || isUnverified
	} else if isUnverified {
		// It never was intact, and retries must not fill the Store.
		ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
		defer cancel()
		err = errors.Join(err, l.config.Store.Remove(ctx, full.getName()))
	}
	return err
}

func (l *fullLoop) setLastFull(full *object) {
	if previous := l.lastFull.Swap(full); previous != full && (previous == nil || full == nil || *previous != *full) {
		wait.Notify(l.checkNeeded)
	}
}

// writeFull adds a full backup to the timeline of current, and reads it back.
func (l *fullLoop) writeFull(ctx context.Context, current *cursor) error {
	startTime := time.Now()
	full, err := openTransfer(ctx, l.config.Connection, backup.SegmentRequest{IsFull: true}, maxIncrementTimeout, fullTimeout)
	if err != nil {
		return err
	}
	defer full.close()
	if end := full.header.End; full.header.ClusterID != current.timeline.clusterID || end.GapEnd != current.point.GapEnd || end.Index < current.point.Index {
		return fmt.Errorf("revision %d of cluster %x does not belong to timeline %s", end.Revision, full.header.ClusterID, current.timeline.getName())
	}
	l.config.Logger.Info("writing a full backup", "revision", full.header.End.Revision)
	// The increments reach the full backup before it appears, so that a kill leaves no gap between them. If they fail, it is needed all the more.
	requestCount := l.requestIncrement()
	_ = wait.Until(ctx, MaxInterval, "an increment is stored", func() bool { return l.cursor.Load().requestCount >= requestCount })
	saved, err := full.saveObject(l.config.Store, current.timeline)
	if err != nil {
		return err
	}
	l.metrics.writtenBytes.WithLabelValues(kindFull).Add(float64(saved.byteCount))
	l.unverifiedName, l.writeTime = saved.getName(), startTime
	fulls, err := l.listFulls(ctx, current.timeline)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(fulls, func(o object) bool { return o.getName() == saved.getName() })
	if index < 0 {
		return fmt.Errorf("%s is missing after its upload", saved.getName())
	}
	return l.verifyFull(ctx, fulls[index])
}
