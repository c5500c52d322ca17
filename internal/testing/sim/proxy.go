package sim

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
)

const (
	proxyCount = 2
	// proxyPollInterval is the mean time until a proxy notices a reset, or its streams advance.
	proxyPollInterval = 5 * time.Millisecond
	// proxyProgressTimeout covers the probes and the dials by which a proxy replaces both its members.
	proxyProgressTimeout = time.Minute
)

var errConnectionLost = errors.New("the connection is lost")

// proxy runs the real hedging.Policy, hedging.Slots and stream relays, as packages upstream and proxy do.
type proxy struct {
	*simulation
	policy          *hedging.Policy
	maintenanceTime time.Time
	connections     []*proxyConnection
	// blockedUntil holds the packets between the proxy and each host.
	blockedUntil [maxHosts]time.Duration

	// id is requestid.Proxy.ID. It requires cluster version 5.
	id uint64
	*proxyProcess
	// latestSubmission is the highest submittedAt of its applied writes that had a fence.
	latestSubmission time.Duration
	renewals         renewalRelay
	// lastResponseAt is the latest start time of a call that a member has answered, other than a probe.
	lastResponseAt time.Duration
}

// proxyProcess is the state of a proxy's writes, which a restart replaces.
type proxyProcess struct {
	slots hedging.Slots
	fence hedging.Fence
	// waiting has the writes that need the session which is being opened.
	waiting       []*write
	hasHadSession bool
	// exitedAt is 0 until the restart.
	exitedAt time.Duration
}

// proxyConnection is a proxy's connection to one process.
type proxyConnection struct {
	proxy             *proxy
	member            *hedging.Member
	server            *process
	isRetired, isLost bool
	// awaitingResponse ends each copy that may still be pending.
	awaitingResponse []func(error)
}

// configureProxies precedes foundCluster. Its draws leave the parameters of the other runs unchanged.
func (s *simulation) configureProxies() {
	s.parameters.storage.Machine.MaxSessionSlots = choose(s, 3, 8, 64) * requestid.MinSessionSlots
	s.parameters.watch.MaxFragmentBytes = choose(s, 1, 0)
	var urls []string
	for index := range maxHosts {
		urls = append(urls, strconv.Itoa(index))
	}
	for range proxyCount {
		s.workload.proxies = append(s.workload.proxies, &proxy{simulation: s, proxyProcess: new(proxyProcess), policy: hedging.New(urls, s.random.Uint64(), s.getTime())})
	}
}

func (s *simulation) getTime() time.Time { return time.Unix(1, 0).Add(s.now) }

func (s *simulation) scheduleAt(instant time.Time, run func()) {
	s.schedule(max(instant.Sub(s.getTime()), 0), run)
}

func (x *proxy) start() {
	x.startRenewalRelay()
	x.startWatchClient(x)
	x.scheduleMaintenance()
	x.repeat(proxyPollInterval, func() bool {
		for _, c := range slices.Clone(x.connections) {
			if !c.server.isRunning() && !c.isBlocked() {
				c.close()
			}
		}
		x.renewals.poll()
		x.scheduleMaintenance()
		return true
	})
	x.repeat(4*x.parameters.faultInterval, func() bool {
		if !x.faults.isStopped {
			x.injectFault()
		}
		return !x.faults.isStopped
	})
}

func (x *proxy) injectFault() {
	switch choice, p := x.random.IntN(3), x.chooseServer(); {
	case choice == 0 && len(x.connections) > 0:
		choose(x.simulation, x.connections...).close()
	case p == nil:
	case choice == 1:
		x.blockedUntil[p.id-1] = x.now + x.drawDuration(x.parameters.maxFaultLength)
	default:
		// Another proxy starts, which may evict a session.
		open := requestid.OpenRequest{Secret: x.random.Uint64(), SlotCount: 2 * requestid.MinSessionSlots}
		p.replica.Propose(state.NewOpenSessionCommand(open), func(state.Result, error) {})
		p.finishStep()
	}
}

func (x *proxy) scheduleMaintenance() {
	if wakeTime := x.policy.GetWakeTime(); !wakeTime.IsZero() && !wakeTime.Equal(x.maintenanceTime) {
		x.maintenanceTime = wakeTime
		x.scheduleAt(wakeTime, func() {
			if x.maintenanceTime.Equal(wakeTime) {
				x.maintain()
			}
		})
	}
}

