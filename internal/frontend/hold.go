package frontend

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"steadykv/internal/routing"
	"steadykv/internal/wait"
)

const (
	// reconnectTimeout is how long after a trial a new connection is taken for the same client's.
	reconnectTimeout = 4 * time.Second
	// trialsPerSecond bounds the handshakes of a drained server, whose CPU or link is slow.
	trialsPerSecond = 250
	trialBurst      = 32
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

// holdKind says whether a held client has had a trial in this drain.
type holdKind uint8

const (
	holdFirst holdKind = iota
	holdRepeated
)

// heldAddress is a drain's state for one source address.
type heldAddress struct {
	// expectedCounts has, by holdKind, the clients that will reconnect.
	expectedCounts [2]int
	// trialTime is when a trial last ended with a GOAWAY.
	trialTime                 time.Time
	heldCount                 int
	trialCount, strandedCount int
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
	// surplusTrials, by holdKind, serves the addresses that probably have a client without an alternative.
	surplusTrials [2]*rate.Limiter

	mutex sync.Mutex
	// addresses is bounded by the keys in the peers' census.
	addresses map[clientKey]*heldAddress
}

func (t *holdTable) initialize() {
	t.trials = rate.NewLimiter(trialsPerSecond, trialBurst)
	t.surplusTrials[holdFirst] = rate.NewLimiter(urgentTrialsPerSecond, trialBurst)
	t.surplusTrials[holdRepeated] = rate.NewLimiter(trialsPerSecond, trialBurst)
	t.readmissions = rate.NewLimiter(readmissionsPerSecond, unpacedCount)
	t.addresses = make(map[clientKey]*heldAddress)
}

func (t *holdTable) expectConnection(key clientKey, kind holdKind) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[key]
	if address == nil {
		address = &heldAddress{released: make(chan struct{})}
		t.addresses[key] = address
	}
	if address.expectedCounts[kind]++; kind == holdRepeated {
		address.trialTime = time.Now()
	}
}

// hold describes one held connection.
type hold struct {
	kind holdKind
	// The connection is not held beyond the closing of either channel.
	released, inputEnded <-chan struct{}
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
	if time.Since(address.trialTime) > reconnectTimeout {
		counts[holdFirst], counts[holdRepeated] = counts[holdFirst]+counts[holdRepeated], 0
	}
	for _, kind := range []holdKind{holdRepeated, holdFirst} {
		if counts[kind] > 0 {
			counts[kind]--
			address.heldCount++
			return hold{kind: kind, released: address.released}, true
		}
	}
	return hold{}, false
}

func (t *holdTable) endHold(key clientKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addresses[key].heldCount--
}

// hasSurplus reports whether a client of key that is held or expected probably waits, given
// that a peer has peerCount connections from key.
func (t *holdTable) hasSurplus(key clientKey, peerCount int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[key]
	return address.hasIndirectClients || address.heldCount+address.expectedCounts[holdFirst]+address.expectedCounts[holdRepeated] > peerCount
}

func (t *holdTable) recordIndirectClient(key clientKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if address := t.addresses[key]; address != nil {
		address.hasIndirectClients = true
	}
}

// recordTrial treats the trials as a sample of the address, whose other clients may not get theirs within a lease's TTL.
func (t *holdTable) recordTrial(key clientKey, isStranded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	address := t.addresses[key]
	if address.trialCount++; isStranded {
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
	defer d.holds.endHold(key)
	d.frontend.heldCount.Add(1)
	defer d.frontend.heldCount.Add(-1)
	inputEnded, stopWatching := conn.socket.watchInput()
	held.inputEnded = inputEnded
	isHeld, hasTurn := d.waitForTrial(key, held)
	switch {
	case stopWatching() != nil || isHeld && !hasTurn:
		d.holds.expectConnection(key, holdFirst)
		return nil, errHoldExpired
	case isHeld:
		return &trial{drain: d, key: key, kind: held.kind}, nil
	}
	delay, _ := d.holds.reserveTurn(d.holds.readmissions, d.timing.maxHold)
	return nil, wait.Sleep(d.frontend.ctx, delay)
}

// waitForTrial returns once the connection must be served, has its turn for a trial, or was held for maxHold.
func (d *drain) waitForTrial(key clientKey, held hold) (isHeld, hasTurn bool) {
	deadline := time.Now().Add(d.timing.maxHold)

	// The counts settle during the shortest hold.
	isHeld = d.waitWhileHeld(key, held, d.timing.firstHold)
	duration, limiter := d.timing.repeatedHold, d.holds.trials
	if counts, _ := d.frontend.census.countConnections(key); d.holds.hasSurplus(key, counts.peer) {
		duration, limiter = d.timing.surplusHold, d.holds.surplusTrials[held.kind]
	}
	if isHeld && held.kind == holdRepeated {
		isHeld = d.waitWhileHeld(key, held, duration-d.timing.firstHold)
	}
	if !isHeld {
		return false, false
	}
	delay, hasTurn := d.holds.reserveTurn(limiter, time.Until(deadline))
	return d.waitWhileHeld(key, held, delay), hasTurn
}

// waitWhileHeld waits for duration. It returns false as soon as the connection must be served instead.
func (d *drain) waitWhileHeld(key clientKey, held hold, duration time.Duration) bool {
	timeout := time.After(duration)
	for {
		counts, peerLost := d.frontend.census.countConnections(key)
		if counts.peer == 0 {
			return false
		}
		select {
		case <-peerLost:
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

// trial admits a held connection for a moment. A client without an alternative has calls or
// streams waiting, which it sends at once, and its connection stays. Any other gets a GOAWAY,
// and reconnects without backoff because its attempt succeeded.
type trial struct {
	drain *drain
	key   clientKey
	kind  holdKind
}

// abort follows a failed handshake, after which the client connects again.
func (t *trial) abort() { t.drain.holds.expectConnection(t.key, holdFirst) }

func (t *trial) serve(conn *Connection) {
	conn.client.isOnTrial.Store(true)
	shortenRetransmissionTimeout(conn.socket.raw)
	t.drain.frontend.serveGRPC(conn)
	time.Sleep(t.drain.timing.trialDuration)
	// Waiting for a round trip keeps the connection in its client's rotation for that long, so only the
	// first trial does. After a later one, the calls that cross the GOAWAY are still served.
	if t.kind == holdFirst {
		conn.grpc.Ping(func() { t.finish(conn) })
	} else {
		t.finish(conn)
	}
}

func (t *trial) finish(conn *Connection) {
	d := t.drain
	if _, hasCall := conn.grpc.GetAuthority(); hasCall || d.ctx.Err() != nil {
		conn.client.isOnTrial.Store(false)
		// A stream's handler has started by then.
		time.Sleep(d.timing.retryDelay)
	} else if !conn.IsClosed() {
		d.holds.expectConnection(t.key, holdRepeated)
		conn.drain()
	}
	d.holds.recordTrial(t.key, conn.client.hasStream.Load())
}
