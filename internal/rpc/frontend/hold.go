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
	// reconnectTimeout is how long after a probe a new connection is taken for the same client's.
	reconnectTimeout = 4 * time.Second
	// probesPerSecond bounds the handshakes of a drained server, whose CPU or link is slow.
	probesPerSecond = 250
	probeBurst      = 128
	// urgentProbesPerSecond finds one client among a fleet on its address before its lease expires.
	urgentProbesPerSecond = 1500
	// readmissionsPerSecond bounds the connections that return after a drain, beyond unpacedCount.
	readmissionsPerSecond = routing.ClusterMoveRate
	unpacedCount          = routing.MoveBurst
	// All connections of an address are released once the probes have found minStrandedCount
	// clients without an alternative, and those are one in strandedRatio.
	minStrandedCount = 16
	strandedRatio    = 10
)

var errHoldExpired = errors.New("a drain held the connection until the client's connect timeout")

// heldAddress is a drain's state for one source address.
type heldAddress struct {
	// expectedCounts has the clients that will reconnect, by their last probe.
	expectedCounts            [probeKindCount]int
	heldCount                 int
	probeCount, strandedCount int
	// abandonedCount is the part of expectedCounts[probeNone] that recordAbandonedHold has added.
	abandonedCount int
	// The last times at which a probe ended with a GOAWAY, redirected a call, and missed a waiting client.
	probeTime, redirectTime, missTime time.Time
	// moveTime is set by trackMovingStreams.
	moveTime time.Time
	// redirectedHashes has up to maxVerifiedCount requests that the last regular probes redirected.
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
	probes, readmissions *rate.Limiter
	// These two serve the first and the later probes of the addresses that probably have a waiting client.
	urgentProbes, excessProbes *rate.Limiter
	// probeRequest is closed and replaced by requestProbes.
	probeRequest atomic.Pointer[chan struct{}]

	mutex sync.Mutex
	// addresses is bounded by the keys in the peers' census.
	addresses map[clientKey]*heldAddress
}

func (t *holdTable) initialize() {
	t.probes = rate.NewLimiter(probesPerSecond, probeBurst)
	t.urgentProbes = rate.NewLimiter(urgentProbesPerSecond, probeBurst)
	t.excessProbes = rate.NewLimiter(probesPerSecond, probeBurst)
	t.readmissions = rate.NewLimiter(readmissionsPerSecond, unpacedCount)
	t.addresses = make(map[clientKey]*heldAddress)
	t.probeRequest.Store(new(make(chan struct{})))
}

// requestProbes shortens the current holds to drainTiming.firstHold.
func (t *holdTable) requestProbes() { close(*t.probeRequest.Swap(new(make(chan struct{})))) }

func (t *holdTable) expectConnection(key clientKey, kind probeKind) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[key]
	if address == nil {
		address = &heldAddress{released: make(chan struct{})}
		t.addresses[key] = address
	}
	address.expectedCounts[kind]++
	if kind != probeNone {
		address.probeTime = time.Now()
	}
}

// recordAbandonedHold follows a connection that its client closed well before gRPC's connect timeout. That may have
// begun during a pause of the listener, so the client is expected once more. A second such connection shows that the
// expected client is gone, and that new ones with short timeouts are held instead, each of which would renew the hold.
func (t *holdTable) recordAbandonedHold(key clientKey, held hold) {
	if !held.wasAbandoned {
		t.update(key, func(address *heldAddress) {
			address.expectedCounts[probeNone]++
			address.abandonedCount++
		})
	}
}

