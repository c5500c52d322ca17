package api

import (
	"context"
	"maps"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/frontend"
	"steadykv/internal/member"
)

const (
	// idleInterval is the supervisor's period while no connection is sampled.
	idleInterval = 200 * time.Millisecond
	// leaderlessGrace keeps an election from failing the calls that require a leader.
	leaderlessGrace = time.Second
	// leaderlessStreamTimeout is etcd's three election timeouts.
	leaderlessStreamTimeout = 3 * time.Second
	// goAwayLeadTime lets a GOAWAY precede the end of the streams on its connection.
	goAwayLeadTime = 10 * time.Millisecond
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

// end ends with cause the streams that isSelected accepts.
func (r *streamRegistry) end(cause error, isSelected func(*call) bool) {
	r.mutex.Lock()
	streams := maps.Clone(r.streams)
	r.mutex.Unlock()
	for c, cancel := range streams {
		if isSelected(c) {
			cancel(cause)
		}
	}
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
	drainer := drainer{server: s}
	lastLeaderTime, hasEndedStreams := time.Now(), false
	mode, modeChanged := s.member.GetMode()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		if mode != member.ModeRedirect {
			s.endStartup()
		}
		select {
		case <-ctx.Done():
			return
		case <-modeChanged:
			mode, modeChanged = s.member.GetMode()
			s.moveStreams(mode)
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
		if drainer.step(now) {
			timer.Reset(frontend.LossSampleInterval)
		} else {
			timer.Reset(idleInterval)
		}
	}
}

// moveStreams ends the streams that the member should not serve in mode.
func (s *Server) moveStreams(mode member.Mode) {
	switch now := time.Now(); mode {
	case member.ModeForward, member.ModeRedirect:
		s.streams.end(errStreamMoved, func(*call) bool { return true })
	case member.ModeDeflectAll:
		s.streams.end(errStreamMoved, func(c *call) bool { return c.canRedirect(now) })
	}
}

// moveClients sends GOAWAY to all gRPC clients, ends their streams and holds new
// connections. It returns the connections that drain.
func (s *Server) moveClients() []*frontend.Connection {
	s.frontend.Hold()
	connections := s.frontend.ListConnections()
	for _, conn := range connections {
		conn.Drain()
	}
	time.Sleep(goAwayLeadTime)
	s.streams.end(errStreamMoved, func(c *call) bool { return c.connection != nil })
	return connections
}
