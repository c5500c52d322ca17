package frontend

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/wait"
)

const (
	goAwayWorkerCount = 4
	goAwayInterval    = 5 * time.Millisecond
	// maxBurstConnections is the number of connections whose drain and return burden no CPU or link.
	maxBurstConnections = 1024
	// maxAcceptPause bounds the wait of new connections for the delivery of a fleet's GOAWAYs.
	maxAcceptPause = 5 * time.Second
	// promptPingTimeout lets the calls that cross a GOAWAY arrive over a healthy link.
	promptPingTimeout = 25 * time.Millisecond
	// deferredRejectionTimeout outlasts the GOAWAYs of another server, whose excluded calls gRPC cannot repeat again.
	// Over a lossy link the calls in transit wait for it. A starved process needs starvedRejectionTimeout to read them.
	deferredRejectionTimeout = 500 * time.Millisecond
	starvedRejectionTimeout  = 2 * time.Second
	// maxDoubtfulCount bounds the slow calls that removeIfFew causes.
	maxDoubtfulCount = 32
	// maxPendingWait is how long a stop waits for handshakes in progress.
	maxPendingWait = 250 * time.Millisecond
	// healthCheckDelay exceeds the three checks, 2 s apart, after which HAProxy avoids a server by default.
	healthCheckDelay = 7 * time.Second
	// maxIndirectInterval bounds the doubling period at which indirect connections are drained.
	maxIndirectInterval = time.Minute
)

// drainTiming holds the durations of a drain, which tests change.
type drainTiming struct {
	// firstHold precedes a client's first probe, and repeatedHold each later one, or excessHold if
	// its address has more connections here than on any peer.
	firstHold, excessHold, repeatedHold time.Duration
	// busyDuration is how long a request marks a client as likely to send another.
	busyDuration time.Duration
	// minHold lets the other clients of an address reconnect or finish their probes.
	minHold time.Duration
	// maxHold is below gRPC's connect timeout of 20 s.
	maxHold time.Duration
	// probeDuration is how long a client takes to send the calls that waited for a connection.
	probeDuration time.Duration
	// retryDelay exceeds the 25 ms after which clientv3 repeats a call on its only endpoint.
	retryDelay time.Duration
	// rejectionDuration is how long a listener stays closed after the delivery of the GOAWAYs.
	rejectionDuration time.Duration
	// indirectInterval is the first period at which indirect connections are drained.
	indirectInterval time.Duration
	// proofTimeout is how long a client with a presumed alternative may take to repeat a redirected call.
	proofTimeout time.Duration
}

var defaultDrainTiming = drainTiming{
	firstHold: 1200 * time.Millisecond, excessHold: 4 * time.Second, repeatedHold: 15 * time.Second,
	minHold: 100 * time.Millisecond, maxHold: 19 * time.Second,
	busyDuration: 500 * time.Millisecond, probeDuration: 5 * time.Millisecond, retryDelay: 50 * time.Millisecond,
	rejectionDuration: 500 * time.Millisecond, indirectInterval: time.Second,
	proofTimeout: 2 * time.Second,
}

// drain is one period in which the clients that have an alternative are kept away.
//
// A direct client that is presumed or proven to have another endpoint gets a GOAWAY, and its
// next connection is held (hold.go). An indirect one gets a GOAWAY and is never held, because a
// balancer or dialer takes an accepted connection for a working one. All others are served.
// See journal/selective-drain.md.
type drain struct {
	frontend *Frontend
	timing   drainTiming
	// goAwayRate, per second, spreads a fleet's GOAWAYs, so that those of busy connections do not wait behind them.
	goAwayRate float64
	// mayReject is that of routing.Decision.
	mayReject bool
	// isStarved means that the process was paused just before the drain.
	isStarved bool
	// ctx ends with the drain.
	ctx    context.Context
	cancel context.CancelFunc
	// endpoints is the result of Config.ListEndpoints.
	endpoints []string
	holds     holdTable
	// extraPackets limits the connections that get two GOAWAYs.
	extraPackets *rate.Limiter
	// hasResumed is set by SetResumed, and hasPartialClients if some clients lack a connection to some serving peer.
	hasResumed, hasPartialClients atomic.Bool
	// deferred is nil until selectDirectConnections has run.
	deferred atomic.Pointer[deferredConnections]
}

