package sim

import "steadykv.example/steadykv/internal/consensus/raft"

// selectLearners adds permanent learners to the initial members, and gives the hosts zones. A learner
// in a zone without a voter is fed by another learner, and learners of different zones have no link.
func (s *simulation) selectLearners() {
	p := &s.parameters
	p.learnerCount = min(2+s.random.IntN(3), maxHosts-p.initialMemberCount)
	learnerZones := choose(s, []string{""}, []string{"far"}, []string{"near", "far", "far"})
	for index := range p.zones {
		if index < p.initialMemberCount {
			p.zones[index] = "near"
		} else {
			p.zones[index] = choose(s, learnerZones...)
		}
	}
}

// observeSource counts the subscriptions by their kind of source.
func (p *process) observeSource(previous raft.Status) {
	sourceID := p.status.FeedSource
	switch {
	case sourceID == 0 || sourceID == previous.FeedSource:
	case sourceID == p.status.Leader:
		p.count("learner fed by the leader")
	case p.status.FeedConfiguration.IsVoter(sourceID):
		p.count("learner fed by a follower")
	default:
		p.count("learner fed by a learner")
	}
	if sourceID != 0 && previous.FeedSource != 0 && sourceID != previous.FeedSource {
		p.triggerFault("source switch", p.host, p.getHost(sourceID))
	}
}
