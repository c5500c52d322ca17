package routing

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

const (
	// A voter is stable after Config.HoldDown without a fault, times stabilityFactor for each of up to maxFaultCount recent faults.
	stabilityFactor = 3
	maxFaultCount   = 5
	// faultResetTimeout is the time without a fault after which the earlier ones no longer count.
	faultResetTimeout = time.Hour
	// lostVoterTimeout is the silence from which a voter no longer delays a handoff to another one.
	lostVoterTimeout = time.Minute
)

// preference decides when leadership moves to a voter with a higher priority. Every member keeps one, so that
// each leader knows the past faults. The invariants are:
//
//   - A handoff for a priority raises the leader's priority, so a series of them ends.
//   - It waits until each voter with at least the successor's priority, or in its zone, is stable or lost. So it does not
//     happen during the fault that moved the leadership away. Any other fault of a reachable voter delays it only for a limited time.
//   - A loss of the leadership counts as a fault, whatever its cause. A fault that recurs, even one that only a leader has, soon outlasts the wait.
type preference struct {
	voters []voterHistory
	// leaderID is the last known leader.
	leaderID uint64
	// changeTime is when a priority last changed.
	changeTime time.Duration
}

type voterHistory struct {
	id       uint64
	priority int16
	// faultTime is the last time at which the voter could not have led.
	faultTime  time.Duration
	faultCount int
	// faultStartTime is the first faultTime since the voter was last settled, and deposedTime is when it last lost the leadership.
	faultStartTime, deposedTime time.Duration
}

func canLead(peer *health.MemberStatus) bool {
	report := &peer.Report
	return peer.IsReachable && peer.HealthStatus.IsHealthy() && report.IsPromoted && report.IsServing && report.HasCompleteHistory && !report.RequestsDrain
}

func (p *preference) update(s *Signals, holdDown time.Duration) {
	var deposedID uint64
	if leaderID := s.Self.Report.LeaderID; leaderID != 0 && leaderID != p.leaderID {
		deposedID, p.leaderID = p.leaderID, leaderID
	}
	p.voters = slices.DeleteFunc(p.voters, func(history voterHistory) bool { return !s.Configuration.IsVoter(history.id) })
	p.updateVoter(s, &s.Self, deposedID, holdDown)
	for i := range s.Peers {
		p.updateVoter(s, &s.Peers[i], deposedID, holdDown)
	}
}

func (p *preference) updateVoter(s *Signals, member *health.MemberStatus, deposedID uint64, holdDown time.Duration) {
	if !s.Configuration.IsVoter(member.ID) {
		return
	}
	history, priority := p.findVoter(member.ID), s.getPlacement(member.ID).LeaderPriority
	if history == nil {
		p.voters = append(p.voters, voterHistory{id: member.ID, priority: priority, faultTime: s.Now, faultStartTime: s.Now})
		return
	}
	if priority != history.priority { // The operator expects an effect soon.
		history.priority, history.faultCount, p.changeTime = priority, 0, s.Now
	}
	healthyTime := s.Now - history.faultTime
	if healthyTime >= faultResetTimeout {
		history.faultCount = 0
	}
	if canLead(member) && member.ID != deposedID {
		return
	}
	if p.isSettled(s, history, holdDown) {
		history.faultStartTime = s.Now
	}
	if member.ID == deposedID {
		history.deposedTime = s.Now
	}
	if healthyTime >= holdDown {
		history.faultCount = min(history.faultCount+1, maxFaultCount)
	}
	history.faultTime = s.Now
}

func (p *preference) findVoter(id uint64) *voterHistory {
	for i := range p.voters {
		if p.voters[i].id == id {
			return &p.voters[i]
		}
	}
	return nil
}

func (p *preference) isStable(s *Signals, id uint64, holdDown time.Duration) bool {
	history := p.findVoter(id)
	if history == nil {
		return false
	}
	for range history.faultCount {
		holdDown *= stabilityFactor
	}
	return s.Now-history.faultTime >= holdDown
}

// isSettled is isStable with a bound, because the repeated faults of one voter must not keep another from leading for an hour.
func (p *preference) isSettled(s *Signals, history *voterHistory, holdDown time.Duration) bool {
	return s.Now-history.faultTime >= stabilityFactor*holdDown || p.isStable(s, history.id, holdDown)
}

// delaysHandoff reports whether a fault of the voter peer delays a handoff to another one.
func (p *preference) delaysHandoff(s *Signals, peer *health.MemberStatus, holdDown time.Duration) bool {
	history := p.findVoter(peer.ID)
	if history == nil {
		return true
	}
	// One fault causes at most one leader change. A fault that has caused none had time to reach the other voters of its zone.
	hasMovedLeadership := history.deposedTime >= max(history.faultStartTime, p.changeTime)
	isLasting := peer.IsReachable && !hasMovedLeadership && s.Now-history.faultStartTime >= stabilityFactor*holdDown
	return !isLasting && !p.isSettled(s, history, holdDown)
}

// isPreferred reports whether the leader should hand off to the voter with id for its priority.
func (p *preference) isPreferred(s *Signals, id uint64, holdDown time.Duration) bool {
	priority := s.getPlacement(id).LeaderPriority
	if priority <= s.getPlacement(s.Self.ID).LeaderPriority {
		return false
	}
	for i := range s.Peers {
		peer := &s.Peers[i]
		placement := s.getPlacement(peer.ID)
		if peer.IsLearner || placement.IsCordoned || peer.Inactivity >= lostVoterTimeout || placement.LeaderPriority < priority && !s.isSameZone(peer.ID, id) {
			continue
		}
		if p.delaysHandoff(s, peer, holdDown) {
			return false
		}
	}
	return p.isStable(s, id, holdDown)
}
