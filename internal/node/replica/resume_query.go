package replica

import (
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// resumeQueryTimeout bounds how long a resumeQuery delays writes.
const resumeQueryTimeout = 2 * time.Second

// resumeQuery asks for a read index after an outage. The leader's first messages may
// have waited in the link since the outage began, so their commit index can be that old.
type resumeQuery struct {
	// id is 0 unless an answer is awaited.
	id               uint64
	sentAt, deadline time.Duration
}

// updateResumeIndex sets proposals.resumeIndex and proposals.hasLeader.
func (r *Replica) updateResumeIndex() {
	p, q := &r.proposals, &r.proposals.resumeQuery
	if r.now >= q.deadline || r.isLeader() {
		*q = resumeQuery{}
	}
	hadLeader := p.hasLeader
	if !hadLeader || q.id != 0 {
		p.resumeIndex = r.status.LeaderCommitIndex
	}
	if p.hasLeader = r.status.Leader != 0; !p.hasLeader {
		return
	}
	// A new process has new links, without old messages.
	if !hadLeader && p.leaderSeenAt != 0 && !r.isAfterHandoff() && !r.isLeader() {
		r.queries.nextID++
		q.id, q.deadline = r.queries.nextID, r.now+resumeQueryTimeout
		r.sendResumeQuery()
	} else if q.id != 0 && r.needsResend(q.sentAt) {
		r.sendResumeQuery()
	}
	p.leaderSeenAt, p.leaderSeenTerm = r.now, r.status.Term
}

// isAfterHandoff reports whether only a handoff has separated the present leader from the last one. Writes must not wait then.
func (r *Replica) isAfterHandoff() bool {
	p, reason := &r.proposals, r.status.LeaderChangeReason
	return r.now-p.leaderSeenAt < minOutageDuration && r.status.Term != p.leaderSeenTerm &&
		(reason == raft.ReasonHandoff || reason == raft.ReasonBufferFull || reason == raft.ReasonLeaderRemoved || reason == raft.ReasonNoCommitProgress)
}

func (r *Replica) sendResumeQuery() {
	q := &r.proposals.resumeQuery
	q.sentAt = r.now
	r.outbox.add(r, r.status.Leader, r.newQueryFrame(queryRequest{id: q.id, kind: queryRead}))
}

// recordResumeAnswer ignores the answers to other queries.
func (p *proposals) recordResumeAnswer(response queryResponse) {
	if q := &p.resumeQuery; q.id != 0 && q.id == response.id {
		q.id, p.resumeIndex = 0, max(p.resumeIndex, response.index)
	}
}

// awaitsResumeQuery reports whether the query has no answer, or one that this member has not committed.
func (r *Replica) awaitsResumeQuery() bool {
	p := &r.proposals
	return r.now < p.resumeQuery.deadline && (p.resumeQuery.id != 0 || r.status.CommitIndex < p.resumeIndex)
}
