package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	// The delay after a failure doubles in the same way.
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 3 * time.Second
	// maxParallelTimelines is how many of the last timelines findStart compares. Writers that start together begin one each.
	maxParallelTimelines = 4
	// endReadTimeout is how long findStart retries the last object of a Store that lists objects, but delivers none.
	endReadTimeout = time.Minute
)

var errEndNotRead = errors.New("cannot find the end of the timeline")

// incrementLoop is the goroutine of a Writer that extends the timeline.
type incrementLoop struct {
	*Writer
	// start is where the next increment begins. It is nil until findStart has succeeded.
	start *cursor
	// endedTimeline is the name of the last timeline that the cluster could not continue.
	endedTimeline string
	saveTime      time.Time
	// endReadTime is the start of the consecutive failures to read the last object, or zero.
	endReadTime time.Time
	// failureCount and rejectionCount are those since the last success.
	failureCount, rejectionCount int
}

func (l *incrementLoop) run(ctx context.Context) error {
	for {
		startTime := time.Now()
		// No timeout ends a system call on a hung mount.
		warningTimer := time.AfterFunc(maxIncrementTimeout, func() {
			l.config.Logger.Warn("an incremental backup has not ended; check that the location responds", "duration", maxIncrementTimeout)
		})
		err := l.writeIncrement(ctx)
		warningTimer.Stop()
		delay := l.config.Interval - time.Since(startTime)
		switch {
		case ctx.Err() != nil:
			return nil
		case l.isPermanent(err):
			return err
		case err != nil:
			delay = l.scaleByFailures(minRetryDelay, maxRetryDelay)
			l.recordFailure(err)
		case l.failureCount > 0:
			l.config.Logger.Info("incremental backups continue", "revision", l.start.point.Revision)
			l.failureCount, l.rejectionCount = 0, 0
		}
		waitForSignal(ctx, l.incrementNeeded, delay) // The next attempt notices the end of ctx.
	}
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
		if l.start, err = l.findStart(ctx); !errors.Is(err, errEndNotRead) {
			l.endReadTime = time.Time{}
		}
		if err != nil {
			return err
		}
		l.saveTime = time.Time{}
	}
	requestTime, requestCount := time.Now(), l.requestCount.Load()
	increment, err := l.openIncrement(ctx, backup.SegmentRequest{ClusterID: l.start.timeline.clusterID, Start: l.start.point, HolderID: l.config.LocationID})
	if err != nil {
		return err
	}
	defer increment.close()
	header, next := increment.header, *l.start
	next.time, next.requestCount = requestTime, requestCount
	isFirst := l.saveTime.IsZero()
	hasChanges := header.End.Revision != header.Start.Revision || len(header.Changes) > 0 || header.Capture != nil
	if hasChanges || requestCount != l.start.requestCount || time.Since(l.saveTime) >= idleInterval {
		saved, err := increment.saveObject(l.config.Store, next.timeline)
		if err != nil {
			return err
		}
		next.point, l.saveTime = header.End, time.Now()
		l.metrics.writtenBytes.WithLabelValues(kindIncrement).Add(float64(saved.byteCount))
	}
	l.start = &next
	l.cursor.Store(&next)
	if isFirst {
		l.config.Logger.Info("writing incremental backups", "timeline", next.timeline.getName(), "revision", next.point.Revision)
		wait.Notify(l.fullCheckNeeded)
	}
	return nil
}

// findStart returns the end of the timeline with the latest state if that may continue, and otherwise the start of a new one.
func (l *incrementLoop) findStart(ctx context.Context) (*cursor, error) {
	current, err := l.openIncrement(ctx, backup.SegmentRequest{})
	if err != nil {
		return nil, err
	}
	current.close()
	ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	clusterID := current.header.ClusterID
	timelines, err := l.listOwnTimelines(ctx, clusterID)
	if err != nil {
		return nil, err
	}
	wait.Notify(l.ownershipConfirmed)
	if end, err := l.readLatestEnd(ctx, timelines, clusterID); end != nil || err != nil {
		return end, err
	}
	// The new timeline must be the last one, even if the clock has gone back.
	created := timeline{startTime: current.receiveTime, clusterID: clusterID}
	if last := len(timelines) - 1; last >= 0 && !created.startTime.After(timelines[last].startTime) {
		created.startTime = timelines[last].startTime.Add(time.Millisecond)
	}
	l.metrics.newTimelines.Inc()
	return &cursor{timeline: created, point: current.header.End}, nil
}

// readLatestEnd returns nil unless the latest of the last timelines of clusterID may continue, and has a readable end.
func (l *incrementLoop) readLatestEnd(ctx context.Context, timelines []timeline, clusterID uint64) (*cursor, error) {
	var latest *object
	for _, listed := range slices.Backward(timelines[max(len(timelines)-maxParallelTimelines, 0):]) {
		if listed.clusterID != clusterID || listed.getName() == l.endedTimeline {
			break
		}
		last, isFound, err := listed.findLastObject(ctx, l.config.Store)
		if err != nil {
			return nil, err
		}
		if isFound && (latest == nil || last.isLaterThan(*latest)) {
			latest = &last
		}
	}
	if latest == nil {
		return nil, nil
	}
	if l.endReadTime.IsZero() {
		l.endReadTime = time.Now()
	}
	header, err := latest.read(ctx, l.config.Store, nil, nil)
	if _, isDamage := errors.AsType[*damageError](err); isDamage || err != nil && time.Since(l.endReadTime) >= endReadTimeout {
		l.config.Logger.Warn("the timeline ends, and a new one follows", "timeline", latest.timeline.getName(), "cause", err)
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errEndNotRead, err)
	}
	return &cursor{timeline: latest.timeline, point: header.End}, nil
}

// listOwnTimelines fails if the cluster with clusterID may not follow the last timeline.
func (w *Writer) listOwnTimelines(ctx context.Context, clusterID uint64) ([]timeline, error) {
	timelines, err := listTimelines(ctx, w.config.Store)
	if err != nil || len(timelines) == 0 {
		return nil, err
	}
	last := timelines[len(timelines)-1]
	if last.clusterID != clusterID && last.clusterID != w.config.ReplacedClusterID {
		return nil, fmt.Errorf("%w: they are of cluster %x, and --endpoints is cluster %x. Use another destination or, if this cluster replaces that one, "+
			"as after a restore, add --replaces-cluster %[2]x", errMismatchedCluster, last.clusterID, clusterID)
	}
	return timelines, nil
}
