package api

import (
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wait"
)

// watchCreationDelay is the pause before another attempt to create a watch without a start revision.
const watchCreationDelay = 20 * time.Millisecond

// errNeedsRelay asks a relayedWatch to submit the request to its relay.
var errNeedsRelay = errors.New("steadykv: the watch must be created on a peer")

// waitForCurrentRevision precedes a watch without a start revision, which must deliver no write that was
// acknowledged before its request. It returns nil once the store has those writes, or c is interrupted.
func (c *call) waitForCurrentRevision() error {
	for c.GetCause() == nil {
		if c.mustRelay.Load() {
			return errNeedsRelay
		}
		if c.server.reader.WaitLinearizable(c.ctx) == nil {
			break
		}
		if c.isForwarded() {
			c.Interrupt(errStreamMoved)
		} else if err := c.delayWatchCreation(); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) delayWatchCreation() error { return wait.Sleep(c.ctx, watchCreationDelay) }

// clientv3 resumes the watches of a stream one after another, so a read index for the auth state of each would take
// as many round trips. In such a series a watch is answered at once and held, and the series shares its read indexes.
//
// Invariants:
//   - A watch is released only after a read index that began after its request, and another check of
//     its permission. So no event and no progress reaches a user whose revocation preceded the request.
//   - Only the answer can differ: such a watch is created and then canceled, instead of rejected.
//     Neither happens to the first watch of a stream, or to one that is not in a series.
const (
	// The first longSeriesLength watches of a series wait for their read index, but only one of the series that begins a stream.
	longSeriesLength = 16
	// These bound the time from one watch's creation to the next request of the same series.
	maxShortSeriesGap = 100 * time.Millisecond
	maxLongSeriesGap  = time.Second
	// maxHeldWatches bounds those that wait for the next read index. Further requests wait.
	maxHeldWatches = 8192
)

// watchSeries follows the watches with a start revision that a stream creates without a pause.
type watchSeries struct {
	length       int
	beginsStream bool
	// lastTime is zero before the stream's first watch.
	lastTime time.Time
}

// addWatch reports whether a watch whose request arrives at now may be held. The caller sets lastTime after its creation.
func (s *watchSeries) addWatch(request *pb.WatchCreateRequest, now time.Time) (mayHold bool) {
	maxGap := maxShortSeriesGap
	if s.length >= longSeriesLength {
		maxGap = maxLongSeriesGap
	}
	if request.StartRevision == 0 || now.Sub(s.lastTime) > maxGap {
		s.length, s.beginsStream = 0, s.lastTime.IsZero() && request.StartRevision != 0
	}
	s.length++
	return s.length > longSeriesLength || s.length > 1 && s.beginsStream
}

// handleCreation creates a watch once the member is current enough for it, or holds it until then.
func (w *watchSession) handleCreation(request *pb.WatchCreateRequest) error {
	c, isMemberCall := w.call.(*call)
	if !isMemberCall {
		w.createWatch(request, false)
		return nil
	}
	mayHold := w.series.addWatch(request, time.Now())
	switch {
	case request.StartRevision != 0 && !c.needsCurrentAuthState():
	case mayHold && !c.mustRelay.Load() && w.stream.CountHeld() < maxHeldWatches:
		w.stream.SetHolding(true)
		defer w.endHolding(c)
	default:
		if err := c.waitForCurrentRevision(); err != nil {
			return err
		}
	}
	for !w.createWatch(request, c.mayWaitForWatchMemory(request)) {
		c.waitForWatchMemory(w.stream, request)
	}
	w.series.lastTime = time.Now()
	w.service.resumptions.recordWatch(&w.series)
	return nil
}

// endHolding follows the creation of a held watch.
func (w *watchSession) endHolding(c *call) {
	w.stream.SetHolding(false)
	w.releaseMutex.Lock()
	defer w.releaseMutex.Unlock()
	if !w.isReleasing {
		w.isReleasing = true
		go w.releaseHeldWatches(c)
	}
}

// releaseHeldWatches takes one read index for all held watches, until none is left. It gives
// up if the stream ends or passes to a relay, whose next member checks each watch again.
func (w *watchSession) releaseHeldWatches(c *call) {
	for {
		w.releaseMutex.Lock()
		held := w.stream.TakeHeld()
		w.isReleasing = len(held) > 0
		w.releaseMutex.Unlock()
		if len(held) == 0 || c.waitForCurrentRevision() != nil || c.GetCause() != nil {
			return
		}
		if err := w.recheckWatches(func(check func(keyrange.Range) error) { w.stream.CancelDenied(held, check) }); err != nil {
			c.Interrupt(err)
			return
		}
		w.stream.Release(held)
	}
}
