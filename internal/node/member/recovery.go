package member

import (
	"context"
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
)

const (
	stopPollInterval = time.Millisecond
	// acceptCommand runs AcceptUnverifiedDisks.
	acceptCommand = "steadykv member accept-unverified-disks"
)

// stopConsensus lets a member that has not failed leave a token with a peer, if it needs one.
func (n *node) stopConsensus() {
	if n.member.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(n.disk.ctx, stopTimeout)
	defer cancel()
	n.replica.BeginStop()
	for !n.replica.GetRaftStatus().IsStopped {
		if wait.Sleep(ctx, stopPollInterval) != nil {
			return
		}
	}
}

// AcceptUnverifiedDisks lets a majority that cannot verify its disks elect a leader whose log reaches minLog.
func (m *Member) AcceptUnverifiedDisks(minLog raft.LogEnd) error {
	if n := m.node.Load(); n != nil {
		return n.replica.AcceptDisksForLog(minLog)
	}
	return apierror.ErrRedirect
}

// GetLoggedAuth returns the auth state that authorizes AcceptUnverifiedDisks, or nil before the data is loaded.
func (m *Member) GetLoggedAuth() *auth.State {
	if n := m.node.Load(); n != nil {
		return n.replica.GetLoggedAuth()
	}
	return nil
}

// describeRecovery returns the elements of Status.Errors that explain the lack of a quorum.
func describeRecovery(status raft.Status) (descriptions []string) {
	const restoreAdvice = "if they are lost for good, restart only the member whose log ends at the highest term, and then index, with --force-new-cluster, " +
		"or restore a backup: `steadykv snapshot export` on every member that has data shows the highest term and index"
	if status.Leader == 0 && status.DiskStatus == raft.DiskStale {
		descriptions = append(descriptions, "this member's disk is stale (empty, corrupt or an older copy) and cannot help to elect a leader")
	}
	if status.Configuration.IsRemoved(status.BlockingMember) {
		descriptions = append(descriptions, fmt.Sprintf("the removed member %x ran with the longest log at the last accept-unverified-disks, and cannot lead; "+
			"stop it and repeat the command, which loses the writes that only it has", status.BlockingMember))
	} else if status.BlockingMember != 0 {
		descriptions = append(descriptions, fmt.Sprintf("member %x has the longest log, but cannot lead at present; "+
			"repair its disk or let its import finish, because a recovery without it loses the writes that only it has", status.BlockingMember))
	}
	for _, voter := range status.AbsentVoters {
		descriptions = append(descriptions, fmt.Sprintf("the quorum lacks voter %q, which has not confirmed its log; start it, or repair its disk and its peer links", voter.Name))
	}
	switch status.Recovery {
	case raft.RecoveryStartMembers:
		return append(descriptions, "no quorum: too few members answer with a working disk; start or repair the others, or, "+restoreAdvice)
	case raft.RecoveryAcceptUnverified:
		return append(descriptions, "no quorum: too few members can verify their disks after a reboot; start more members, "+
			"or run `"+acceptCommand+"`, which can lose writes only if a disk was restored from a copy")
	case raft.RecoveryAcceptOld:
		return append(descriptions, "no quorum: too many disks are older copies, are empty or have been replaced; start any other members, "+
			"or run `"+acceptCommand+"`, which loses the writes that no running voter has")
	case raft.RecoveryRestore:
		return append(descriptions, "no quorum: too few running members have data; start the members that have, or, "+restoreAdvice)
	case raft.RecoveryStopMember:
		return append(descriptions, "no quorum: this member has the longest log, but its entries do not reach the others; repair its peer connections, "+
			"or stop it, run `steadykv snapshot export` on it and restore every member from that file; "+
			"otherwise stop it and run `steadykv status` again, which loses the writes that only this member has")
	default:
		return descriptions
	}
}