// deferredConnections are presumed to have an alternative, but got no GOAWAY at selectionTime for lack of proof.
type deferredConnections struct {
	selectionTime time.Time
	connections   []*Connection
}

// GetDeferralTime returns when the current drain deferred the GOAWAY of c until its next call, or the zero value.
// Its client may have only streams, and make no such call.
func (c *Connection) GetDeferralTime() time.Time {
	if c.frontend != nil {
		if deferred := c.frontend.getDeferred(); deferred != nil && slices.Contains(deferred.connections, c) {
			return deferred.selectionTime
		}
	}
	return time.Time{}
}

// HasDeferredConnections reports whether GetDeferralTime is set for a connection.
func (f *Frontend) HasDeferredConnections() bool {
	deferred := f.getDeferred()
	return deferred != nil && len(deferred.connections) > 0
}

func (f *Frontend) getDeferred() *deferredConnections {
	if d := f.drain.Load(); d != nil {
		return d.deferred.Load()
	}
	return nil
}

// StartDrain moves away the clients that have an alternative, until EndDrain. It does
// not block. Only one goroutine may call these two, alternately.
func (f *Frontend) StartDrain(goAwayRate float64, mayReject bool) {
	d := &drain{
		frontend: f, timing: f.timing, goAwayRate: goAwayRate, mayReject: mayReject, endpoints: f.config.ListEndpoints(),
		extraPackets: rate.NewLimiter(probesPerSecond, unpacedCount),
	}
	d.holds.initialize()
	d.ctx, d.cancel = context.WithCancel(f.ctx)
	d.isStarved = f.config.PriorityGate.WasLateWithin(d.timing.busyDuration)
	f.drain.Store(d)
	go func() {
		// The previous drain may still have to reopen a listener.
		f.drainMutex.Lock()
		defer f.drainMutex.Unlock()
		defer f.config.PriorityGate.SetBypassed(false)
		d.drainDirectConnections()
		d.drainIndirectConnections()
	}()
}

// EndDrain serves the held connections, at readmissionsPerSecond.
func (f *Frontend) EndDrain() {
	if d := f.drain.Swap(nil); d != nil {
		d.cancel()
	}
}

// SetResumed says whether the pauses that caused the current drain have ended. Its probes then follow at once.
func (f *Frontend) SetResumed(hasResumed bool) {
	if d := f.drain.Load(); d != nil && !d.hasResumed.Swap(hasResumed) && hasResumed {
		d.holds.requestProbes()
	}
}

// SetServingPeers names the peers that are an alternative for their clients now.
func (f *Frontend) SetServingPeers(ids []uint64) {
	if hasLostPeer, d := f.connectionCounts.replaceServingPeers(ids), f.drain.Load(); hasLostPeer && d != nil {
		d.holds.requestProbes()
	}
}

// CountDrainedConnections returns the number of connections that were sent a GOAWAY since New.
func (f *Frontend) CountDrainedConnections() uint64 { return f.drainedCount.Load() }

// CountHeldConnections returns the number of connections that a drain holds now.
func (f *Frontend) CountHeldConnections() int { return int(f.heldCount.Load()) }

// ListMovableConnections returns the connections whose clients are known to reach another server after a GOAWAY.
// It omits the doubtful ones, because a client without an alternative has no connection from its GOAWAY until the restart.
func (f *Frontend) ListMovableConnections() []*Connection {
	endpoints := f.config.ListEndpoints()
	return slices.DeleteFunc(f.ListConnections(), func(conn *Connection) bool {
		counts := conn.countByCertificate()
		// The counts cannot say which of several clients with one key has the connection to a peer, and an address alone may be that of several.
		isIdentified := counts.local == 1 && conn.commonName != ""
		hasOtherEndpoint := conn.hasAlternativeWith(counts) && (isIdentified || conn.client.check.hasLeft.Load())
		return !hasOtherEndpoint && !conn.isBalanced(endpoints)
	})
}

// DrainForStop closes the listeners of connections and sends GOAWAY on those, at ratePerSecond, until ctx ends.
func (f *Frontend) DrainForStop(ctx context.Context, connections []*Connection, ratePerSecond float64) {
	for _, l := range f.listeners {
		if slices.ContainsFunc(connections, func(conn *Connection) bool { return conn.listener == l }) {
			l.close()
		}
	}
	visitAtRate(ctx, sortBusyFirst(connections), ratePerSecond, (*Connection).drainForStop)
}

