package archive

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/storage/backup"
)

const (
	// MaxInterval bounds WriterConfig.Interval. A member keeps compacted changes for only a little longer.
	MaxInterval = 10 * time.Second
	// idleInterval is the time between two increments without a change. They show that the state was still current.
	idleInterval = 30 * time.Second
	// fullTimeout bounds each wait of a full backup or of retention.
	fullTimeout = 5 * time.Minute
)

// errMismatchedCluster stops a Writer whose Store has another cluster's backups.
var errMismatchedCluster = errors.New("the destination holds the backups of another cluster")

// WriterConfig configures a Writer.
type WriterConfig struct {
	Store Store
	// Connection spreads calls over EndpointCount members.
	Connection    grpc.ClientConnInterface
	EndpointCount int
	// Interval and FullInterval are the times between two increments and between two full backups.
	Interval, FullInterval time.Duration
	// Retention is how far back every state stays restorable.
	Retention time.Duration
	// ReplacedClusterID, if not 0, is a cluster whose backups the Store may hold.
	ReplacedClusterID uint64
	Logger            *slog.Logger
}

// cursor is the end of the last stored increment.
type cursor struct {
	timeline timeline
	point    backup.Point
	// time is the last moment at which the cluster is known to have had the state of point.
	time time.Time
}

// Writer adds backups to a Store.
type Writer struct {
	config  WriterConfig
	metrics *writerMetrics
	// ownsStore is set once the last timeline is known to be no other cluster's. Nothing is removed before that.
	ownsStore atomic.Bool
	// cursor is nil until the first increment of this process is stored.
	cursor atomic.Pointer[cursor]
	// lastFull is the last full backup in the timeline of cursor, or an earlier one, or nil.
	lastFull atomic.Pointer[object]
	// restorableTime is the time of the latest state that can be restored, or nil.
	restorableTime atomic.Pointer[time.Time]
	// incrementBytes were stored since this process began its last full backup.
	incrementBytes atomic.Int64
	// fullCheckNeeded has a capacity of 1.
	fullCheckNeeded chan struct{}
}

// NewWriter returns a Writer that has not contacted the cluster or the Store.
func NewWriter(config WriterConfig) *Writer {
	w := &Writer{config: config, fullCheckNeeded: make(chan struct{}, 1)}
	w.metrics = newWriterMetrics(w)
	return w
}

// Run writes backups until ctx ends. It repeats what fails, and returns an error only if an operator must act.
func (w *Writer) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return (&incrementLoop{Writer: w}).run(ctx) })
	group.Go(func() error { return (&fullLoop{Writer: w}).run(ctx) })
	return group.Wait()
}

// isPermanent reports whether err must end Run.
func isPermanent(err error) bool {
	for _, permanent := range []error{errMismatchedCluster, backup.ErrSegmentsUnsupported, rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrAuthFailed} {
		if errors.Is(err, permanent) {
			return true
		}
	}
	return false
}

// updateRestorableTime follows each change of cursor or lastFull.
func (w *Writer) updateRestorableTime() {
	current, full := w.cursor.Load(), w.lastFull.Load()
	if current != nil && full != nil && full.timeline.getName() == current.timeline.getName() {
		w.restorableTime.Store(&current.time)
	}
}
