package replica

import (
	"cmp"
	"time"
)

// A fed learner sees no uncommitted entry, from which batching could infer the load or the commit latency.
// It spaces its requests instead while its own writes overlap. A lone client is never delayed.

// learnerDelayDivisor gives that delay as a fraction of Config.MaxBatchDelay. The source adds its own.
const learnerDelayDivisor = 2

// Beyond membersPerDelay members, the delay grows with their number. Each batch is an entry, which every member
// decodes, writes and applies, so that the rate of the entries must not grow with the number of learners.
const membersPerDelay = 8

// isBatchDue reports whether this Step takes the waiting requests, and then ends the delay.
func (r *Replica) isBatchDue() bool {
	r.batching.deadline = cmp.Or(r.inbox.takeMovedDeadline(), r.batching.deadline)
	if !r.isFed() {
		return r.batching.isDue(&r.stepState)
	}
	if r.now >= r.batching.deadline || r.proposals.countSent() == 0 {
		r.batching.deadline = 0
	}
	return r.batching.deadline == 0
}

// startLearnerDelay precedes finishBatch in a Step that sent requests.
func (r *Replica) startLearnerDelay() {
	if r.isFed() && r.config.MaxBatchDelay > 0 && r.proposals.countSent() > 1 {
		r.outbox.flush()
		memberCount := time.Duration(max(len(r.peers.Members), membersPerDelay))
		r.batching.deadline = r.now + r.config.MaxBatchDelay/learnerDelayDivisor*memberCount/membersPerDelay
	}
}
