package member

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage"
)

// Status is one member's view of itself and of the cluster.
type Status struct {
	Name      string `json:"name"`
	ID        uint64 `json:"id"`
	ClusterID uint64 `json:"cluster_id"`
	Release   string `json:"release"`
	// Only `steadykv status` sets the hexadecimal IDs.
	IDHex        string `json:"id_hex,omitempty"`
	ClusterIDHex string `json:"cluster_id_hex,omitempty"`
	LeaderHex    string `json:"leader_hex,omitempty"`
	// Phase is "loading", "out of memory", "forming" or "running". The fields below are set only in the last.
	Phase      string `json:"phase"`
	Mode       string `json:"mode"`
	ModeReason string `json:"mode_reason,omitempty"`
	// ClusterVersion is the one that this member has applied.
	ClusterVersion version.Cluster `json:"cluster_version"`
	// DiskCopies is the committed raft.CopyLimit. It is empty in release 0.4.0.
	DiskCopies string `json:"disk_copies,omitempty"`

	Term               uint64 `json:"term"`
	Leader             uint64 `json:"leader"`
	LeaderChanges      uint64 `json:"leader_changes"`
	LeaderChangeReason string `json:"leader_change_reason"`
	// LastHandoff says why this member last gave up leadership.
	LastHandoff *Handoff `json:"last_handoff,omitempty"`

	// Source is the member that feeds this learner, or 0.
	Source uint64 `json:"source,omitempty"`
	// IsLearner is true for a permanent learner and for a voter that awaits promotion.
	IsLearner     bool          `json:"is_learner"`
	DiskStatus    string        `json:"disk_status"`
	CommitIndex   uint64        `json:"commit_index"`
	AppliedIndex  uint64        `json:"applied_index"`
	DurableIndex  uint64        `json:"durable_index"`
	Revision      int64         `json:"revision"`
	Lag           time.Duration `json:"lag"`
	UnsyncedBytes int           `json:"unsynced_bytes"`
	DiskBytes     int64         `json:"disk_bytes"`
	InUseBytes    int64         `json:"in_use_bytes"`
	QuotaBytes    int64         `json:"quota_bytes"`
	// FreeFileBytes is the part of DiskBytes that awaits reuse by the log.
	FreeFileBytes int64 `json:"free_file_bytes,omitempty"`
	// CatchUp describes a state transfer to this member, if there is one.
	CatchUp string `json:"catch_up,omitempty"`
	// Alarms has the type of each active alarm of the cluster.
	Alarms []string `json:"alarms,omitempty"`
	// Recovery says what would restore a quorum: "start_members", "accept_unverified",
	// "accept_old", "restore" or "stop_member". Errors then names the command.
	Recovery string `json:"recovery,omitempty"`
	// LogEnd is the last entry that can hold an acknowledged write, and may be only in memory. It is zero on a member that cannot be elected.
	LogEnd raft.LogEnd `json:"log_end,omitzero"`
	// DiskLogEnd is the last such entry on the disk, also of a learner. It is nil during an import or a repair, and up to release 0.5.0.
	DiskLogEnd *raft.LogEnd `json:"disk_log_end,omitempty"`
	// Errors lists what needs an operator's attention.
	Errors []string `json:"errors,omitempty"`
	// Members is in the order of the configuration and includes this member.
	Members []MemberStatus `json:"members"`
	// LaterMembers has the members of the host record that the data directory lacks, while there is no leader. Only their IDs, names and client URLs are set.
	LaterMembers []MemberStatus `json:"later_members,omitempty"`
	// SoleVoter is set only in the phase "forming", on a loaded member that is the only voter in its own log.
	SoleVoter *SoleVoterLog `json:"sole_voter,omitempty"`
}

// SoleVoterLog describes the log of a sole voter that does not serve yet.
type SoleVoterLog struct {
	ClusterID  uint64   `json:"cluster_id"`
	RemovedIDs []uint64 `json:"removed_ids,omitempty"`
}

// Handoff describes a transfer of leadership.
type Handoff struct {
	Term   uint64        `json:"term"`
	Age    time.Duration `json:"age"`
	Reason string        `json:"reason"`
}

