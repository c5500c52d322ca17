package upstream

import (
	"math/rand/v2"
	"time"
)

// etcd and a proxy keep their streams and answer pings while they reach no quorum. So a link to one is probed while it has routes.

// minQuorumCheckInterval is half of the longest time between two such probes.
const minQuorumCheckInterval = 4 * time.Second

// startQuorumCheck requires the mutex.
func (l *link) startQuorumCheck() {
	if !l.isCheckingQuorum && l.member.GetIdentity().LacksRequestIDs {
		l.isCheckingQuorum, l.hasCommitted = true, false
		time.AfterFunc(minQuorumCheckInterval+rand.N(minQuorumCheckInterval), l.checkQuorum)
	}
}

func (l *link) checkQuorum() {
	needsProbe := false
	l.cluster.update(func(now time.Time) {
		l.isCheckingQuorum = false
		if len(l.routes) > 0 {
			needsProbe = !l.hasCommitted && l.member.RequestProbe(now)
			l.startQuorumCheck()
		}
	})
	if needsProbe {
		l.cluster.maintain()
	}
}
