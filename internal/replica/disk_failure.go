package replica

import "time"

// diskFailureTimeout bounds the wait for a commit without this member. There may
// be none: the member can be needed for a quorum, or be in a term that it cannot sync.
const diskFailureTimeout = 3 * time.Second

// DiskFailureAction is what a member does after a failed write or sync.
type DiskFailureAction uint8

const (
	// ActionWait keeps the member running. It must acknowledge nothing.
	ActionWait DiskFailureAction = iota
	// ActionRepair discards the member's data and catches up from its peers.
	ActionRepair
	// ActionExit ends the process and keeps the data for the next start.
	ActionExit
)

// ChooseDiskFailureAction gives up the member's data only once the others have
// committed without it, because a fault of shared storage can fail every member
// at the same time. elapsed is the time since the failure.
func (r *Replica) ChooseDiskFailureAction(elapsed time.Duration) DiskFailureAction {
	switch status := r.GetRaftStatus(); {
	case status.LeaderCommitIndex > status.DurableIndex:
		return ActionRepair
	case status.Configuration.CountVoters() == 1 || elapsed >= diskFailureTimeout:
		return ActionExit
	}
	return ActionWait
}