func (x *proxy) maintain() {
	x.maintenanceTime = time.Time{}
	plan := x.policy.Maintain(x.getTime())
	for _, endpoint := range plan.Dials {
		roundTrip := 2 * x.drawLatency(x.parameters.linkLatency)
		x.schedule(roundTrip, func() { x.finishDial(endpoint, roundTrip) })
	}
	for _, member := range plan.Retired {
		x.findConnection(member).isRetired = true
	}
	x.sendPings(plan.Pings)
	for _, member := range plan.Probes {
		x.count("proxy trial")
		x.startCall(&proxyCall{
			kind: hedging.KindRead, state: x.policy.NewProbe(member, x.getTime()), deadline: x.now + x.policy.GetStallTimeout(),
			serve: func(p *process, reply func(error)) {
				p.replica.Read(newCallback(p, func(_ replica.Response, err error) { reply(err) }))
			},
			finish: func(hedging.Decision, error) {},
		})
	}
	x.scheduleMaintenance()
}

func (x *proxy) finishDial(endpoint *hedging.Endpoint, roundTrip time.Duration) {
	defer x.scheduleMaintenance()
	index, _ := strconv.Atoi(endpoint.URL)
	if index >= len(x.hosts) || x.hosts[index].process == nil || x.now < x.hosts[index].pausedUntil {
		x.policy.RecordDialFailure(endpoint, x.getTime())
		return
	}
	p := x.hosts[index].process
	member := x.policy.RecordConnection(endpoint, hedging.Identity{ClusterID: 1, MemberID: p.id}, roundTrip, x.getTime())
	x.connections = append(x.connections, &proxyConnection{proxy: x, member: member, server: p})
}

// findConnection returns nil if member is nil, or its connection is lost.
func (x *proxy) findConnection(member *hedging.Member) *proxyConnection {
	for _, c := range x.connections {
		if c.member == member {
			return c
		}
	}
	return nil
}

func (x *proxy) sendPings(members []*hedging.Member) {
	for _, member := range members {
		x.findConnection(member).call(0, func(_ *process, reply func(error)) { reply(nil) }, func(error) { x.policy.RecordPing(member, x.getTime()) })
	}
}

func (c *proxyConnection) isBlocked() bool {
	return c.proxy.now < c.proxy.blockedUntil[c.server.id-1]
}

func (c *proxyConnection) transmit(extraDelay time.Duration, deliver func()) {
	x := c.proxy
	x.schedule(max(x.blockedUntil[c.server.id-1]-x.now, 0)+extraDelay+x.drawLatency(x.parameters.linkLatency), deliver)
}

// call lets the member run serve, and passes the result to finish. No request is withdrawn, even by a lost connection.
func (c *proxyConnection) call(extraDelay time.Duration, serve func(p *process, reply func(error)), finish func(error)) {
	isFinished := false
	finishOnce := func(err error) {
		if !isFinished {
			isFinished = true
			finish(err)
		}
	}
	c.awaitingResponse = append(c.awaitingResponse, finishOnce)
	reply := func(err error) { c.transmit(0, func() { finishOnce(err) }) }
	c.transmit(extraDelay, func() { c.server.runLater(func() { serve(c.server, reply) }) })
}

func (c *proxyConnection) close() {
	x := c.proxy
	c.isLost, x.connections = true, slices.DeleteFunc(x.connections, func(other *proxyConnection) bool { return other == c })
	x.policy.RemoveMember(c.member, errConnectionLost, x.getTime())
	for _, finish := range c.awaitingResponse {
		finish(errConnectionLost)
	}
}

// checkProxyLiveness requires that each proxy gets a response to a new call, unless isExempt.
func (s *simulation) checkProxyLiveness(isExempt func() bool) {
	start := s.now
	s.runUntil("proxy liveness", proxyProgressTimeout, func() string {
		if slices.ContainsFunc(s.workload.proxies, func(x *proxy) bool { return x.lastResponseAt <= start }) && !isExempt() {
			return "no write through a proxy has succeeded"
		}
		return ""
	})
}
