package raft

import "slices"

// grantedPoll identifies a pre-vote request.
type grantedPoll struct{ from, incarnation, term, pollID uint64 }

func (c *Core) recordGrantedPoll(request *Message) {
	others := slices.DeleteFunc(c.election.grantedPolls, func(poll grantedPoll) bool { return poll.from == request.From || c.findPeer(poll.from) == nil })
	c.election.grantedPolls = append(others, grantedPoll{request.From, request.Incarnation, request.Term, request.Round})
}

// revokePreVotes precedes a campaign, which the peers see only after its sync. Until then, another poll
// could succeed with this member's earlier grant and split the vote. The rejections spread no unsynced term.
func (c *Core) revokePreVotes() {
	for _, poll := range c.election.grantedPolls {
		response := c.stampMessage(c.newPreVoteResponse(&Message{From: poll.from, Incarnation: poll.incarnation, Round: poll.pollID}, false, false))
		response.Term = min(response.Term, poll.term)
		c.messages = append(c.messages, response)
	}
	c.election.grantedPolls = nil
}
