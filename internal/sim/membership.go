package sim

import (
	"slices"

	"steadykv/internal/raft"
	"steadykv/internal/replica"
)

// maxVoters bounds the growth of a cluster.
const maxVoters = 5

// injectMembershipChange asks h to add, promote, update or remove a member. Changes may overlap.
func (h *host) injectMembershipChange() bool {
	p := h.process
	if p == nil {
		return false
	}
	s, configuration := h.simulation, h.oracle.configuration
	change := raft.Change{Type: choose(s, raft.ChangeAdd, raft.ChangeAdd, raft.ChangePromote, raft.ChangeUpdate, raft.ChangeRemove)}
	change.Member = choose(s, configuration.Members...)
	if learner := slices.IndexFunc(configuration.Members, func(m raft.Member) bool { return m.IsLearner }); learner >= 0 && s.drawBool(0.5) {
		change = raft.Change{Type: raft.ChangePromote, Member: configuration.Members[learner]}
	}
	// An operator repairs a member, or removes it, before changing the other voters.
	isOtherDamaged := func(m raft.Member) bool {
		return s.getHost(m.ID).damage.isPresent() && (change.Type != raft.ChangeRemove || m.ID != change.Member.ID)
	}
	if slices.ContainsFunc(configuration.Members, isOtherDamaged) {
		return false
	}
	switch change.Type {
	case raft.ChangeAdd:
		if len(s.hosts) == maxHosts || configuration.CountVoters() > maxVoters {
			return false
		}
		added := s.addHost()
		added.downUntil, added.damage.isLost = s.drawEnd(), true
		added.supervise()
		change.Member = added.describeMember()
		change.Member.IsLearner = s.drawBool(0.5)
	case raft.ChangeUpdate:
		change.Member.PeerURLs = []string{change.Member.PeerURLs[0] + "0"}
	}
	if change.Validate(configuration) != nil {
		return false
	}
	s.logger.Info("requesting a membership change", "member", h.id, "type", change.Type, "target", change.Member.ID, "is_learner", change.Member.IsLearner)
	// The member repeats the request until its timeout, and the leader does the same.
	s.faults.pendingChangeUntil = s.now + 2*s.parameters.requestTimeout
	p.pendingChangeCount++
	p.replica.ChangeMembership(change, newCallback(p, func(_ replica.Answer, err error) {
		if p.pendingChangeCount--; err == nil {
			s.count("membership changed")
		}
	}))
	p.finishStep()
	return true
}