// MemberStatus is what one member knows about another, mostly from its probes.
type MemberStatus struct {
	ID    uint64 `json:"id"`
	IDHex string `json:"id_hex,omitempty"`
	Name  string `json:"name"`
	raft.Placement
	// ClientURLs is set only while the reporting member has no leader or needs the operator.
	ClientURLs []string `json:"client_urls,omitempty"`
	// Release is empty if the reporting member does not hear from this one. The leader hears from all.
	Release string `json:"release,omitempty"`
	// RiseBlocker says why this member holds the cluster version down. Only the leader's is exact.
	RiseBlocker raft.RiseBlocker `json:"rise_blocker,omitempty"`
	// Role is "leader", "follower", "learner" or "catching_up".
	Role   string              `json:"role"`
	Mode   string              `json:"mode"`
	Health health.MemberStatus `json:"health"`
	// IsUnlinked marks a learner of another group than the reporting learner, which knows nothing of its health.
	IsUnlinked bool `json:"is_unlinked,omitempty"`
	// Link is the link from the reporting member. It is nil for that member itself, and with IsUnlinked.
	Link *transport.LinkStats `json:"link,omitempty"`
}

// Status returns the current state. It does not wait for the disk or for peers.
func (m *Member) Status() Status {
	status := m.describeState()
	if m.config.DescribeExpiredCertificates != nil {
		// They come first, because they can be the cause of the other errors.
		status.Errors = append(m.config.DescribeExpiredCertificates(), status.Errors...)
	}
	return status
}

func (m *Member) describeState() Status {
	status := Status{Name: m.config.Name, Release: version.Release, Phase: "loading", Mode: routing.ModeUnavailable.String(), IsLearner: true, QuotaBytes: max(m.config.QuotaBytes, 0)}
	n := m.node.Load()
	if n == nil {
		status.Errors = m.disk.describeErrors()
		if shortage := m.config.MemoryShortage; shortage != nil {
			status.Phase, status.Errors = "out of memory", []string{shortage.Error()}
		}
		if reason := m.guard.formationWait.Load(); reason != nil {
			status.Errors = append(status.Errors, *reason)
		}
		if m.identity.Load() != nil {
			status.Phase = "forming"
		}
		if loaded := m.loadedNode.Load(); loaded != nil {
			if directory := loaded.describeDirectory(loaded.replica.GetRaftStatus()); directory.IsSingleVoter() {
				status.SoleVoter = &SoleVoterLog{ClusterID: directory.Identity.ClusterID, RemovedIDs: directory.Latest.RemovedIDs}
			}
		}
		return status
	}
	current := n.replica.GetStatus()
	current.Members = addHungDisks(current.Members)
	core := current.Raft
	status.ID, status.ClusterID, status.Phase = n.identity.ID, n.identity.ClusterID, "running"
	status.Mode, status.ModeReason, status.Lag = current.Mode.String(), current.ModeReason, current.Lag
	status.Term, status.Leader, status.Source = core.Term, core.Leader, core.FeedSource
	status.LeaderChanges, status.LeaderChangeReason = current.LeaderChanges, core.LeaderChangeReason.String()
	status.IsLearner, status.DiskStatus = n.isLearner(core), core.DiskStatus.String()
	status.AppliedIndex, status.Revision = n.machine.Applied().Index, n.machine.Store().Revision()
	status.CommitIndex, status.DurableIndex = max(core.CommitIndex, status.AppliedIndex), core.DurableIndex
	status.UnsyncedBytes, status.ClusterVersion = core.UnsyncedBytes, n.machine.ClusterVersion()
	status.DiskCopies = core.CommittedConfiguration.GetCopyLimit().String()
	disk := n.storage.Stats()
	status.DiskBytes, status.InUseBytes = disk.TotalBytes, disk.InUseBytes
	status.FreeFileBytes = disk.FreeBytes
	quota := n.quota.takeSample()
	status.QuotaBytes, status.Errors = quota.getReportedBytes(), quota.describeExcess()
	status.Errors = append(status.Errors, n.quota.survey.describeLargestPrefixes()...)
	status.CatchUp = n.describeCatchUp()
	if core.Configuration.IsVoter(n.identity.ID) && !core.IsImporting {
		status.LogEnd = core.WriteEnd
	}
	if !core.IsImporting && (!n.isRepair || core.DiskStatus != raft.DiskStale) {
		status.DiskLogEnd = new(current.DurableWriteEnd)
	}
	status.LaterMembers = n.listLaterMembers(core)
	if handoff := current.LastHandoff; handoff != nil {
		status.LastHandoff = &Handoff{handoff.Term, n.getTime() - handoff.Time, handoff.Reason}
	}
	status.Recovery, status.Errors = core.Recovery.String(), slices.Concat(status.Errors, n.location.describeLocation(), describeRecovery(core))
	if m.config.HasForceFlag && (core.Recovery == raft.RecoveryStartMembers || core.Recovery == raft.RecoveryRestore) {
		status.Errors = append(status.Errors, fmt.Sprintf("--force-new-cluster has no further effect on this member until you delete %q",
			filepath.Join(m.config.DataDirectory, storage.ForceMarkerName)))
	}
	for _, alarm := range n.machine.Alarms() {
		status.Alarms = append(status.Alarms, alarm.Type.String())
	}
	status.Errors = append(status.Errors, n.describeUnavailableValues()...)
	status.Errors = slices.Concat(status.Errors, n.disk.describeErrors(), n.describeQuarantines(core), n.describeMigration(core))
	if reason := m.guard.rollbackWait.Load(); reason != nil && core.Leader == 0 && core.DiskStatus == raft.DiskStale {
		status.Errors = append(status.Errors, *reason)
	}
	if err := m.disk.markerError.Load(); err != nil {
		status.Errors = append(status.Errors, fmt.Sprintf("cannot open the restart marker in --marker-dir %q, so this disk is unverified after every restart: %v", m.config.MarkerDirectory, *err))
	}
	if err := checkCommits(current.Members); err != nil {
		status.Errors = append(status.Errors, err.Error())
	}
	if healthStatus := current.Members[0].HealthStatus; !healthStatus.IsHealthy() {
		status.Errors = append(status.Errors, fmt.Sprintf("degraded: %v", healthStatus))
	}
	for _, member := range core.Configuration.Members {
		status.Members = append(status.Members, n.describeMember(member, &current))
		if n.transport.HasDuplicate(member.ID) {
			status.Errors = append(status.Errors, fmt.Sprintf("two machines run member %q, or it restarts continuously; "+
				"stop the replaced one of the addresses in this member's log", member.Name))
		}
	}
	return status
}