// hold describes one held connection.
type hold struct {
	lastProbe probeKind
	// wasAbandoned means that recordAbandonedHold has caused this hold.
	wasAbandoned bool
	// The connection is not held beyond the closing of either channel.
	released, inputEnded <-chan struct{}
	// probeRequest is that of holdTable at the start of the hold.
	probeRequest <-chan struct{}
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
	for kind := probeKindCount - 1; kind > probeNone && time.Since(address.probeTime) > reconnectTimeout; kind-- {
		counts[probeNone], counts[kind] = counts[probeNone]+counts[kind], 0
	}
	for kind, count := range slices.Backward(counts[:]) {
		if count > 0 {
			counts[kind]--
			address.heldCount++
			wasAbandoned := probeKind(kind) == probeNone && address.abandonedCount > 0
			if wasAbandoned {
				address.abandonedCount--
			}
			return hold{lastProbe: probeKind(kind), wasAbandoned: wasAbandoned, released: address.released, probeRequest: *t.probeRequest.Load()}, true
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

// recordProbe treats the probes as a sample of the address, whose other clients may not get theirs within a lease's TTL.
func (t *holdTable) recordProbe(key clientKey, isStranded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[key]
	address.probeCount++
	if isStranded {
		address.strandedCount++
	}
	if address.strandedCount == minStrandedCount {
		close(address.released)
		address.released = make(chan struct{})
		clear(address.expectedCounts[:])
		address.abandonedCount = 0
	}
	if address.strandedCount == minStrandedCount || address.probeCount == minStrandedCount*strandedRatio {
		address.probeCount, address.strandedCount = 0, 0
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
// which its client sends it no call. It returns a probe if the connection is admitted only for one.
func (f *Frontend) holdConnection(conn *Connection) (admitted *probe, err error) {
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

func (d *drain) holdConnection(conn *Connection) (*probe, error) {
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
	startTime := time.Now()
	next, isHeld := d.waitForProbe(key, held)
	switch isClosed := stopWatching() != nil; {
	case isClosed && time.Since(startTime) < d.timing.repeatedHold:
		d.holds.recordAbandonedHold(key, held)
		return nil, errHoldExpired
	case isClosed || isHeld && next == nil:
		d.holds.expectConnection(key, probeNone)
		return nil, errHoldExpired
	case isProxyInput(conn.socket.readAhead):
		d.holds.expectConnection(key, held.lastProbe)
		return nil, nil
	case isHeld:
		return next, nil
	}
	delay, _ := d.holds.reserveTurn(d.holds.readmissions, d.timing.maxHold)
	return nil, wait.Sleep(d.frontend.ctx, delay)
}

// waitForProbe returns once the connection has its turn for next, must be served, or was held for maxHold.
func (d *drain) waitForProbe(key clientKey, held hold) (next *probe, isHeld bool) {
	startTime := time.Now()
	if !d.waitWhileHeld(key, held, d.timing.minHold, false) {
		return nil, false
	}
	counts := d.frontend.connectionCounts.countConnections(key)
	next = &probe{drain: d, key: key, kind: probeRegular, released: held.released}
	duration, limiter := d.timing.repeatedHold, d.holds.probes
	d.holds.update(key, func(address *heldAddress) {
		hasExcess := address.hasIndirectClients || address.countAway() > counts.peer
		next.hasExcess = hasExcess
		if hasExcess {
			duration, limiter = d.timing.excessHold, d.holds.excessProbes
		}
		switch recentTime := startTime.Add(-d.timing.firstHold); {
		case held.lastProbe == probeNone && hasExcess:
			duration, limiter = d.timing.firstHold, d.holds.urgentProbes
		case held.lastProbe == probeNone && address.hasUnprovenClients:
			duration = d.timing.firstHold
		case held.lastProbe != probeExtended && address.missTime.After(recentTime):
			duration, next.kind = 0, probeExtended
		case held.lastProbe == probeRegular && address.redirectTime.After(recentTime):
			duration, next.kind = 0, probeFollowUp
		}
		next.acceptsAnyCall = next.kind == probeExtended && hasExcess || address.countAway() > maxVerifiedCount
	})
	if !d.waitWhileHeld(key, held, min(duration, d.timing.firstHold)-time.Since(startTime), false) ||
		!d.waitWhileHeld(key, held, duration-time.Since(startTime), true) {
		return nil, false
	}
	for !next.hasExcess && next.kind == probeRegular && d.hasMovingStreams(key) {
		if !d.waitWhileHeld(key, held, d.timing.minHold, false) {
			return nil, false
		}
	}
	// A starved process would send the GOAWAY seconds after the preface. A few clients get their first
	// probes nevertheless, because the lease of one without an alternative would not outlast the wait.
	isRepeated := held.lastProbe != probeNone && next.kind == probeRegular
	mayWait := !next.hasExcess && !d.hasPartialClients.Load() && (isRepeated || d.frontend.CountHeldConnections() > maxDoubtfulCount)
	for mayWait && time.Since(d.frontend.monitor.getPunctualTime()) > d.timing.firstHold+SampleInterval && time.Since(startTime) < d.timing.repeatedHold {
		held.probeRequest = *d.holds.probeRequest.Load()
		if !d.waitWhileHeld(key, held, d.timing.excessHold, true) {
			return nil, false
		}
	}
	delay, hasTurn := d.holds.reserveTurn(limiter, d.timing.maxHold-time.Since(startTime))
	if !hasTurn {
		next = nil
	}
	return next, d.waitWhileHeld(key, held, delay, false)
}

// waitWhileHeld waits for duration, or with endsOnRequest until requestProbes. It returns false as soon as the connection must be served instead.
func (d *drain) waitWhileHeld(key clientKey, held hold, duration time.Duration, endsOnRequest bool) bool {
	if !endsOnRequest {
		held.probeRequest = nil
	}
	timeout := time.After(duration)
	for {
		probeRequest := *d.holds.probeRequest.Load()
		if d.frontend.connectionCounts.countConnections(key).peer == 0 {
			return false
		}
		select {
		case <-probeRequest:
		case <-held.probeRequest:
			held.probeRequest, timeout = nil, time.After(0)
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
