package hedging

import "time"

// MustMoveStreams reports whether m will serve its streams no further, and the result of SelectMember may.
func (p *Policy) MustMoveStreams(m *Member) bool {
	return m.isRetired || m.hasFailed() && !p.SelectMember().hasFailed()
}

// ShouldMoveStreams reports whether the streams at m should continue at the result of SelectMember.
// A move costs more than a call, so a member that is only suspect keeps them.
func (p *Policy) ShouldMoveStreams(m *Member) bool {
	best := p.SelectMember()
	return p.MustMoveStreams(m) || best.penalty == 0 && !p.sharedDelay.isCongested() && compareRanks(best.Endpoint, m.Endpoint) < 0
}

// CheckStreamInactivity reports whether m has been unresponsive for as long as a call would wait, and also for
// moveDuration, which moving its streams takes. They then lose at most twice what the best choice would.
// It must follow each Maintain while m has streams.
func (p *Policy) CheckStreamInactivity(m *Member, moveDuration time.Duration, now time.Time) bool {
	timeout := longInactivity
	if m.IsSuspect() && !p.budget.hasDebt() {
		timeout = p.writeDelay.getDelay()
	}
	if !m.isPingPending || !p.isDue(m.pingTime.Add(max(timeout, moveDuration)+p.getMargin()), now) {
		return false
	}
	if !p.checkInactivity(m, timeout, now) && m.IsSuspect() {
		// The other member's response, or the margin for its queueing, is outstanding.
		p.wakeAt(now.Add(now.Sub(m.pingTime) / 4))
	}
	return m.isUnresponsive && p.hasAlternative(m)
}

// CompareBacklog is StartPings for a member whose connection is too slow for its streams. It fails if another one
// is faster, because it would pass every probe once those streams have left, and get them back.
func (p *Policy) CompareBacklog(m *Member, now time.Time) []*Member {
	m.hasBacklog = true
	return p.StartPings(0, now)
}
