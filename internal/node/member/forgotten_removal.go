package member

import (
	"context"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
)

// removalCheckInterval is the period at which a member without a leader asks the voters whether it is still a member.
const removalCheckInterval = 5 * time.Second

// detectForgottenRemoval returns ErrRemoved for a removal that is too old for the peers' list of removed members.
func detectForgottenRemoval(ctx context.Context, n *node) error {
	for wait.Sleep(ctx, removalCheckInterval) == nil {
		if n.replica.GetLeader() != 0 {
			continue
		}
		var voters []formation.Peer
		for _, member := range n.member.describeSelf().Position.Configuration.Members {
			if !member.IsLearner && member.ID != n.identity.ID {
				voters = append(voters, formation.Peer{Name: member.Name, PeerURLs: member.PeerURLs})
			}
		}
		responses, _ := n.querier.queryPeers(ctx, voters)
		if slices.ContainsFunc(responses, n.member.describeSelf().IsForgottenBy) {
			return ErrRemoved
		}
	}
	return nil
}
