package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/storage/backup"
)

const (
	// checkInterval is the longest time between two listings of the full backups.
	checkInterval = 30 * time.Second
	// retentionInterval is the longest time between two removals of expired objects.
	retentionInterval = 10 * time.Minute
	// A full backup is also due after increments of replayFactor times its size, and at least minReplayBytes. That bounds the time of a restore.
	replayFactor, minReplayBytes = 4, 256 << 20
	// minFullRetryDelay doubles up to fullTimeout, because each attempt loads a member.
	minFullRetryDelay = time.Second
)

// fullLoop is the goroutine of a Writer that adds full backups and removes expired objects.
type fullLoop struct {
	*Writer
	retentionTime time.Time
}

func (l *fullLoop) run(ctx context.Context) error {
	retryDelay := minFullRetryDelay
	timer := time.NewTimer(checkInterval)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.fullCheckNeeded:
		case <-timer.C:
		}
		// Retention comes first, because it may free the space that all writes lack.
		l.applyRetention(ctx)
		err := l.writeFullIfDue(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case isPermanent(err):
			return err
		case err != nil:
			l.metrics.failures.WithLabelValues(kindFull).Inc()
			l.config.Logger.Warn("a full backup failed; retrying", "delay", retryDelay, "error", err)
			timer.Reset(retryDelay)
			retryDelay = min(2*retryDelay, fullTimeout)
		default:
			timer.Reset(min(checkInterval, l.config.FullInterval))
			retryDelay = minFullRetryDelay
		}
	}
}

func (l *fullLoop) applyRetention(ctx context.Context) {
	if !l.ownsStore.Load() || time.Since(l.retentionTime) < min(retentionInterval, l.config.FullInterval) {
		return
	}
	l.retentionTime = time.Now()
	ctx, cancel := context.WithTimeout(ctx, fullTimeout)
	defer cancel()
	err := removeExpired(ctx, l.config.Store, time.Now(), l.config.Retention)
	if err != nil && ctx.Err() == nil {
		l.metrics.failures.WithLabelValues(kindRetention).Inc()
		l.config.Logger.Warn("cannot remove expired backups", "error", err)
	}
}

func (l *fullLoop) writeFullIfDue(ctx context.Context) error {
	current := l.cursor.Load()
	if current == nil {
		return nil
	}
	listContext, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	if _, err := l.findLastTimeline(listContext, current.timeline.clusterID); err != nil {
		return err
	}
	// The listing includes those of another Writer, and lacks those that somebody has deleted.
	fulls, err := current.timeline.listObjects(listContext, l.config.Store, fullDirectory)
	if err != nil {
		return err
	}
	if len(fulls) == 0 {
		l.lastFull.Store(nil)
		return l.writeFull(ctx, current)
	}
	last := fulls[len(fulls)-1]
	l.lastFull.Store(&last)
	l.updateRestorableTime()
	if time.Since(last.time).Abs() < l.config.FullInterval && l.incrementBytes.Load() < max(replayFactor*last.byteCount, minReplayBytes) {
		return nil
	}
	return l.writeFull(ctx, current)
}

// writeFull adds a full backup to the timeline of current, and reads it back.
func (l *fullLoop) writeFull(ctx context.Context, current *cursor) error {
	startTime, earlierBytes := time.Now(), l.incrementBytes.Load()
	full, err := openTransfer(ctx, l.config.Connection, backup.SegmentRequest{IsFull: true}, maxIncrementTimeout, fullTimeout)
	if err != nil {
		return err
	}
	defer full.close()
	if end := full.header.End; full.header.ClusterID != current.timeline.clusterID || end.GapEnd != current.point.GapEnd || end.Index < current.point.Index {
		return fmt.Errorf("revision %d of cluster %x does not belong to timeline %s", end.Revision, full.header.ClusterID, current.timeline.getName())
	}
	l.config.Logger.Info("writing a full backup", "revision", full.header.End.Revision)
	saved, err := full.saveObject(l.config.Store, current.timeline)
	if err != nil {
		return err
	}
	l.metrics.writtenBytes.WithLabelValues(kindFull).Add(float64(saved.byteCount))
	ctx, cancel := context.WithTimeout(ctx, fullTimeout+time.Since(startTime))
	defer cancel()
	_, err = saved.read(ctx, l.config.Store, nil, ignoreVersion)
	if errors.Is(err, backup.ErrCorrupt) {
		return errors.Join(err, l.config.Store.Remove(ctx, saved.getName()))
	} else if err != nil {
		return err
	}
	l.incrementBytes.Add(-earlierBytes)
	l.lastFull.Store(&saved)
	l.updateRestorableTime()
	l.config.Logger.Info("wrote and verified a full backup", "name", saved.getName(), "bytes", saved.byteCount, "duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}
