package sim

import (
	"slices"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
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
	change.Member.IsLearner = change.Type == raft.ChangeAdd && s.drawBool(0.5)
	if !s.canTolerateCorruptionAfter(change) {
		return false
	}
	switch change.Type {
	case raft.ChangeAdd:
		if len(s.hosts) == maxHosts || configuration.CountVoters() > maxVoters {
			return false
		}
		added := s.addJoiner()
		added.downUntil = s.drawEnd()
		change.Member.ID, change.Member.Name, change.Member.PeerURLs = added.id, "", added.describeMember().PeerURLs
	case raft.ChangePromote:
		// injectCopyLimitChange relies on this bound, which the learners of a run could exceed.
		if configuration.CountVoters()+s.countOpenChanges() > maxVoters {
			return false
		}
	case raft.ChangeUpdate:
		change.Member.PeerURLs = []string{change.Member.PeerURLs[0] + "0"}
	}
	if change.Validate(configuration) != nil {
		return false
	}
	s.logger.Info("requesting a membership change", "member", h.id, "type", change.Type, "target", change.Member.ID, "is_learner", change.Member.IsLearner)
	// The member repeats the request until its timeout, and the leader does the same.
	index := len(s.faults.changeDeadlines)
	s.faults.changeDeadlines = append(s.faults.changeDeadlines, s.now+2*s.parameters.requestTimeout)
	p.pendingChangeCount++
	p.replica.ChangeMembership(change, newCallback(p, func(_ replica.Response, err error) {
		p.pendingChangeCount--
		if err == nil {
			s.count("membership changed")
			s.faults.changeDeadlines[index] = s.now
		}
	}))
	p.finishStep()
	if s.drawBool(0.3) {
		choose(s, s.hosts...).injectMembershipChange()
	}
	return true
}

// addJoiner adds a host that joins once a member lists it. Its empty disk counts as lost.
func (s *simulation) addJoiner() *host {
	added := s.addHost()
	added.corruption.isLost = true
	added.supervise()
	return added
}

// countOpenChanges counts the changes that may still be appended: requested ones, and one for each joining member.
func (s *simulation) countOpenChanges() (count int) {
	for _, deadline := range s.faults.changeDeadlines {
		if s.now < deadline {
			count++
		}
	}
	for _, h := range s.hosts {
		if slices.ContainsFunc(s.oracle.listPossibleConfigurations(), func(configuration *raft.Configuration) bool {
			member := configuration.FindMember(h.id)
			return member != nil && member.IsJoining
		}) {
			count++
		}
	}
	return count
}

// canTolerateCorruptionAfter reports whether the members that lost data stay a
// minority. The leader cannot reject a change for corruption that it has not seen.
func (s *simulation) canTolerateCorruptionAfter(change raft.Change) bool {
	isCorrupted := func(id uint64) bool {
		return s.getHost(id).corruption.isPresent() && (change.Type != raft.ChangeRemove || id != change.Member.ID)
	}
	if !slices.ContainsFunc(s.hosts, func(h *host) bool { return isCorrupted(h.id) }) || change.Type == raft.ChangeUpdate || change.Member.IsLearner {
		return true
	}
	configuration := s.oracle.configuration
	corruptedCount, voterCount := countVoters(configuration, isCorrupted), configuration.CountVoters()+1
	if change.Type == raft.ChangeRemove {
		voterCount -= 2
	} else if change.Type == raft.ChangeAdd || isCorrupted(change.Member.ID) {
		corruptedCount++
	}
	return s.countOpenChanges() == 0 && len(s.oracle.listPossibleConfigurations()) == 1 && corruptedCount <= (voterCount-1)/2
}
