package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/storage/backup"
)

const (
	// MaxInterval bounds WriterConfig.Interval. A member keeps compacted changes for only a little longer.
	MaxInterval = 10 * time.Second
	// idleInterval is the time between two increments without a change. They show that the state was still current.
	idleInterval = 30 * time.Second
	// fullTimeout bounds each wait of a full backup or of retention.
	fullTimeout = 5 * time.Minute
	// stopTimeout bounds the delay of a stop. It leaves time to skip several frozen members.
	stopTimeout = 15 * time.Second
	// cancelTimeout bounds the wait for canceled goroutines. One in a system call on a hung mount never returns.
	cancelTimeout = time.Second
)

// errMismatchedCluster stops a Writer whose Store has another cluster's backups.
var errMismatchedCluster = errors.New("the destination holds the backups of another cluster")

// WriterConfig configures a Writer.
type WriterConfig struct {
	Store Store
	// LocationID is the same for all writers of Store. Unless it is 0, the members keep changes through an outage of either.
	LocationID uint64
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
	// time precedes the request of the increment, so point has every write that was acknowledged before it.
	time time.Time
	// requestCount is what Writer.requestCount was before the increment was requested.
	requestCount uint64
}

// Writer adds backups to a Store.
type Writer struct {
	config  WriterConfig
	metrics *writerMetrics
	// cursor is nil until the first increment of this process is stored.
	cursor atomic.Pointer[cursor]
	// lastFull is the last verified full backup in the timeline of cursor, or in an earlier one, or nil.
	lastFull atomic.Pointer[object]
	// status is nil until the first check.
	status atomic.Pointer[chainStatus]
	// requestCount counts the calls of requestIncrement.
	requestCount atomic.Uint64
	// These signals have a capacity of 1. ownershipConfirmed says that the last timeline is no other cluster's. Nothing is removed before that.
	incrementNeeded, checkNeeded, fullCheckNeeded, ownershipConfirmed chan struct{}
}

// NewWriter returns a Writer that has not contacted the cluster or the Store.
func NewWriter(config WriterConfig) *Writer {
	w := &Writer{
		config: config, incrementNeeded: make(chan struct{}, 1), checkNeeded: make(chan struct{}, 1),
		fullCheckNeeded: make(chan struct{}, 1), ownershipConfirmed: make(chan struct{}, 1),
	}
	w.metrics = newWriterMetrics(w)
	return w
}

// Run writes backups until ctx ends, and then saves the last changes. It repeats what fails, and
// returns an error only if an operator must act, or if a write that preceded the end of ctx is not restorable.
func (w *Writer) Run(ctx context.Context) error {
	loopContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	group, loopContext := errgroup.WithContext(loopContext)
	group.Go(func() error { return (&incrementLoop{Writer: w}).run(loopContext) })
	group.Go(func() error { return (&fullLoop{Writer: w, fulls: verifier{store: w.config.Store}}).run(loopContext) })
	group.Go(func() error {
		return (&checkLoop{Writer: w, increments: verifier{store: w.config.Store}}).run(loopContext)
	})
	group.Go(func() error { return w.runRetention(loopContext) })
	var err error
	select {
	case <-loopContext.Done():
	case <-ctx.Done():
		err = w.saveLastChanges(loopContext)
	}
	// An error of a goroutine is also the cause of one of saveLastChanges.
	err = cmp.Or(context.Cause(loopContext), err)
	cancel()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = group.Wait()
	}()
	waitForSignal(context.WithoutCancel(ctx), ended, cancelTimeout)
	return err
}

// requestIncrement has an increment stored at once, even without changes. It is stored when cursor.requestCount reaches the result.
func (w *Writer) requestIncrement() uint64 {
	defer wait.Notify(w.incrementNeeded)
	return w.requestCount.Add(1)
}

// saveLastChanges waits for the other goroutines to store and verify every earlier write.
func (w *Writer) saveLastChanges(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	requestCount := w.requestIncrement()
	isLast := func(current *cursor) bool { return current != nil && current.requestCount >= requestCount }
	if wait.Until(ctx, stopTimeout, "the last increment is stored", func() bool { return isLast(w.cursor.Load()) }) != nil {
		return fmt.Errorf("stopped without the latest writes, because no increment was stored within %v; the log has the cause", stopTimeout)
	}
	wait.Notify(w.checkNeeded)
	wait.Notify(w.fullCheckNeeded)
	revision := w.cursor.Load().point.Revision
	if wait.Until(ctx, stopTimeout, "the last increment is verified", func() bool {
		status := w.status.Load()
		return status != nil && status.isIntact && isLast(status.cursor)
	}) != nil {
		return fmt.Errorf("stopped before revision %d was known to be restorable, because a full backup and its increments were not written and verified within %v", revision, stopTimeout)
	}
	w.config.Logger.Info("stopped after a last increment", "revision", revision)
	return nil
}

// waitForSignal returns after signal, timeout or the end of ctx.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	wait.ForSignal(ctx, signal)
}

// isPermanent reports whether err must end Run.
func (w *Writer) isPermanent(err error) bool {
	if store, isS3 := w.config.Store.(*S3); isS3 && store.needsRestart(err) {
		return true
	}
	for _, permanent := range []error{errMismatchedCluster, backup.ErrSegmentsUnsupported, rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrAuthFailed} {
		if errors.Is(err, permanent) {
			return true
		}
	}
	return false
}