func (f *Frontend) beginStop() {
	f.closeListeners()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStopping = true
}

// DrainAll prepares a stop. It closes all listeners, and is DrainForStop for every gRPC connection.
func (f *Frontend) DrainAll(ctx context.Context, ratePerSecond float64) {
	f.beginStop() // The list is complete only afterwards.
	f.DrainForStop(ctx, f.ListConnections(), ratePerSecond)
	// A balancer has already sent a call on a connection that was accepted just now.
	_ = wait.Until(ctx, maxPendingWait, "the accepted connections are served", func() bool { return f.pendingCount.Load() <= f.heldCount.Load() })
}

// visitAtRate catches up after a pause of the process, so that throttling does not lower the rate.
func visitAtRate(ctx context.Context, connections []*Connection, ratePerSecond float64, visit func(*Connection)) {
	startTime := time.Now()
	var workers sync.WaitGroup
	defer workers.Wait()
	for firstIndex := range min(goAwayWorkerCount, len(connections)) {
		workers.Go(func() {
			for index := firstIndex; index < len(connections); index += goAwayWorkerCount {
				dueTime := startTime.Add(time.Duration(float64(index-unpacedCount) / ratePerSecond * float64(time.Second)))
				if delay := time.Until(dueTime); ctx.Err() != nil || delay > 0 && wait.Sleep(ctx, max(delay, goAwayInterval)) != nil {
					return
				}
				visit(connections[index])
			}
		})
	}
}

// sortBusyFirst orders connections by their last request, latest first.
func sortBusyFirst(connections []*Connection) []*Connection {
	// The times are copied, because they change during the sort.
	type entry struct {
		conn            *Connection
		lastRequestTime int64
	}
	entries := make([]entry, len(connections))
	for index, conn := range connections {
		entries[index] = entry{conn, conn.client.lastRequestTime.Load()}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(b.lastRequestTime, a.lastRequestTime) })
	for index, e := range entries {
		connections[index] = e.conn
	}
	return connections
}

// drainDirectConnections drains the direct connections that are presumed to have an alternative.
func (d *drain) drainDirectConnections() {
	gate := d.frontend.config.PriorityGate
	if d.isStarved {
		gate.AddHold()
	}
	selected := sortBusyFirst(d.selectDirectConnections())
	defer pauseCrowdedListeners(selected)()
	if d.isStarved {
		d.drainStarvedConnections(selected)
		gate.ReleaseHold()
	} else {
		visitAtRate(d.ctx, selected, d.goAwayRate, d.drainDirectConnection)
		go d.trackMovingStreams(slices.Clone(selected))
	}
	// The remaining clients leave only after a redirect or a ping.
	gate.SetBypassed(true)
	if len(selected) > maxBurstConnections {
		waitForDelivery(d.ctx, selected)
	}
}

// selectDirectConnections must precede the first GOAWAY, which changes the counts.
func (d *drain) selectDirectConnections() []*Connection {
	balancers, isThrottled := make(map[netip.Addr]bool), processors.IsThrottled()
	partialSet := make(map[*Connection]bool)
	busyTime := max(0, int64(d.frontend.monitor.getPunctualTime().Sub(clockOrigin)-d.timing.busyDuration))
	selected := slices.DeleteFunc(d.frontend.ListConnections(), func(conn *Connection) bool {
		if d.isIndirect(conn) {
			balancers[conn.getSource()] = true
			return true
		}
		counts := conn.countByCertificate()
		if counts.isPartial {
			partialSet[conn] = true
		}
		return !conn.hasAlternativeWith(counts)
	})
	selected = slices.DeleteFunc(selected, func(conn *Connection) bool {
		return len(balancers) > 0 && conn.getClientKind() == clientUnknown && balancers[conn.getSource()]
	})
	// A probe would miss a quiet client.
	selected, _ = removeIfFew(selected, func(conn *Connection) bool {
		return !conn.client.hasStream.Load() && conn.client.lastRequestTime.Load() <= busyTime
	})
	// A reconnection over a lossy link can outlast a lease. A throttled process could serve no such client.
	selected, busy := removeIfFew(selected, func(conn *Connection) bool {
		return conn.client.hasStream.Load() && conn.client.lastRequestTime.Load() > busyTime && !isThrottled
	})
	// Outside a fleet, connections to only some servers are mostly those of separate clients.
	selected, partial := removeIfFew(selected, func(conn *Connection) bool {
		if partialSet[conn] {
			d.hasPartialClients.Store(true)
		}
		return partialSet[conn]
	})
	for _, conn := range slices.Concat(busy, partial) {
		go d.drainIfStalled(conn)
	}
	d.deferred.Store(&deferredConnections{selectionTime: time.Now(), connections: partial})
	return selected
}

