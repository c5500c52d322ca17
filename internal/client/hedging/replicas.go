package hedging

// A replica is a permanent learner. While a cluster has fewer of them than voters, all members share the clients.
// From then on clients spare the voters. So neither a first replica nor a voter's successor gets all clients.

// rankRolesAndZones sets isSpared and isInOtherZone, and returns the number of replicas.
func (p *Policy) rankRolesAndZones() (replicaCount int) {
	voterCount := 0
	for _, e := range p.endpoints {
		if e.isAdvertised && e.isReplica {
			replicaCount++
		} else if e.isAdvertised {
			voterCount++
		}
	}
	for _, e := range p.endpoints {
		e.isSpared = !e.isReplica && replicaCount >= max(voterCount, 1)
		e.isInOtherZone = p.zone != "" && e.zone != p.zone
	}
	return replicaCount
}

// countFaultsBeside returns the suspect members and the unanswered dials that have the zone and the role of e, and so may share its fate.
// It returns 0 while a member is not suspect. Otherwise a client would try each replica of a failed zone before any other.
func (p *Policy) countFaultsBeside(e *Endpoint) (count int) {
	if len(p.members) == 0 && p.clusterID == 0 || p.members.hasUnsuspectedMember() {
		return 0
	}
	for _, other := range p.endpoints {
		if other.isInUse() && other.zone == e.zone && other.isReplica == e.isReplica && other.isFallback == e.isFallback {
			count++
		}
	}
	return count
}

// getMaxDials bounds the dials in progress. Those of frozen members last long, and a third of the replicas must not take all.
func (p *Policy) getMaxDials() int { return max(minMaxDials, len(p.endpoints)/2) }
