package api

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	grpchealth "google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/member"
)

// peerPollInterval is how often the forwarding target is selected outside ModeServe.
const peerPollInterval = 20 * time.Millisecond

// routeConditions is what a waiting call depends on.
type routeConditions struct {
	mode                                              routing.Mode
	mayRedirect, hasNoState, isLeaderless, isStopping bool
	// forwardTarget is 0 in ModeServe, or if no peer serves.
	forwardTarget uint64
	// isCutOff means that the member is blocked, or will be if its peers stay silent. Until it can serve, that lasts rejoinDuration longer.
	isCutOff bool
	// outage is not nil while isCutOff is set. heldGroupCount of its groups are held.
	outage         *outage
	heldGroupCount int
}

// routeState is immutable. changed is closed when a later one is published.
type routeState struct {
	routeConditions
	// servingPeers is empty in ModeServe.
	servingPeers []uint64
	changed      chan struct{}
	// blockedTime is when isBlocked last became true.
	blockedTime time.Time
}

// isBlocked reports whether calls can be neither served nor forwarded.
func (s *routeState) isBlocked() bool { return !canServeLocally(s.mode) && s.forwardTarget == 0 }

func canServeLocally(mode routing.Mode) bool { return mode < routing.ModeForward }

// routeMonitor publishes the routeState, so that waiting calls and forwarded streams do not
// poll the member. It also sets the status of the gRPC health service.
type routeMonitor struct {
	member       *member.Member
	isLeaderless *atomic.Bool
	health       *grpchealth.Server
	state        atomic.Pointer[routeState]
	// waitingCount is the number of calls and streams in a routeWait.
	waitingCount atomic.Int64
	backlog      callBacklog
	// reconnections limits the GOAWAYs of reconnectIfStalled.
	reconnections *rate.Limiter
	// serveDuration is that of the last call that was answered outside ModeServe, or 0.
	serveDuration atomic.Int64
	// outageCount counts the returns to ModeServe after wasBlocked, which belongs to run.
	outageCount atomic.Uint64
	wasBlocked  bool
	// outages belongs to run too.
	outages outageDetector
	// hasShortLease is set by a TTL below minLongTTL on any connection.
	hasShortLease atomic.Bool
	// hasServed means that the member's state was current at some time since its start.
	hasServed atomic.Bool
	// stopping is canceled by beginStop, when the member drains for its shutdown.
	stopping        context.Context
	beginStop, stop context.CancelFunc
	finished        chan struct{}
}

func newRouteMonitor(source *member.Member, isLeaderless *atomic.Bool) *routeMonitor {
	m := &routeMonitor{member: source, isLeaderless: isLeaderless, health: grpchealth.NewServer(), finished: make(chan struct{})}
	m.reconnections = rate.NewLimiter(reconnectionRate, reconnectionRate)
	m.state.Store(&routeState{changed: make(chan struct{})})
	m.stopping, m.beginStop = context.WithCancel(context.Background())
	m.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	return m
}

func (m *routeMonitor) start() {
	ctx, cancel := context.WithCancel(context.Background())
	m.stop = cancel
	go m.run(ctx)
}

func (m *routeMonitor) close() {
	m.beginStop()
	m.stop()
	<-m.finished
}

func (m *routeMonitor) run(ctx context.Context) {
	defer close(m.finished)
	for stopping := m.stopping.Done(); ; {
		decision, changed := m.member.GetDecision()
		m.publishState(decision)
		var pollTimeout <-chan time.Time
		if decision.Mode != routing.ModeServe || m.state.Load().outage != nil {
			pollTimeout = time.After(peerPollInterval)
		}
		select {
		case <-changed:
		case <-pollTimeout:
		case <-stopping:
			stopping = nil
		case <-ctx.Done():
			return
		}
	}
}

func (m *routeMonitor) publishState(decision routing.Decision) {
	next := &routeState{changed: make(chan struct{}), routeConditions: routeConditions{
		mode: decision.Mode, mayRedirect: decision.MayRedirect, hasNoState: decision.HasNoState,
		isLeaderless: m.isLeaderless.Load(), isStopping: m.stopping.Err() != nil,
	}}
	if canServeLocally(decision.Mode) {
		m.hasServed.Store(true)
	}
	if decision.Mode == routing.ModeServe {
		m.serveDuration.Store(0)
	} else {
		next.forwardTarget, next.servingPeers = m.member.SelectForwardTarget(false), m.member.ListServingPeers()
	}
	if next.isCutOff, next.outage = m.outages.update(time.Now(), decision, next.isBlocked()); next.outage != nil {
		next.heldGroupCount = next.outage.updateHolds(time.Now())
	}
	m.wasBlocked = m.wasBlocked || next.isBlocked()
	if m.wasBlocked && decision.Mode == routing.ModeServe {
		m.wasBlocked = false
		m.outageCount.Add(1)
	}
	status := grpc_health_v1.HealthCheckResponse_SERVING
	if decision.Mode == routing.ModeUnavailable || decision.IsDrained || next.isStopping || next.isBlocked() {
		status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	m.health.SetServingStatus("", status)
	if current := m.state.Load(); next.routeConditions != current.routeConditions || !slices.Equal(next.servingPeers, current.servingPeers) {
		next.blockedTime = current.blockedTime
		if next.isBlocked() && !current.isBlocked() {
			next.blockedTime = time.Now()
		}
		close(m.state.Swap(next).changed)
	}
}
