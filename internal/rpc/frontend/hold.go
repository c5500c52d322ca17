package frontend

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/routing"
)

const (
	// reconnectTimeout is how long after a trial a new connection is taken for the same client's.
	reconnectTimeout = 4 * time.Second
	// trialsPerSecond bounds the handshakes of a drained server, whose CPU or link is slow.
	trialsPerSecond = 250
	trialBurst      = 128
	// urgentTrialsPerSecond finds one client among a fleet on its address before its lease expires.
	urgentTrialsPerSecond = 1500
	// readmissionsPerSecond bounds the connections that return after a drain, beyond unpacedCount.
	readmissionsPerSecond = routing.ClusterMoveRate
	unpacedCount          = routing.MoveBurst
	// All connections of an address are released once the trials have found minStrandedCount
	// clients without an alternative, and those are one in strandedRatio.
	minStrandedCount = 16
	strandedRatio    = 10
)

var errHoldExpired = errors.New("a drain held the connection until the client's connect timeout")

// heldAddress is a drain's state for one source address.
type heldAddress struct {
	// expectedCounts has the clients that will reconnect, by their last trial.
	expectedCounts            [trialKindCount]int
	heldCount                 int
	trialCount, strandedCount int
	// The last times at which a trial ended with a GOAWAY, redirected a call, and missed a waiting client.
	trialTime, redirectTime, missTime time.Time
	// moveTime is set by trackMovingStreams.
	moveTime time.Time
	// redirectedHashes has up to maxVerifiedCount requests that the last regular trials redirected.
	redirectedHashes []uint64
	// hasUnprovenClients means that a client got its GOAWAY without a successful endpoint check.
	hasUnprovenClients bool
	// hasIndirectClients means that a held connection may be a balancer's, which arrived before the expected one.
	hasIndirectClients bool
	// released is closed and replaced to serve all held connections.
	released chan struct{}
}

// holdTable selects the connections to hold. A new connection says nothing about its client,
// but gRPC reconnects at once after a GOAWAY. So each GOAWAY causes the hold of one
// connection from that address, and any further one, such as etcdctl's, is served.
type holdTable struct {
	trials, readmissions *rate.Limiter
	// These two serve the first and the later trials of the addresses that probably have a waiting client.
	urgentTrials, surplusTrials *rate.Limiter
	// trialRequest is closed and replaced by requestTrials.
	trialRequest atomic.Pointer[chan struct{}]

	mutex sync.Mutex
	// addresses is bounded by the keys in the peers' census.
	addresses map[clientKey]*heldAddress
}

func (t *holdTable) initialize() {
	t.trials = rate.NewLimiter(trialsPerSecond, trialBurst)
	t.urgentTrials = rate.NewLimiter(urgentTrialsPerSecond, trialBurst)
	t.surplusTrials = rate.NewLimiter(trialsPerSecond, trialBurst)
	t.readmissions = rate.NewLimiter(readmissionsPerSecond, unpacedCount)
	t.addresses = make(map[clientKey]*heldAddress)
	t.trialRequest.Store(new(make(chan struct{})))
}

// requestTrials shortens the current holds to drainTiming.firstHold.
func (t *holdTable) requestTrials() { close(*t.trialRequest.Swap(new(make(chan struct{})))) }

func (t *holdTable) expectConnection(key clientKey, kind trialKind) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[key]
	if address == nil {
		address = &heldAddress{released: make(chan struct{})}
		t.addresses[key] = address
	}
	address.expectedCounts[kind]++
	if kind != trialNone {
		address.trialTime = time.Now()
	}
}

// hold describes one held connection.
type hold struct {
	lastTrial trialKind
	// The connection is not held beyond the closing of either channel.
	released, inputEnded <-chan struct{}
	// trialRequest is that of holdTable at the start of the hold.
	trialRequest <-chan struct{}
}

// beginHold returns false unless a connection from key is expected. Otherwise endHold must follow.
func (t *holdTable) beginHold(key clientKey) (hold, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[key]
	if address == nil {
		return hold{}, false
	}
	counts := &address.expectedCounts
	for kind := trialKindCount - 1; kind > trialNone && time.Since(address.trialTime) > reconnectTimeout; kind-- {
		counts[trialNone], counts[kind] = counts[trialNone]+counts[kind], 0
	}
	for kind, count := range slices.Backward(counts[:]) {
		if count > 0 {
			counts[kind]--
			address.heldCount++
			return hold{lastTrial: trialKind(kind), released: address.released, trialRequest: *t.trialRequest.Load()}, true
		}
	}
	return hold{}, false
}

// update runs change on the state of key, if there is one.
func (t *holdTable) update(key clientKey, change func(*heldAddress)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if address := t.addresses[key]; address != nil {
		change(address)
	}
}

// countAway returns the number of clients that are held or expected.
func (a *heldAddress) countAway() int {
	awayCount := a.heldCount
	for _, count := range a.expectedCounts {
		awayCount += count
	}
	return awayCount
}

// recordTrial treats the trials as a sample of the address, whose other clients may not get theirs within a lease's TTL.
func (t *holdTable) recordTrial(key clientKey, isStranded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[key]
	address.trialCount++
	if isStranded {
		address.strandedCount++
	}
	if address.strandedCount == minStrandedCount {
		close(address.released)
		address.released = make(chan struct{})
		clear(address.expectedCounts[:])
	}
	if address.strandedCount == minStrandedCount || address.trialCount == minStrandedCount*strandedRatio {
		address.trialCount, address.strandedCount = 0, 0
	}
}

