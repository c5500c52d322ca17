package member

import (
	"slices"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/peer/transport"
)

// deferLearners keeps a single voter from any session with a learner until that has described its log. If the directory is
// an old copy, the learner may be a voter by now, and would follow this member in a term that both histories use.
func (n *node) deferLearners() {
	if !n.canElectItself(n.startStatus) {
		return
	}
	var ids []uint64
	for _, member := range n.startStatus.Configuration.Members {
		if member.IsLearner {
			ids = append(ids, member.ID)
		}
	}
	n.transport.SetDeferred(ids)
}

func (n *node) hasDeferredLearner() bool {
	return slices.ContainsFunc(n.replica.GetRaftStatus().Configuration.Members, func(member raft.Member) bool { return n.transport.IsDeferred(member.ID) })
}

// checkDeferredLearner admits the sender of response if it is deferred, or fails if it shows that the directory is an old copy.
func (n *node) checkDeferredLearner(response formation.Identity) error {
	if !response.IsFormed || response.ClusterID != n.identity.ClusterID || !n.transport.IsDeferred(response.ID) {
		return nil
	}
	directory, lastIndex := n.describeDirectory(n.startStatus), n.startStatus.LastIndex
	// Once there is a link, its peer can relay the commits of this process to a deferred learner.
	if directory.LacksPromotion(response, lastIndex) || !n.transport.HasCreatedLink() && directory.IsOutdatedBy(response, lastIndex) {
		return n.rejectOutdatedDirectory(response.ID)
	}
	n.transport.AdmitDeferred(response.ID)
	return nil
}

// checkDeferredDial is checkDeferredLearner for a dialer, which this member may be unable to reach.
func (n *node) checkDeferredDial(dial transport.MismatchedDial) error {
	if dialer, err := formation.DecodeDescription(dial.Description); err == nil {
		return n.checkDeferredLearner(dialer)
	}
	// A broken connection loses the description. The next dial has it.
	return nil
}
