package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/frontend"
	"steadykv/internal/member"
	"steadykv/internal/routing"
)

const (
	// idleInterval is the supervisor's period while no connection is sampled.
	idleInterval = 200 * time.Millisecond
	// leaderlessGrace keeps an election from failing the calls that require a leader.
	leaderlessGrace = time.Second
	// leaderlessStreamTimeout is etcd's three election timeouts.
	leaderlessStreamTimeout = 3 * time.Second
)

// errStreamMoved makes a client resume its stream, on another member if it has one.
var errStreamMoved = status.Error(codes.Unavailable, "steadykv: resume the stream on another member")

// streamRegistry holds the open watch and keepalive streams.
type streamRegistry struct {
	mutex    sync.Mutex
	streams  map[*call]context.CancelCauseFunc
	isClosed bool
}

// add returns false after close.
func (r *streamRegistry) add(c *call, cancel context.CancelCauseFunc) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return false
	}
	if r.streams == nil {
		r.streams = make(map[*call]context.CancelCauseFunc)
	}
	r.streams[c] = cancel
	return true
}

func (r *streamRegistry) remove(c *call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.streams, c)
}

// list returns the streams that isSelected accepts, in random order.
func (r *streamRegistry) list(isSelected func(*call) bool) []*call {
	r.mutex.Lock()
	streams := slices.AppendSeq(make([]*call, 0, len(r.streams)), maps.Keys(r.streams))
	r.mutex.Unlock()
	return slices.DeleteFunc(streams, func(c *call) bool { return !isSelected(c) })
}

// endStreams ends with cause those of streams that are still open.
func (r *streamRegistry) endStreams(cause error, streams []*call) {
	for _, c := range streams {
		r.mutex.Lock()
		cancel := r.streams[c]
		r.mutex.Unlock()
		if cancel != nil {
			cancel(cause)
		}
	}
}

// end ends with cause the streams that isSelected accepts.
func (r *streamRegistry) end(cause error, isSelected func(*call) bool) {
	r.endStreams(cause, r.list(isSelected))
}

// close ends all streams and refuses new ones.
func (r *streamRegistry) close() {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	r.end(errStreamMoved, func(*call) bool { return true })
}

// supervise reacts to changes of the member's mode, its leader and its client links until ctx ends.
func (s *Server) supervise(ctx context.Context) {
	router := clientRouter{server: s, mover: mover{registry: &s.streams, moveStream: (*call).moveStream}}
	lastLeaderTime, hasEndedStreams := time.Now(), false
	mode, modeChanged := s.member.GetMode()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-modeChanged:
			mode, modeChanged = s.member.GetMode()
			router.setMode(time.Now(), mode)
			router.applyBudget(time.Now())
			continue
		case <-timer.C:
		}
		now := time.Now()
		// A member that is still loading does not know whether there is a leader.
		if view := s.member.GetView(); view.Leader != 0 || view.ID == 0 {
			lastLeaderTime, hasEndedStreams = now, false
		}
		s.isLeaderless.Store(now.Sub(lastLeaderTime) > leaderlessGrace)
		if now.Sub(lastLeaderTime) > leaderlessStreamTimeout && !hasEndedStreams {
			hasEndedStreams = true
			s.streams.end(rpctypes.ErrGRPCNoLeader, func(c *call) bool { return requiresLeader(c.ctx) })
		}
		if router.stepDrain(now, router.applyBudget(now)) || mode != member.ModeServe {
			timer.Reset(frontend.LossSampleInterval)
		} else {
			timer.Reset(idleInterval)
		}
	}
}

// clientRouter applies the member's mode and a drainPolicy to the clients, within the
// cluster's budget. Only the supervisor uses it.
type clientRouter struct {
	server *Server
	mover  mover
	policy drainPolicy
	surges routing.SurgeDetector
	// redirectTime is when ModeRedirect began, or zero in another mode.
	redirectTime time.Time
}

func (r *clientRouter) setMode(now time.Time, mode member.Mode) {
	if r.redirectTime = (time.Time{}); mode == member.ModeRedirect {
		r.redirectTime = now
	}
	r.mover.selectStreams(mode)
}

// applyBudget computes the budget, applies it to calls and streams, and returns it.
func (r *clientRouter) applyBudget(now time.Time) routing.Budget {
	s, cluster := r.server, r.server.member.DescribeCluster()
	arrivals := routing.Arrivals{RequestCount: s.counters.shed.Load(), RedirectCount: s.counters.redirected.Load(), ConnectionCount: s.frontend.CountAddedConnections()}
	for _, m := range s.methods {
		arrivals.RequestCount += m.counters.receivedMessages.Load()
	}
	load := routing.Load{
		ConnectionCount: s.frontend.CountConnections(),
		IsSurging:       r.surges.Update(now, arrivals, cluster.HasSymptom),
		IsCPUCongested:  s.overload.isLimiting(now),
	}
	if !r.redirectTime.IsZero() {
		load.UnavailableDuration = now.Sub(r.redirectTime)
	}
	budget := routing.ComputeBudget(cluster, load)
	if budget.MustPaceArrivals {
		s.overload.startPacing(now)
	}
	if cluster.HasNoState {
		r.mover.selectStreams(member.ModeRedirect)
		r.mover.endStreams(len(r.mover.streams))
	}
	r.mover.moveStreams(now, budget)
	return budget
}
