package api

import (
	"context"
	"time"

	"steadykv/internal/frontend"
	"steadykv/internal/member"
	"steadykv/internal/routing"
	"steadykv/internal/wait"
)

const (
	// goAwayLeadTime lets a GOAWAY precede the end of the streams on its connection.
	goAwayLeadTime = 10 * time.Millisecond
	// stopMoveShare is the share of a stop's timeout within which all connections get their GOAWAY.
	stopMoveShare = 0.75
)

// mover moves streams and connections to other members within a routing.Budget.
type mover struct {
	registry   *streamRegistry
	pacer      routing.Pacer
	moveStream func(*call, time.Time) bool
	// streams and connections wait for their move.
	streams     []*call
	connections []*frontend.Connection
}

// selectStreams replaces m.streams with those that the member should not serve in mode.
func (m *mover) selectStreams(mode member.Mode) {
	if m.streams = nil; mode >= member.ModeDeflectAll {
		m.streams = m.registry.list(func(*call) bool { return true })
	}
}

// moveStreams ends as many of m.streams as budget permits.
func (m *mover) moveStreams(now time.Time, budget routing.Budget) {
	if budget.MayMoveStreams {
		m.endStreams(m.pacer.TakeMoves(now, budget.MoveRate, len(m.streams)))
	}
}

func (m *mover) endStreams(count int) {
	for _, c := range takeFirst(&m.streams, count) {
		m.moveStream(c, time.Now())
	}
}

// drainConnections sends GOAWAY on as many of m.connections as rate permits, ends
// their streams, and returns them.
func (m *mover) drainConnections(now time.Time, rate float64) []*frontend.Connection {
	batch := takeFirst(&m.connections, m.pacer.TakeMoves(now, rate, len(m.connections)))
	if len(batch) == 0 {
		return nil
	}
	for _, conn := range batch {
		conn.Drain()
	}
	time.Sleep(goAwayLeadTime)
	m.registry.end(errStreamMoved, func(c *call) bool { return c.connection != nil && c.connection.IsDraining() })
	return batch
}

// takeFirst removes count elements from queue, whose array retains none of them.
func takeFirst[T any](queue *[]T, count int) []T {
	taken := append([]T(nil), (*queue)[:count]...)
	clear((*queue)[:count])
	*queue = (*queue)[count:]
	return taken
}

// drainAllConnections drains m.connections at routing.ClusterMoveRate, or faster if the deadline of ctx requires it.
func (m *mover) drainAllConnections(ctx context.Context) {
	rate := float64(routing.ClusterMoveRate)
	if deadline, ok := ctx.Deadline(); ok {
		rate = max(rate, float64(len(m.connections))/(stopMoveShare*max(time.Until(deadline), goAwayLeadTime).Seconds()))
	}
	for {
		if m.drainConnections(time.Now(), rate); len(m.connections) == 0 || wait.Sleep(ctx, goAwayLeadTime) != nil {
			return
		}
	}
}
