package api

import (
	"context"
	"math"
	"time"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/rpc/frontend"
)

const (
	// selectionInterval is the period at which all streams are examined while nothing changes,
	// and drainSelectionInterval that while connections are being drained.
	selectionInterval      = 5 * time.Second
	drainSelectionInterval = 100 * time.Millisecond
	// starvedSelectionInterval replaces the latter while a starved process sends GOAWAYs. A selection reads every stream.
	starvedSelectionInterval = 400 * time.Millisecond
	// stopMoveShare is the share of a stop's timeout within which all connections get their GOAWAY.
	stopMoveShare = 0.75
	// A stop moves its clients within stopMoveDuration, so that their handshakes and watches add the same share to the load of a
	// fleet of any size. Their return has the same pace. No fleet needs a rate below minStopMoveRate.
	stopMoveDuration = 5500 * time.Millisecond
	minStopMoveRate  = 400
	// targetStopDuration, from the start of DelayStop to the last GOAWAY, fits into the 10 s after which Docker kills a container by default.
	targetStopDuration = 9 * time.Second
)

// moveQueue holds the streams that wait for their move.
type moveQueue struct {
	streams []*call
	// budget is the number of moves that may happen now.
	budget float64
}

// moveAllowed passes streams to move, which reports whether it used the budget, until that is spent.
func (q *moveQueue) moveAllowed(move func(*call) bool) {
	for len(q.streams) > 0 && q.budget >= 1 {
		if move(q.streams[0]) {
			q.budget--
		}
		q.streams[0], q.streams = nil, q.streams[1:]
	}
}

// mover moves open streams to other members at the rates of a routing.Decision.
type mover struct {
	registry *streamRegistry
	pacer    routing.Pacer
	// departures leave because of the mode or a drain, and excess to even out the members' shares.
	departures, excess moveQueue
	// movableCount is the number of streams that isMovableWatch accepted at selectionTime.
	movableCount            int
	selectionTime, stepTime time.Time
	selectedFor             selectionInput
	drainedCount            uint64
	// hasDeferredConnections is the result of Frontend.HasDeferredConnections.
	hasDeferredConnections bool
	isStarved              bool
}

// selectionInput is the part of a routing.Decision that says which streams move.
type selectionInput struct {
	mode                                                                      routing.Mode
	mayRedirect, hasNoState, isDrained, isRebalancing, hasDeferredConnections bool
}

// moveStreams runs at least every frontend.SampleInterval. drainedCount grows with each drained connection.
func (m *mover) moveStreams(now time.Time, decision routing.Decision, drainedCount uint64) {
	input := selectionInput{isDrained: decision.IsDrained, isRebalancing: decision.RebalanceRate > 0, hasDeferredConnections: m.hasDeferredConnections}
	if decision.Mode >= routing.ModeRedirectAll {
		input.mode, input.mayRedirect, input.hasNoState = decision.Mode, decision.MayRedirect, decision.HasNoState
	}
	drainInterval := drainSelectionInterval
	if m.isStarved {
		drainInterval = starvedSelectionInterval
	}
	if age := now.Sub(m.selectionTime); input != m.selectedFor || age >= selectionInterval || age >= drainInterval && drainedCount != m.drainedCount {
		m.selectedFor, m.selectionTime, m.drainedCount = input, now, drainedCount
		m.selectStreams()
	}
	m.grantBudgets(now, decision)
	m.departures.moveAllowed(func(c *call) bool {
		if c.mustLeaveConnection() || c.precedesDeferral() {
			return m.endStream(c)
		}
		return m.registry.contains(c) && c.moveStream(now)
	})
	m.excess.moveAllowed(func(c *call) bool { return c.isMovableWatch(now) && m.endStream(c) })
}

func (m *mover) grantBudgets(now time.Time, decision routing.Decision) {
	switch waitingCount := len(m.departures.streams); {
	case decision.HasNoState:
		m.departures.budget = float64(waitingCount)
	case decision.MoveRate > 0:
		m.departures.budget = float64(m.pacer.TakeMoves(now, decision.MoveRate, waitingCount))
	default:
		m.departures.budget = 0
	}
	// Neither a pause nor a period without streams accumulates a burst.
	elapsed := min(now.Sub(m.stepTime), 2*frontend.SampleInterval)
	m.excess.budget, m.stepTime = math.Mod(m.excess.budget, 1)+decision.RebalanceRate*elapsed.Seconds(), now
}

