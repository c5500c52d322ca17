package replica

import (
	"time"

	"steadykv.example/steadykv/internal/kv/lease"
)

// MaxLeaseStepGap is the longest time between two steps that counts against leases.
const MaxLeaseStepGap = TickInterval * 3 / 2

// newLeaseClock returns a clock that counts all the time of a healthy leader, which
// steps, and hears from a quorum, once a tick.
func newLeaseClock() lease.Clock {
	return lease.Clock{MaxStepGap: MaxLeaseStepGap, MaxInactivity: TickInterval * 5 / 2, MinRoundTime: TickInterval * 2 / 5}
}

// takeRunningTime returns gap, the time since the previous step, without the known pauses of the process.
func (d *leaseDeadlines) takeRunningTime(gap time.Duration) time.Duration {
	if d.config.TakeRunningTime == nil {
		return gap
	}
	return min(gap, d.config.TakeRunningTime())
}

// isOverloaded reports whether entries are in progress while every quorum has a member whose goroutines queue for a processor.
// The leader then serves, although its steps and the quorum's responses are late.
func (r *Replica) isOverloaded() bool {
	congestedCount, uncongestedCount := 0, 1
	for i := range r.serving.signals.Peers {
		switch peer := &r.serving.signals.Peers[i]; {
		case !peer.IsReachable || peer.IsLearner:
		case peer.Report.IsCPUCongested:
			congestedCount++
		default:
			uncongestedCount++
		}
	}
	needsCongestedPeer := congestedCount > 0 && 2*uncongestedCount <= r.peers.CountVoters()
	return r.status.LastIndex > r.applied.Index && (r.environment.IsCPUCongested || needsCongestedPeer)
}

// pollQuorum makes the voters answer, even if they are idle. The heartbeat interval is too long
// to reveal a short outage. The sequenced channel would not do: with loss it delivers only in bursts.
func (d *leaseDeadlines) pollQuorum() {
	if d.expiryTracker.Len() > 0 {
		d.core.RequestHeartbeats()
	}
}
