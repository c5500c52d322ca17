package routing

import (
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

// minUndelayedLeadership is the time for which a leader must have had no delay, to show that one has not followed the leadership.
const minUndelayedLeadership = time.Second

// discardMovedDelay ends the slow time of a link delay once another voter has one instead. Otherwise a delay that
// moves would leave a majority slow, so that no member is slow by comparison and none can take over.
func (t *slowTime) discardMovedDelay(s *Signals, delay time.Duration) {
	if delay > 0 {
		t.delayUntil = s.Now + recoveryDelay
	}
	own := &s.Self.HealthStatus
	hasLaterDelay := func(peer *health.MemberStatus) bool {
		return !peer.IsLearner && peer.HealthStatus.Code == health.CodeLinkDelay && peer.HealthStatus.Duration+recoveryDelay < own.Duration
	}
	if own.Code == health.CodeLinkDelay && s.Now >= t.delayUntil && s.countPeers(hasLaterDelay) > 0 {
		t.total, t.sums[1] = max(t.total-t.sums[1], 0), 0
	}
}

// hasSevereDelay reports a delay without a backlog. A surge does not explain that, and may only be the calls that slow members redirect.
func (t *slowTime) hasSevereDelay() bool { return t.linkDelay >= severeDelay && t.backlog == 0 }

// hasIndependentDelay reports whether reason is a severe delay that neither the leadership nor the load
// explains: it began suddenly and without a queue, after the member had led without one.
func (p *Policy) hasIndependentDelay(s *Signals, reason health.HealthStatus) bool {
	duration := s.Self.HealthStatus.Duration
	return reason.Code == health.CodeLinkDelay && p.slow.hasSevereDelay() &&
		duration < recoveryDelay && s.Now-duration-p.followerTime >= minUndelayedLeadership
}
