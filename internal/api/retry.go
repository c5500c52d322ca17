package api

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// A connection is evaluated when a request has returned evaluatedReturnCount times, or
	// minReturnCount times that took longer than a response. clientv3 gives up after 100 attempts.
	evaluatedReturnCount = 4
	minReturnCount       = 2
	// minRetryInterval is below the 25 ms that clientv3 waits after it has tried a majority of its endpoints.
	minRetryInterval = 15 * time.Millisecond
	// maxRetryInterval is above the 0.5 s after which it reopens a keepalive stream.
	maxRetryInterval = time.Second
	// maxTrackedRequests bounds the sample of a retryTracker.
	maxTrackedRequests = 256
	// A connection that was classified as its client's only one is served for maxRetryInterval. Requests
	// also return by chance, so only consecutive classifications multiply that time, up to maxSingleDuration.
	singleDurationFactor = 8
	maxSingleDuration    = time.Minute
	// infiniteServeCost is the cost of a response that the member cannot give.
	infiniteServeCost time.Duration = math.MaxInt64
)

// retryTracker detects a client that has no other endpoint that serves. All redirected
// requests of such a client return on the same connection; otherwise at most half do.
type retryTracker struct {
	mutex sync.Mutex
	// requests were redirected within maxRetryInterval before sweepTime, or later.
	requests    map[uint64]trackedRequest
	sweepTime   time.Time
	singleUntil time.Time
	// singleDuration is that of the last classification, or 0 if a request has not returned since.
	singleDuration time.Duration
	outageCount    uint64
	// stallTime is that of the first recordStall in this outage, or zero.
	stallTime time.Time
	// streamReturnTime is when a rejected watch stream last returned at once in this outage, or zero.
	streamReturnTime time.Time
}

// recordStall notes an attempt on a blocked member, and returns the time since the first.
func (t *retryTracker) recordStall(now time.Time) (duration time.Duration, streamReturnTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stallTime.IsZero() {
		t.stallTime = now
	}
	return now.Sub(t.stallTime), t.streamReturnTime
}

func (t *retryTracker) recordReturnedStream(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.streamReturnTime = now
}

// resetAfterOutage discards the evidence if outageCount has grown, because without a
// quorum no client has an endpoint that serves.
func (t *retryTracker) resetAfterOutage(outageCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if outageCount > t.outageCount {
		t.requests, t.singleUntil, t.singleDuration, t.outageCount = nil, time.Time{}, 0, outageCount
		t.stallTime, t.streamReturnTime = time.Time{}, time.Time{}
	}
}

// attempt is one arrival of a request.
type attempt struct {
	time time.Time
	// timeout is what remains until the caller's deadline, or 0 without one.
	timeout time.Duration
}

// canFollow reports whether a can be a retry of previous after clientv3's backoff. A retry
// keeps its deadline, so its timeout is shorter. A new call with the same bytes has a whole timeout.
func (a attempt) canFollow(previous attempt) bool {
	decrease := previous.timeout - a.timeout
	return a.time.Sub(previous.time) >= minRetryInterval &&
		(a.timeout == 0 && previous.timeout == 0 || decrease >= minRetryInterval && decrease <= maxRetryInterval)
}

// trackedRequest describes the calls with one request.
type trackedRequest struct {
	// The first call has returned returnCount times, most recently as last.
	returnCount int
	firstTime   time.Time
	last        attempt
	// callCount arrivals had about maxTimeout, and retryCount a shorter timeout.
	callCount, retryCount int
	maxTimeout            time.Duration
}

// recordAttempt reports whether arrived is a return of the first call.
func (r *trackedRequest) recordAttempt(arrived attempt) bool {
	r.maxTimeout = max(r.maxTimeout, arrived.timeout)
	if r.maxTimeout-arrived.timeout >= minRetryInterval {
		r.retryCount++
	} else if arrived.timeout != 0 {
		r.callCount++
	}
	if !arrived.canFollow(r.last) {
		return false
	}
	r.returnCount, r.last = r.returnCount+1, arrived
	return true
}

func hashRequest(methodName string, request []byte) uint64 {
	return xxhash.Sum64String(methodName) ^ xxhash.Sum64(request)
}

// shouldRedirect records an arrival of the request with key. It returns false if the
// client has no alternative, or the redirects of this request have taken serveCost.
func (t *retryTracker) shouldRedirect(key uint64, arrived attempt, serveCost time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := arrived.time
	if now.Before(t.singleUntil) {
		return false
	}
	t.removeExpired(now)
	tracked, isTracked := t.requests[key]
	if !isTracked {
		if len(t.requests) < maxTrackedRequests {
			t.requests[key] = trackedRequest{firstTime: now, last: arrived, callCount: 1, maxTimeout: arrived.timeout}
		}
		return true
	}
	hasReturned := tracked.recordAttempt(arrived)
	t.requests[key] = tracked
	if !hasReturned {
		return true
	}
	elapsed := now.Sub(tracked.firstTime)
	if elapsed < serveCost && tracked.returnCount < evaluatedReturnCount {
		return true
	}
	// Requests from the first half of this one's attempts have had time to return.
	if tracked.returnCount >= minReturnCount && t.haveMostReturned(now.Add(-elapsed/2)) {
		t.singleDuration = min(max(singleDurationFactor*t.singleDuration, maxRetryInterval), maxSingleDuration)
		t.singleUntil, t.requests = now.Add(t.singleDuration), nil
		return false
	}
	if tracked.returnCount >= evaluatedReturnCount {
		delete(t.requests, key)
	}
	return elapsed < serveCost
}

func (t *retryTracker) removeExpired(now time.Time) {
	if t.requests == nil {
		t.requests = make(map[uint64]trackedRequest)
	}
	if now.Sub(t.sweepTime) >= minRetryInterval {
		t.sweepTime = now
		trackedCount := len(t.requests)
		maps.DeleteFunc(t.requests, func(_ uint64, tracked trackedRequest) bool { return now.Sub(tracked.last.time) > maxRetryInterval })
		if len(t.requests) < trackedCount {
			t.singleDuration = 0
		}
	}
}

// haveMostReturned reports whether nine in ten requests that first arrived before cutoff arrived again.
func (t *retryTracker) haveMostReturned(cutoff time.Time) bool {
	evaluatedCount, returnedCount := 0, 0
	for _, tracked := range t.requests {
		if tracked.firstTime.Before(cutoff) {
			evaluatedCount += tracked.callCount
			returnedCount += min(max(tracked.returnCount, tracked.retryCount), tracked.callCount)
		}
	}
	return 10*returnedCount >= 9*evaluatedCount
}

// isSingleEndpoint reports whether the client evidently has no other endpoint that serves.
func (t *retryTracker) isSingleEndpoint(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return now.Before(t.singleUntil)
}