func (m *mover) selectStreams() {
	m.movableCount, m.departures.streams, m.excess.streams = 0, nil, nil
	for _, c := range m.registry.list(func(*call) bool { return true }) {
		if m.selectedFor.mode >= routing.ModeRedirectAll || c.mustLeaveConnection() || m.hasDeferredConnections && c.precedesDeferral() {
			m.departures.streams = append(m.departures.streams, c)
		}
		if m.selectedFor.isDrained || !c.isMovableWatch(m.selectionTime) {
			continue
		}
		m.movableCount++
		if m.selectedFor.isRebalancing {
			m.excess.streams = append(m.excess.streams, c)
		}
	}
	// A late event delays its client at once, whereas a lease has most of its TTL left.
	watchCount, streams := 0, m.departures.streams
	for index, c := range streams {
		if c.isWatch() {
			streams[index], streams[watchCount], watchCount = streams[watchCount], c, watchCount+1
		}
	}
}

// endStream returns false if the stream has ended already.
func (m *mover) endStream(c *call) bool {
	isOpen := m.registry.contains(c)
	if isOpen {
		c.Interrupt(errStreamMoved)
	}
	return isOpen
}

// mustLeaveConnection reports whether the stream is on a drained connection, and its client can
// resume it on another. The streams of other clients continue there, in spite of the GOAWAY.
func (c *call) mustLeaveConnection() bool {
	return c.connection != nil && c.connection.IsDraining() && !c.connection.MustKeepStream(c.isWatch()) && serving.IsClientV3(c.ctx) && !c.isPinned()
}

// getDeferralTime returns the zero value unless c is a watch stream of clientv3 on a connection whose GOAWAY a drain has deferred.
func (c *call) getDeferralTime() time.Time {
	if !c.isWatch() || !c.isRetriedByClient() {
		return time.Time{}
	}
	return c.connection.GetDeferralTime()
}

// precedesDeferral selects the watch streams that end once in a drain. A client without another endpoint resumes on the same connection.
func (c *call) precedesDeferral() bool {
	return c.startTime.Before(c.getDeferralTime()) && !c.isPinned()
}

// rejectDeferredWatch reports whether it has rejected c, which has just arrived. With two endpoints, the login before a
// stream returns the round robin to this member. gRPC repeats a rejected stream on the next endpoint, and it is served if it returns.
func (c *call) rejectDeferredWatch() bool {
	if c.getDeferralTime().IsZero() {
		return false
	}
	// redirectIfBlocked takes a stream in the window for a returned one.
	if c.server.routes.state.Load().isBlocked() || c.connection.streamWindow.IsOpen() {
		return false
	}
	c.waitForReplayedRequest()
	if !c.connection.OpenRetryWindow(&c.connection.streamWindow, streamRetryBackoff) {
		return false
	}
	c.Reject()
	return true
}

// isMovableWatch reports whether the stream is a watch that its client would resume on another member.
func (c *call) isMovableWatch(now time.Time) bool {
	return c.isWatch() && c.connection != nil && serving.IsClientV3(c.ctx) && c.connection.HasAlternative() && !c.getRetryTracker().isSingleEndpoint(now) && !c.isPinned()
}

// computeStopMoveRate moves connectionCount within stopMoveDuration, or sooner if the deadline of ctx requires it.
func computeStopMoveRate(ctx context.Context, connectionCount int) float64 {
	duration := stopMoveDuration
	if deadline, ok := ctx.Deadline(); ok {
		duration = min(duration, time.Duration(stopMoveShare*float64(max(time.Until(deadline), frontend.SampleInterval))))
	}
	return max(minStopMoveRate, float64(connectionCount)/duration.Seconds())
}

// computeTargetMoveRate returns the rate that meets targetStopDuration, up to routing.ClusterMoveRate, or 0 if stopDelay has exceeded that.
func computeTargetMoveRate(connectionCount int, stopDelay time.Duration) float64 {
	if stopDelay >= targetStopDuration {
		return 0
	}
	return min(routing.ClusterMoveRate, float64(connectionCount)/(targetStopDuration-stopDelay).Seconds())
}

// drainAllConnections drains the gRPC connections and ends their streams. The clients that may be unable to move are served until the others have.
func (s *Server) drainAllConnections(ctx context.Context) {
	movable, drained := s.frontend.ListMovableConnections(), make(chan struct{})
	go func() {
		defer close(drained)
		count := s.frontend.CountConnections()
		s.frontend.DrainForStop(ctx, movable, max(computeStopMoveRate(ctx, count), computeTargetMoveRate(count, s.stopDelay)))
		// The others may be unable to reconnect before the restart, so the first of them should not wait long for the last.
		s.frontend.DrainAll(ctx, max(routing.ClusterMoveRate, computeStopMoveRate(ctx, s.frontend.CountConnections())))
	}()
	for {
		select {
		case <-drained:
			return
		case <-time.After(frontend.SampleInterval):
			for _, c := range s.streams.list(func(c *call) bool { return c.connection != nil && c.connection.IsDraining() }) {
				c.endForShutdown()
			}
		}
	}
}