// reserveTurn returns the delay until limiter permits an event, or false if that exceeds maxDelay.
// The mutex keeps concurrent callers from moving the limiter's clock back.
func (t *holdTable) reserveTurn(limiter *rate.Limiter, maxDelay time.Duration) (time.Duration, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reservation := limiter.Reserve()
	delay := reservation.Delay()
	if delay > maxDelay {
		reservation.Cancel()
	}
	return min(delay, maxDelay), delay <= maxDelay
}

// holdConnection waits until a new gRPC connection may get the server's HTTP/2 preface, before
// which its client sends it no call. It returns a trial if the connection is admitted only for one.
func (f *Frontend) holdConnection(conn *Connection) (admitted *trial, err error) {
	if f.config.Started != nil {
		select {
		case <-f.config.Started:
		case <-f.ctx.Done():
			return nil, f.ctx.Err()
		case <-time.After(f.timing.maxHold):
			return nil, errHoldExpired
		}
	}
	f.delayReconnection(conn)
	if d := f.drain.Load(); d != nil {
		return d.holdConnection(conn)
	}
	return nil, nil
}

func (d *drain) holdConnection(conn *Connection) (*trial, error) {
	key := d.computeAddressKey(conn)
	held, isExpected := d.holds.beginHold(key)
	if !isExpected {
		return nil, nil
	}
	defer d.holds.update(key, func(address *heldAddress) { address.heldCount-- })
	d.frontend.heldCount.Add(1)
	defer d.frontend.heldCount.Add(-1)
	inputEnded, stopWatching := conn.socket.watchInput()
	held.inputEnded = inputEnded
	next, isHeld := d.waitForTrial(key, held)
	switch {
	case stopWatching() != nil || isHeld && next == nil:
		d.holds.expectConnection(key, trialNone)
		return nil, errHoldExpired
	case isProxyInput(conn.socket.readAhead):
		d.holds.expectConnection(key, held.lastTrial)
		return nil, nil
	case isHeld:
		return next, nil
	}
	delay, _ := d.holds.reserveTurn(d.holds.readmissions, d.timing.maxHold)
	return nil, wait.Sleep(d.frontend.ctx, delay)
}

// waitForTrial returns once the connection has its turn for next, must be served, or was held for maxHold.
func (d *drain) waitForTrial(key clientKey, held hold) (next *trial, isHeld bool) {
	startTime := time.Now()
	if !d.waitWhileHeld(key, held, d.timing.minHold, false) {
		return nil, false
	}
	counts := d.frontend.census.countConnections(key)
	next = &trial{drain: d, key: key, kind: trialRegular, released: held.released}
	duration, limiter := d.timing.repeatedHold, d.holds.trials
	d.holds.update(key, func(address *heldAddress) {
		hasSurplus := address.hasIndirectClients || address.countAway() > counts.peer
		next.hasSurplus = hasSurplus
		if hasSurplus {
			duration, limiter = d.timing.surplusHold, d.holds.surplusTrials
		}
		switch recentTime := startTime.Add(-d.timing.firstHold); {
		case held.lastTrial == trialNone && hasSurplus:
			duration, limiter = d.timing.firstHold, d.holds.urgentTrials
		case held.lastTrial == trialNone && address.hasUnprovenClients:
			duration = d.timing.firstHold
		case held.lastTrial != trialExtended && address.missTime.After(recentTime):
			duration, next.kind = 0, trialExtended
		case held.lastTrial == trialRegular && address.redirectTime.After(recentTime):
			duration, next.kind = 0, trialFollowUp
		}
		next.acceptsAnyCall = next.kind == trialExtended && hasSurplus || address.countAway() > maxVerifiedCount
	})
	if !d.waitWhileHeld(key, held, min(duration, d.timing.firstHold)-time.Since(startTime), false) ||
		!d.waitWhileHeld(key, held, duration-time.Since(startTime), true) {
		return nil, false
	}
	for !next.hasSurplus && next.kind == trialRegular && d.hasMovingStreams(key) {
		if !d.waitWhileHeld(key, held, d.timing.minHold, false) {
			return nil, false
		}
	}
	// A starved process would send the GOAWAY seconds after the preface. A few clients get their first
	// trials nevertheless, because the lease of one without an alternative would not outlast the wait.
	isRepeated := held.lastTrial != trialNone && next.kind == trialRegular
	mayWait := !next.hasSurplus && !d.hasPartialClients.Load() && (isRepeated || d.frontend.CountHeldConnections() > maxDoubtfulCount)
	for mayWait && time.Since(d.frontend.monitor.getPunctualTime()) > d.timing.firstHold+SampleInterval && time.Since(startTime) < d.timing.repeatedHold {
		held.trialRequest = *d.holds.trialRequest.Load()
		if !d.waitWhileHeld(key, held, d.timing.surplusHold, true) {
			return nil, false
		}
	}
	delay, hasTurn := d.holds.reserveTurn(limiter, d.timing.maxHold-time.Since(startTime))
	if !hasTurn {
		next = nil
	}
	return next, d.waitWhileHeld(key, held, delay, false)
}

// waitWhileHeld waits for duration, or with endsOnRequest until requestTrials. It returns false as soon as the connection must be served instead.
func (d *drain) waitWhileHeld(key clientKey, held hold, duration time.Duration, endsOnRequest bool) bool {
	if !endsOnRequest {
		held.trialRequest = nil
	}
	timeout := time.After(duration)
	for {
		trialRequest := *d.holds.trialRequest.Load()
		if d.frontend.census.countConnections(key).peer == 0 {
			return false
		}
		select {
		case <-trialRequest:
		case <-held.trialRequest:
			held.trialRequest, timeout = nil, time.After(0)
		case <-timeout:
			return true
		case <-held.inputEnded:
			return false
		case <-held.released:
			return false
		case <-d.ctx.Done():
			return false
		}
	}
}
