package api

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/rpc/frontend"
)

const (
	// leaderlessGrace keeps an election from failing the calls that require a leader.
	leaderlessGrace = time.Second
	// leaderlessStreamTimeout is etcd's three election timeouts.
	leaderlessStreamTimeout = 3 * time.Second
	// heldSelectionInterval replaces selectionInterval while clients are held, because each of their watch streams has its own timeout.
	heldSelectionInterval = time.Second
)

// supervisor reports the clients' measurements to the routing policy, and applies its
// decisions to connections and open streams.
type supervisor struct {
	server *Server
	mover  mover
	// drainTime is when the current drain began, or zero.
	drainTime      time.Time
	lastLeaderTime time.Time
	// hasEndedStreams is set once the streams that require a leader were ended for its absence.
	hasEndedStreams bool
	// hasHeldClients is set by a hold during that absence.
	hasHeldClients bool
	// heldGroupCount is that of the last routeState.
	heldGroupCount int
	// lockWaitStartTime is when the member last had a route, or ended the watches of locks.
	lockWaitStartTime time.Time
	watchReserve      watchReserve
}

// supervise runs a supervisor until ctx ends.
func (s *Server) supervise(ctx context.Context) {
	v := supervisor{server: s, mover: mover{registry: &s.streams}, lastLeaderTime: time.Now()}
	ticker := time.NewTicker(frontend.SampleInterval)
	defer ticker.Stop()
	for {
		decision, changed := s.member.GetDecision()
		v.applyDecision(time.Now(), decision)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-ticker.C:
			v.reportClients(time.Now())
			v.checkLeader(time.Now())
			v.checkLockWatches(time.Now())
		}
	}
}

func (v *supervisor) applyDecision(now time.Time, decision routing.Decision) {
	s := v.server
	if !s.member.IsLoading() {
		s.endLoading()
	}
	peers := s.member.ListServingPeers()
	v.updateWatchReserve(now, len(peers))
	// The fault that causes a drain may also keep this member from hearing its peers.
	if len(peers) > 0 || !decision.IsDrained {
		s.frontend.SetServingPeers(peers)
	}
	s.frontend.SetCheckTurn(s.selectCheckTurn(decision))
	switch {
	case decision.IsDrained && decision.MoveRate > 0 && v.drainTime.IsZero():
		v.drainTime = now
		s.frontend.StartDrain(decision.GoAwayRate, decision.MayReject)
		s.counters.drains.Add(1)
		s.logger.Warn("draining clients", "cause", decision.Cause, "connections", s.frontend.CountConnections(), "rate", decision.GoAwayRate, "may_refuse", decision.MayReject)
	case !decision.IsDrained && !v.drainTime.IsZero():
		s.frontend.EndDrain()
		s.logger.Info("accepting clients again", "drained_for", now.Sub(v.drainTime).String())
		v.drainTime = time.Time{}
	}
	s.frontend.SetResumed(decision.HasResumed)
	if decision.MustPaceArrivals {
		s.overload.startPacing(now)
	}
	heldGroupCount := s.routes.state.Load().heldGroupCount
	if heldGroupCount < v.heldGroupCount || heldGroupCount > 0 && now.Sub(v.mover.selectionTime) >= heldSelectionInterval {
		v.mover.selectionTime = time.Time{}
	}
	if heldGroupCount > 0 && v.heldGroupCount == 0 {
		s.logger.Warn("holding calls and streams, because the clients' other endpoints do not serve either", "cause", decision.Cause)
	}
	v.heldGroupCount = heldGroupCount
	v.mover.hasDeferredConnections, v.mover.isStarved = s.frontend.HasDeferredConnections(), s.member.GetPriorityGate().IsHeld()
	v.mover.moveStreams(now, decision, s.frontend.CountDrainedConnections())
}

// selectCheckTurn returns zeros unless the member serves normally.
func (s *Server) selectCheckTurn(decision routing.Decision) (index, memberCount int) {
	if decision.Mode != routing.ModeServe {
		return 0, 0
	}
	return s.getMemberIndex()
}

// getMemberIndex returns zeros if the member has no configuration.
func (s *Server) getMemberIndex() (index, memberCount int) {
	configuration, id := s.reader.GetConfiguration(), s.reader.GetView().ID
	if configuration == nil {
		return 0, 0
	}
	return slices.IndexFunc(configuration.Members, func(known raft.Member) bool { return known.ID == id }), len(configuration.Members)
}

func (v *supervisor) reportClients(now time.Time) {
	s := v.server
	arrivals := routing.Arrivals{RequestCount: s.counters.shed.Load(), RedirectCount: s.counters.redirected.Load(), ConnectionCount: s.frontend.CountAddedConnections()}
	// A backlog is a surge, so the lag that it causes moves no stream.
	arrivals.RequestCount += s.routes.backlog.totalCount.Load()
	for _, m := range s.methods {
		arrivals.RequestCount += m.counters.ReceivedMessages.Load()
	}
	links, watchStreamCount := s.frontend.MeasureLinks(now), s.streams.countWatchStreams()
	s.member.ReportClients(routing.Clients{
		ConnectionCount: s.frontend.CountConnections(), Arrivals: arrivals,
		WatchStreamCount: watchStreamCount, MovableStreamCount: min(watchStreamCount, v.mover.movableCount),
		SampledCount: links.SampledCount, SlowShare: links.SlowShare, RoundTrip: links.RoundTrip,
	})
}

func (v *supervisor) checkLeader(now time.Time) {
	s := v.server
	// A member that is still loading does not know whether there is a leader.
	if view := s.reader.GetView(); view.Leader != 0 || view.ID == 0 {
		v.lastLeaderTime, v.hasEndedStreams, v.hasHeldClients = now, false, false
	}
	s.isLeaderless.Store(now.Sub(v.lastLeaderTime) > leaderlessGrace)
	timeout := leaderlessStreamTimeout
	v.hasHeldClients = v.hasHeldClients || v.heldGroupCount > 0
	if v.hasHeldClients {
		timeout = maxHoldDuration
	}
	if now.Sub(v.lastLeaderTime) > timeout && !v.hasEndedStreams {
		v.hasEndedStreams = true
		s.streams.end(rpctypes.ErrGRPCNoLeader, func(c *call) bool { return serving.RequiresLeader(c.ctx) })
	}
}
