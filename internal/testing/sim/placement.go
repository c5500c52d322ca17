package sim

import (
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
)

// injectPlacementChange asks h to change a member's leader priority or cordon. healFaults
// leaves both, so that the liveness checks also run with them.
func (h *host) injectPlacementChange() bool {
	p, s := h.process, h.simulation
	change := raft.Change{Type: choose(s, raft.ChangeLeaderPriority, raft.ChangeCordon), Member: choose(s, h.oracle.configuration.Members...)}
	change.Member.LeaderPriority, change.Member.IsCordoned = choose[int16](s, -1, 0, 1), !change.Member.IsCordoned
	if p == nil || change.Validate(h.oracle.configuration) != nil {
		return false
	}
	p.replica.ChangeMembership(change, newCallback(p, func(_ replica.Response, err error) {
		if err == nil {
			h.count("placement changed")
		}
	}))
	p.finishStep()
	return true
}
