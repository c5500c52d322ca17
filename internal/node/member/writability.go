package member

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/health"
)

// A disk counts as blocked from a pending sync of blockedSyncAge, or of repeatedSyncAge just after such a sync.
const (
	blockedSyncAge  = 5 * time.Second
	repeatedSyncAge = time.Second
)

func isSyncBlocked(disk health.Disk) bool {
	return disk.PendingAge >= blockedSyncAge || disk.PendingAge >= repeatedSyncAge && disk.PeakSync >= blockedSyncAge
}

// CheckDisk returns an error while this member's disk is full, fails or hangs. A slow disk is masked, and passes.
func (m *Member) CheckDisk() error {
	retried := m.disk.retriedError.Load()
	if m.disk.ctx.Err() != nil || retried != nil && (vfs.IsNoSpace(*retried) || vfs.IsDeviceFailure(*retried)) {
		return errors.New("this member's disk is full or fails; run steadykv status")
	}
	if n := m.node.Load(); n != nil {
		if activity := n.storage.GetActivity(); isSyncBlocked(health.Disk{PendingAge: activity.InFlightAge, PeakSync: activity.LastBatchDuration}) {
			return fmt.Errorf("this member's disk hangs: a sync has been pending for %v", activity.InFlightAge.Round(time.Second))
		}
	}
	return nil
}

// addHungDisks corrects the health statuses of members for an operator. Those on which the cluster acts ignore a shared fault.
func addHungDisks(members []health.MemberStatus) []health.MemberStatus {
	members = slices.Clone(members)
	for i, member := range members {
		if member.IsReachable && isSyncBlocked(member.Disk) {
			members[i].HealthStatus = member.HealthStatus.AddHungDisk(member.Disk.PendingAge, min(member.Disk.PendingAge, blockedSyncAge))
		}
	}
	return members
}

// CheckCommits returns an error while blocked disks leave no majority that can store a write.
func (m *Member) CheckCommits() error {
	if n := m.node.Load(); n != nil {
		return checkCommits(n.replica.GetStatus().Members)
	}
	return nil
}

// checkCommits uses no health status, because health statuses are relative and ignore a shared fault.
func checkCommits(members []health.MemberStatus) error {
	var voterCount, writableCount int
	var blockedIDs []uint64
	for _, member := range members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if member.IsReachable && (member.Report.IsDiskFull || isSyncBlocked(member.Disk)) {
			blockedIDs = append(blockedIDs, member.ID)
		} else if member.IsReachable || isReachableByPeer(members, member.ID) {
			writableCount++
		}
	}
	if len(blockedIDs) == 0 || writableCount > voterCount/2 || members[0].HealthStatus.Has(health.CodeIsolated) {
		return nil
	}
	return fmt.Errorf("no write can commit: %d of %d voters can store it; the disks of members %x are full or hung", writableCount, voterCount, blockedIDs)
}

func isReachableByPeer(members []health.MemberStatus, id uint64) bool {
	return slices.ContainsFunc(members, func(peer health.MemberStatus) bool {
		return peer.IsReachable && slices.ContainsFunc(peer.Links, func(link health.LinkStatus) bool { return link.PeerID == id && !link.IsUnresponsive })
	})
}

// CountShedWrites counts writes that were rejected before Propose as failed proposals.
func (m *Member) CountShedWrites(writeCount int) {
	if n := m.node.Load(); n != nil {
		n.failedProposalCount.Add(uint64(writeCount))
	}
}
