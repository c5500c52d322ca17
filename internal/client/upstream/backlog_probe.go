package upstream

import (
	"sync/atomic"
	"time"
)

// A connection that is too slow for its streams is never unresponsive, so their data triggers a ping, which waits behind the backlog.

const (
	// backlogProbeBytes of stream messages precede each such ping.
	backlogProbeBytes = 64 << 10
	// backlogTimeout is the wait for its response from which the members are compared, and the pause after that answer.
	backlogTimeout = 500 * time.Millisecond
	// The time between two comparisons doubles, up to maxBacklogDoublings times, until there was none for backlogResetTime.
	// If the client's own link is the slow one, each move only discards the data in transit.
	maxBacklogDoublings = 9
	backlogResetTime    = 10 * time.Minute
)

// backlogProbe is the state of a link's pings.
type backlogProbe struct {
	// messageBytes counts the stream messages since the last ping.
	messageBytes atomic.Int64
	isActive     atomic.Bool
}

// backlogBackoff paces the comparisons of a Cluster, whose mutex guards it.
type backlogBackoff struct {
	count    int
	lastTime time.Time
}

// takeTurn reports whether a comparison may begin at now.
func (b *backlogBackoff) takeTurn(now time.Time) bool {
	elapsed := now.Sub(b.lastTime)
	if elapsed < backlogTimeout<<min(b.count, maxBacklogDoublings) {
		return false
	}
	if elapsed >= backlogResetTime {
		b.count = 0
	}
	b.count, b.lastTime = b.count+1, now
	return true
}

// recordStreamMessage follows each complete message of a watch stream.
func (l *link) recordStreamMessage(byteCount int) {
	if l.backlog.messageBytes.Add(int64(byteCount)) >= backlogProbeBytes && !l.backlog.isActive.Swap(true) {
		go l.probeBacklog()
	}
}

func (l *link) probeBacklog() {
	l.backlog.messageBytes.Store(0)
	timer := time.AfterFunc(backlogTimeout, l.checkBacklog)
	l.cluster.pingConnection(l.Connection)
	timer.Stop()
	time.AfterFunc(backlogTimeout, func() { l.backlog.isActive.Store(false) })
}

// checkBacklog leaves a stream in place that has completed no message meanwhile. A large one would start again after each move.
func (l *link) checkBacklog() {
	c := l.cluster
	c.update(func(now time.Time) {
		if l.backlog.messageBytes.Load() > 0 && len(l.routes) > 0 && c.backlogBackoff.takeTurn(now) {
			c.startPings(c.policy.CompareBacklog(l.member, now))
		}
	})
}
