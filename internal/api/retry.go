package api

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxDeflections is how often one request is redirected on one connection
	// before it is served. clientv3 gives up after 100 attempts.
	maxDeflections = 4
	// maxTrackedRequests bounds a retryTracker, which forgets everything when it is full.
	maxTrackedRequests = 2048
	// retryWindow is the longest time for which repeats of a request are counted.
	// It covers those of a keepalive stream, which are 0.5 s apart.
	retryWindow = 5 * time.Second
	// minExhaustedRequests in one window can mark a connection as its client's only one.
	minExhaustedRequests = 3
	// soleEndpointDuration is how long such a connection is served without deflection.
	soleEndpointDuration = time.Minute
)

// retryTracker detects a client that has no other endpoint, from the requests
// that return on the same connection after a redirect. With n endpoints a
// request returns maxDeflections times with a probability of at most n^-4.
type retryTracker struct {
	mutex          sync.Mutex
	attempts       map[uint64]uint8
	windowStart    time.Time
	firstCount     int
	exhaustedCount int
	soleUntil      time.Time
}

// shouldDeflect records one arrival of request at methodName and reports whether to redirect it.
func (t *retryTracker) shouldDeflect(now time.Time, methodName string, request []byte) bool {
	key := xxhash.Sum64String(methodName) ^ xxhash.Sum64(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Before(t.soleUntil) {
		return false
	}
	if now.Sub(t.windowStart) > retryWindow || len(t.attempts) >= maxTrackedRequests {
		t.attempts, t.windowStart, t.firstCount, t.exhaustedCount = make(map[uint64]uint8), now, 0, 0
	}
	attempts := t.attempts[key]
	if attempts == 0 {
		t.firstCount++
	}
	if attempts < maxDeflections {
		t.attempts[key]++
		return true
	}
	delete(t.attempts, key)
	t.exhaustedCount++
	if t.exhaustedCount >= minExhaustedRequests && 6*t.exhaustedCount >= t.firstCount {
		t.soleUntil, t.attempts = now.Add(soleEndpointDuration), nil
	}
	return false
}

// isSoleEndpoint reports whether the client evidently has no other endpoint.
func (t *retryTracker) isSoleEndpoint(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return now.Before(t.soleUntil)
}
