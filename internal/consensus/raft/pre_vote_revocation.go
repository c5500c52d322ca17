package raft

import "slices"

// grantedPoll identifies a pre-vote request.
type grantedPoll struct{ from, incarnation, term, pollID uint64 }

func (e *elector) recordGrantedPoll(request *Message) {
	others := slices.DeleteFunc(e.grantedPolls, func(poll grantedPoll) bool { return poll.from == request.From || e.findPeer(poll.from) == nil })
	e.grantedPolls = append(others, grantedPoll{request.From, request.Incarnation, request.Term, request.Round})
}

// revokePreVotes precedes a campaign, which the peers see only after its sync. Until then, another poll
// could succeed with this member's earlier grant and split the vote. The rejections spread no unsynced term.
func (e *elector) revokePreVotes() {
	for _, poll := range e.grantedPolls {
		response := e.outbox.stampMessage(e.newPreVoteResponse(&Message{From: poll.from, Incarnation: poll.incarnation, Round: poll.pollID}, false, false))
		response.Term = min(response.Term, poll.term)
		e.outbox.sendStamped(response)
	}
	e.grantedPolls = nil
}