// removeIfFew removes from selected the unchecked connections that isDoubtful accepts, unless they exceed
// maxDoubtfulCount. The redirect of their next call shows whether they have an alternative.
func removeIfFew(selected []*Connection, isDoubtful func(*Connection) bool) (remaining, doubtful []*Connection) {
	for _, conn := range selected {
		if conn.getClientKind() == ClientRetrying && !conn.client.check.hasLeft.Load() && isDoubtful(conn) {
			doubtful = append(doubtful, conn)
			if len(doubtful) > maxDoubtfulCount {
				return selected, nil
			}
		}
	}
	return slices.DeleteFunc(selected, func(conn *Connection) bool { return slices.Contains(doubtful, conn) }), doubtful
}

// pauseCrowdedListeners keeps the reconnections of a fleet from taking the CPU time and the
// bandwidth that its remaining GOAWAYs need. It returns the function that ends the pause.
func pauseCrowdedListeners(connections []*Connection) (resume func()) {
	counts := make(map[*listener]int)
	var resumers []func()
	for _, conn := range connections {
		counts[conn.listener]++
		if counts[conn.listener] == maxBurstConnections+1 {
			resumers = append(resumers, conn.listener.pauseAccepting())
		}
	}
	return func() {
		for _, resumeListener := range resumers {
			resumeListener()
		}
	}
}

// expectReconnection precedes the GOAWAY of conn, and reports whether that is still needed.
func (d *drain) expectReconnection(conn *Connection) bool {
	if !conn.markDraining() || conn.IsClosed() {
		return false
	}
	key := d.computeAddressKey(conn)
	d.holds.expectConnection(key, probeNone)
	d.holds.update(key, func(address *heldAddress) {
		address.hasUnprovenClients = address.hasUnprovenClients || !conn.client.check.hasLeft.Load()
	})
	return true
}

// limitPingTimeout returns pingTimeout if the final GOAWAY may exclude calls in transit.
func (d *drain) limitPingTimeout(pingTimeout time.Duration) time.Duration {
	if d.mayReject {
		return pingTimeout
	}
	return deferredRejectionTimeout
}

func (d *drain) drainDirectConnection(conn *Connection) {
	if !d.expectReconnection(conn) {
		return
	}
	// A fleet gets one packet for each connection. More would congest a slow link.
	var pingTimeout time.Duration
	if d.extraPackets.Allow() {
		pingTimeout = promptPingTimeout
	}
	limitRetransmissionBackoff(conn.socket.raw)
	if conn.hasLostPackets() {
		enableBBR(conn.socket.raw)
	}
	if conn.getClientKind() == ClientRetrying {
		conn.grpc.DrainPromptly(d.limitPingTimeout(pingTimeout))
	} else {
		conn.grpc.Drain()
	}
}

// drainProvenConnection drains a connection whose client has repeated a call elsewhere.
func (d *drain) drainProvenConnection(conn *Connection) {
	if d.ctx.Err() == nil && conn.hasAddressOnPeer() && !d.isIndirect(conn) {
		d.drainDirectConnection(conn)
	}
}

func (d *drain) computeAddressKey(conn *Connection) clientKey {
	return d.frontend.connectionCounts.computeKey(conn.getSource(), "")
}

// waitForDelivery waits up to maxAcceptPause until most of the last connections have received their GOAWAY.
func waitForDelivery(ctx context.Context, connections []*Connection) {
	last := connections[max(0, len(connections)-maxSampledConnections):]
	toleratedCount := len(last) / 8
	_ = wait.Sleep(ctx, SampleInterval)
	_ = wait.Until(ctx, maxAcceptPause, "the GOAWAYs are delivered", func() bool {
		last = slices.DeleteFunc(last, func(conn *Connection) bool { return !conn.HasUndeliveredData() })
		return len(last) <= toleratedCount
	})
}
