package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/storage/backup"
)

const (
	// minMemberTimeout leaves time to skip two frozen members and still be under 10 s behind. It doubles after each
	// round of failures, up to maxIncrementTimeout, because a member counts all changes before it sends the first.
	minMemberTimeout    = 2500 * time.Millisecond
	maxIncrementTimeout = 30 * time.Second
	// lastIncrementTimeout bounds the delay of a stop.
	lastIncrementTimeout = 5 * time.Second
	// The delay after a failure doubles in the same way.
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 3 * time.Second
)

// incrementLoop is the goroutine of a Writer that extends the timeline.
type incrementLoop struct {
	*Writer
	// start is where the next increment begins. It is nil until findStart has succeeded.
	start *cursor
	// endedTimeline is the name of the last timeline that the cluster could not continue.
	endedTimeline string
	saveTime      time.Time
	// failureCount and rejectionCount are those since the last success.
	failureCount, rejectionCount int
}

func (l *incrementLoop) run(ctx context.Context) error {
	for {
		startTime := time.Now()
		err := l.writeIncrement(ctx)
		delay := l.config.Interval - time.Since(startTime)
		switch {
		case ctx.Err() != nil:
			l.writeLastIncrement(ctx)
			return nil
		case isPermanent(err):
			return err
		case err != nil:
			delay = l.scaleByFailures(minRetryDelay, maxRetryDelay)
			l.recordFailure(err)
		case l.failureCount > 0:
			l.config.Logger.Info("incremental backups continue", "revision", l.start.point.Revision)
			l.failureCount, l.rejectionCount = 0, 0
		}
		_ = wait.Sleep(ctx, delay) // The next attempt notices the end of ctx.
	}
}

// writeLastIncrement follows the end of ctx, so that a planned stop loses no write that preceded it.
func (l *incrementLoop) writeLastIncrement(ctx context.Context) {
	if l.start == nil || errors.Is(context.Cause(ctx), errMismatchedCluster) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastIncrementTimeout)
	defer cancel()
	if err := l.writeIncrement(ctx); err != nil {
		l.config.Logger.Warn("stopped without the latest writes", "revision", l.start.point.Revision, "error", err)
		return
	}
	l.config.Logger.Info("stopped after a last increment", "revision", l.start.point.Revision)
}

func (l *incrementLoop) scaleByFailures(lowest, highest time.Duration) time.Duration {
	const maxDoublings = 8
	return min(lowest<<min(l.failureCount/l.config.EndpointCount, maxDoublings), highest)
}

// recordFailure ends the timeline after as many rejections as there are endpoints, because members keep different history.
func (l *incrementLoop) recordFailure(err error) {
	l.failureCount++
	l.metrics.failures.WithLabelValues(kindIncrement).Inc()
	if code := status.Code(err); code == backup.CodeDiscontinuity || code == codes.DataLoss {
		l.rejectionCount++
	}
	if l.rejectionCount < l.config.EndpointCount || l.start == nil {
		l.config.Logger.Warn("an incremental backup failed; retrying", "error", err)
		return
	}
	l.config.Logger.Warn("the timeline ends, and a new one follows", "timeline", l.start.timeline.getName(), "revision", l.start.point.Revision, "cause", err)
	l.endedTimeline, l.start, l.rejectionCount = l.start.timeline.getName(), nil, 0
}

func (l *incrementLoop) openIncrement(ctx context.Context, request backup.SegmentRequest) (*transfer, error) {
	return openTransfer(ctx, l.config.Connection, request, l.scaleByFailures(minMemberTimeout, maxIncrementTimeout), maxIncrementTimeout)
}

func (l *incrementLoop) writeIncrement(ctx context.Context) (err error) {
	if l.start == nil {
		if l.start, err = l.findStart(ctx); err != nil {
			return err
		}
		l.saveTime = time.Time{}
	}
	increment, err := l.openIncrement(ctx, backup.SegmentRequest{ClusterID: l.start.timeline.clusterID, Start: l.start.point})
	if err != nil {
		return err
	}
	defer increment.close()
	header, next := increment.header, *l.start
	next.time = increment.receiveTime
	isFirst := l.saveTime.IsZero()
	hasChanges := header.End.Revision != header.Start.Revision || len(header.Changes) > 0 || header.Capture != nil
	if hasChanges || time.Since(l.saveTime) >= idleInterval {
		saved, err := increment.saveObject(l.config.Store, next.timeline)
		if err != nil {
			return err
		}
		next.point, l.saveTime = header.End, time.Now()
		l.incrementBytes.Add(saved.byteCount)
		l.metrics.writtenBytes.WithLabelValues(kindIncrement).Add(float64(saved.byteCount))
	}
	l.start = &next
	l.cursor.Store(&next)
	l.updateRestorableTime()
	if isFirst {
		l.config.Logger.Info("writing incremental backups", "timeline", next.timeline.getName(), "revision", next.point.Revision)
		wait.Notify(l.fullCheckNeeded)
	}
	return nil
}

// findStart returns the end of the last timeline in the Store if that may continue, and otherwise the start of a new one.
func (l *incrementLoop) findStart(ctx context.Context) (*cursor, error) {
	current, err := l.openIncrement(ctx, backup.SegmentRequest{})
	if err != nil {
		return nil, err
	}
	current.close()
	ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	clusterID := current.header.ClusterID
	last, err := l.findLastTimeline(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	l.ownsStore.Store(true)
	if last.clusterID == clusterID && last.getName() != l.endedTimeline {
		if end, err := l.readTimelineEnd(ctx, last); end != nil || err != nil {
			return end, err
		}
	}
	// The new timeline must be the last one, even if the clock has gone back.
	created := timeline{startTime: current.receiveTime, clusterID: clusterID}
	if !created.startTime.After(last.startTime) {
		created.startTime = last.startTime.Add(time.Millisecond)
	}
	l.metrics.newTimelines.Inc()
	return &cursor{timeline: created, point: current.header.End}, nil
}

// readTimelineEnd returns nil if last has no readable end.
func (l *incrementLoop) readTimelineEnd(ctx context.Context, last timeline) (*cursor, error) {
	lastObject, isFound, err := last.findLastObject(ctx, l.config.Store)
	if !isFound {
		return nil, err
	}
	header, err := lastObject.read(ctx, l.config.Store, nil, nil)
	if errors.Is(err, backup.ErrCorrupt) {
		l.config.Logger.Warn("the timeline ends, and a new one follows", "timeline", last.getName(), "cause", err)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &cursor{timeline: last, point: header.End}, nil
}

// findLastTimeline returns the zero value for an empty Store. It fails if the cluster with clusterID may not follow the last timeline.
func (w *Writer) findLastTimeline(ctx context.Context, clusterID uint64) (timeline, error) {
	timelines, err := listTimelines(ctx, w.config.Store)
	if err != nil || len(timelines) == 0 {
		return timeline{}, err
	}
	last := timelines[len(timelines)-1]
	if last.clusterID != clusterID && last.clusterID != w.config.ReplacedClusterID {
		return timeline{}, fmt.Errorf("%w: they are of cluster %x, and --endpoints is cluster %x. Use another destination or, if this cluster replaces that one, "+
			"as after a restore, add --replaces-cluster %[2]x", errMismatchedCluster, last.clusterID, clusterID)
	}
	return last, nil
}
