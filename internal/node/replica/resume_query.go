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
	// id is 0 unless a response is awaited.
	id               uint64
	sentAt, deadline time.Duration
}

// updateResumeIndex sets proposals.resumeIndex and proposals.hasLeader.
func (p *proposals) updateResumeIndex() {
	q := &p.resumeQuery
	if p.now >= q.deadline || p.isLeader() {
		*q = resumeQuery{}
	}
	hadLeader := p.hasLeader
	if !hadLeader || q.id != 0 {
		p.resumeIndex = p.status.LeaderCommitIndex
	}
	p.hasLeader = p.status.Leader != 0
	if !p.hasLeader {
		return
	}
	// A new process has new links, without old messages.
	if !hadLeader && p.leaderSeenAt != 0 && !p.isAfterHandoff() && !p.isLeader() {
		q.id, q.deadline = p.route.newQueryID(), p.now+resumeQueryTimeout
		p.sendResumeQuery()
	} else if q.id != 0 && p.route.needsResend(q.sentAt) {
		p.sendResumeQuery()
	}
	p.leaderSeenAt, p.leaderSeenTerm = p.now, p.status.Term
}

// isAfterHandoff reports whether only a handoff has separated the present leader from the last one. Writes must not wait then.
func (p *proposals) isAfterHandoff() bool {
	reason := p.status.LeaderChangeReason
	return p.now-p.leaderSeenAt < minOutageDuration && p.status.Term != p.leaderSeenTerm &&
		(reason == raft.ReasonHandoff || reason == raft.ReasonBufferFull || reason == raft.ReasonLeaderRemoved || reason == raft.ReasonNoCommitProgress)
}

func (p *proposals) sendResumeQuery() {
	q := &p.resumeQuery
	q.sentAt = p.now
	p.outbox.add(p.status.Leader, p.outbox.newQueryFrame(queryRequest{id: q.id, kind: queryRead}))
}

// recordResumeResponse ignores the responses to other queries.
func (p *proposals) recordResumeResponse(response queryResponse) {
	if q := &p.resumeQuery; q.id != 0 && q.id == response.id {
		q.id, p.resumeIndex = 0, max(p.resumeIndex, response.index)
	}
}

// awaitsResumeQuery reports whether the query has no response, or one that this member has not committed.
func (p *proposals) awaitsResumeQuery() bool {
	return p.now < p.resumeQuery.deadline && (p.resumeQuery.id != 0 || p.status.CommitIndex < p.resumeIndex)
}