// isLearner is true for a permanent learner and for a voter that awaits promotion.
func (n *node) isLearner(status raft.Status) bool {
	return !status.IsPromoted || !status.Configuration.IsVoter(n.identity.ID)
}

func (n *node) listLaterMembers(status raft.Status) (members []MemberStatus) {
	recorded := n.guard.recordedMembership.Load()
	if recorded == nil || status.Leader != 0 || status.DiskStatus == raft.DiskVerified {
		return nil
	}
	for _, member := range recorded.Members {
		if !n.describeDirectory(status).KnowsMember(member.ID) {
			members = append(members, MemberStatus{ID: member.ID, Name: member.Name, ClientURLs: member.ClientURLs})
		}
	}
	return members
}

func (n *node) describeMember(member raft.Member, current *replica.Status) MemberStatus {
	status := MemberStatus{ID: member.ID, Name: member.Name, Placement: member.Placement, Role: "follower"}
	if current.Raft.Leader == 0 || current.Raft.Recovery.NeedsOperator() {
		status.ClientURLs = member.ClientURLs
	}
	for _, known := range current.Members {
		if known.ID == member.ID {
			status.Health, status.Mode = known, routing.Mode(known.Report.Mode).String()
		}
	}
	for _, known := range current.Versions {
		if known.ID == member.ID {
			status.Release, status.RiseBlocker = known.Release, known.Blocker
		}
	}
	if current.Raft.Role != raft.RoleLeader && current.Raft.Leader != 0 && current.Raft.Configuration.GetVersion() < version.MaxCluster {
		status.RiseBlocker = n.estimateRiseBlocker(status)
	}
	switch {
	case member.ID == current.Raft.Leader:
		status.Role = "leader"
	case member.IsPermanentLearner():
		status.Role = "learner"
	case status.Health.IsReachable && (!status.Health.Report.IsPromoted || !status.Health.Report.HasCompleteHistory):
		status.Role = "catching_up"
	}
	status.IsUnlinked = status.Health.ID == 0 && current.Raft.FeedConfiguration != nil
	if member.ID != n.identity.ID && !status.IsUnlinked {
		link := n.transport.GetLinkStats(member.ID)
		status.Link = &link
	}
	return status
}
