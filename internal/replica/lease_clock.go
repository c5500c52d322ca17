package replica

import "steadykv/internal/lease"

// newLeaseClock returns a clock that counts all the time of a healthy leader, which
// steps, and hears from a quorum, once a tick.
func newLeaseClock() lease.Clock {
	return lease.Clock{MaxStepGap: TickInterval * 3 / 2, MaxSilence: TickInterval * 5 / 2, MinRoundTime: TickInterval * 2 / 5}
}

// pollQuorum makes the voters answer, even if they are idle. The heartbeat interval is too long
// to reveal a short outage. The sequenced channel would not do: with loss it delivers only in bursts.
func (r *Replica) pollQuorum() {
	if r.keeper.Len() > 0 {
		r.core.RequestHeartbeats()
	}
}
