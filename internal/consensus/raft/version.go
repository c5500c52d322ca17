package raft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// maxSenders bounds a senderTable. A sender need not be in the local configuration.
const maxSenders = 2 * maxMembers

// sender is what the latest messages from a member said about its software. Its disk is described by peer.
type sender struct {
	id, incarnation uint64
	// firstContactTime and contactTime are those of the incarnation's first and latest message.
	firstContactTime, contactTime time.Duration
	// release is empty while it is unknown.
	release string
	// maxVersion is that of the incarnation's latest extension.
	maxVersion version.Cluster
}

// lacksVersion reports whether the sender runs another release than this member, and does not allow the cluster version target.
func (s sender) lacksVersion(target version.Cluster) bool {
	return s.maxVersion < target && s.release != "" && s.release != version.Release
}

// senderTable has one element for each member that has sent a message.
type senderTable []sender

// find returns the zero value for a member that has sent nothing.
func (t senderTable) find(id uint64) sender {
	if index := t.findIndex(id); index >= 0 {
		return t[index]
	}
	return sender{}
}

func (t senderTable) findIndex(id uint64) int {
	return slices.IndexFunc(t, func(known sender) bool { return known.id == id })
}

func (t *senderTable) observe(message *Message, clock time.Duration) {
	index := t.findIndex(message.From)
	if index < 0 {
		*t = append((*t)[max(0, len(*t)+1-maxSenders):], sender{id: message.From, firstContactTime: clock})
		index = len(*t) - 1
	}
	known := &(*t)[index]
	if known.incarnation != message.Incarnation {
		*known = sender{id: message.From, incarnation: message.Incarnation, firstContactTime: clock}
	}
	known.contactTime, known.maxVersion = clock, message.Extension.MaxVersion
	if message.Extension.Release != "" {
		known.release = message.Extension.Release
	}
}

// versionTracker knows the software of the other members. The invariants are:
//
//   - No protocol sees a message from a member that is limited to a version below version.MinCluster.
//   - The first message from a cluster above version.MaxCluster stops this member.
//   - The cluster version rises only if findRiseBlocker finds no blocker for any member, or in raiseVersionForJump.
type versionTracker struct {
	*memberState

	senders senderTable
}

// observeSender records who sent message, and reports whether this release can work with it.
func (v *versionTracker) observeSender(message *Message) bool {
	if message.Extension.MaxVersion < version.MinCluster {
		return false
	}
	v.senders.observe(message, v.clock)
	if required := message.Extension.MinVersion; required > version.MaxCluster {
		v.failure = fmt.Errorf("member %x is in cluster version %d, which is %w; install the release of the other members",
			message.From, required, version.ErrUnsupported)
	}
	return v.failure == nil
}

// RiseBlocker says why a member prevents the rise of the cluster version.
type RiseBlocker string

const (
	// BlockerUnresponsive is a member that does not answer the leader.
	BlockerUnresponsive RiseBlocker = "silent"
	// BlockerOldRelease is a member whose release lacks the next version.
	BlockerOldRelease RiseBlocker = "old_release"
	// BlockerHeld is a member whose Config.MaxVersion is below the next version.
	BlockerHeld RiseBlocker = "held"
	// BlockerNotPromoted is a member that has not caught up since its start.
	BlockerNotPromoted RiseBlocker = "not_promoted"
)

// MemberVersion is what this member knows about the software of a member.
type MemberVersion struct {
	ID uint64
	// Release is empty while it is unknown. Only a leader hears from every member.
	Release string
	// Blocker is set only on a leader whose cluster version is below version.MaxCluster.
	Blocker RiseBlocker
}

// ListMemberVersions describes each member of the latest configuration, in its order.
func (c *Core) ListMemberVersions() []MemberVersion {
	configuration := c.members.getLatest()
	versions := make([]MemberVersion, len(configuration.Members))
	for index := range configuration.Members {
		member := &configuration.Members[index]
		versions[index].ID = member.ID
		if process := c.versions.describeProcess(member.ID); c.clock-process.contactTime <= c.config.ElectionTimeout || c.role == RoleLeader {
			versions[index].Release = process.release
		}
		if c.role == RoleLeader && configuration.GetVersion() < version.MaxCluster {
			versions[index].Blocker = c.versions.findRiseBlocker(member, version.MaxCluster)
		}
	}
	return versions
}

// describeProcess is senderTable.find for any member, this one included.
func (v *versionTracker) describeProcess(id uint64) sender {
	if id != v.config.ID {
		return v.senders.find(id)
	}
	return sender{id: id, incarnation: v.config.Incarnation, contactTime: v.clock, release: version.Release, maxVersion: v.config.MaxVersion}
}

// describeDisk returns, on a leader, the latest report of any member, this one included.
func (v *versionTracker) describeDisk(id uint64) diskReport {
	if peer := v.findPeer(id); peer != nil {
		return peer.diskReport
	}
	return v.trust.getReport()
}

// absentLearnerTimeouts is the silence, in margin units, from which a permanent learner holds no cluster version down. It outlasts a restart.
const absentLearnerTimeouts = 25

// isAbsentLearner reports whether a leader raises the cluster version without member. If that
// returns with a release that lacks the version, observeSender stops it at the first message.
func (v *versionTracker) isAbsentLearner(member *Member) bool {
	peer := v.findPeer(member.ID)
	return peer != nil && member.IsPermanentLearner() && !v.isPeerActive(peer) &&
		v.clock-max(peer.contactTime, v.leadership.startTime) > v.getDiskTimeout(absentLearnerTimeouts)
}

// findRiseBlocker returns, on a leader, "" if member is ready for the cluster version target.
func (v *versionTracker) findRiseBlocker(member *Member, target version.Cluster) RiseBlocker {
	if v.isAbsentLearner(member) {
		return ""
	}
	if peer := v.findPeer(member.ID); peer != nil && !v.isPeerActive(peer) {
		return BlockerUnresponsive
	}
	process, disk := v.describeProcess(member.ID), v.describeDisk(member.ID)
	isPromoted := disk.incarnation == process.incarnation && disk.flags.has(FlagPromoted)
	// A machine that was replaced and keeps running still regards itself as promoted.
	isLatestIncarnation := member.Incarnation == process.incarnation || member.Incarnation == 0
	switch {
	case process.lacksVersion(target):
		return BlockerOldRelease
	case (!isPromoted || !isLatestIncarnation) && !member.IsPermanentLearner():
		return BlockerNotPromoted
	case process.maxVersion < target:
		return BlockerHeld
	default:
		return ""
	}
}

// raiseVersion appends the entry that raises the cluster version to the highest that every member
// allows, if all are ready.
func (r *reconfigurer) raiseVersion() {
	current := r.members.getLatest()
	if current.GetVersion() >= r.config.MaxVersion || r.members.countUncommitted() > 0 || r.log.commitIndex < r.leadership.firstIndex {
		return
	}
	target := r.config.MaxVersion
	for index := range current.Members {
		if member := &current.Members[index]; !r.versions.isAbsentLearner(member) {
			target = min(target, r.versions.describeProcess(member.ID).maxVersion)
		}
	}
	if target <= current.GetVersion() {
		return
	}
	for index := range current.Members {
		if r.versions.findRiseBlocker(&current.Members[index], target) != "" {
			return
		}
	}
	next := current.clone()
	next.Version = target
	r.config.Logger.Info("raising the cluster version", "from", current.GetVersion(), "to", next.Version)
	r.appendConfiguration(next)
}

// getVersionReportTimeout bounds both the wait for a member's first message after a reboot and the age of a message that counts.
// A learner without a leader sends one in each period of its election timer.
func (v *versionTracker) getVersionReportTimeout() time.Duration {
	return max(v.getDiskTimeout(absentLearnerTimeouts), v.getTimeout(3))
}

// findJumpVersion returns the highest cluster version that every responsive member of configuration allows, and the other members.
func (v *versionTracker) findJumpVersion(configuration *Configuration) (target version.Cluster, unresponsive []*Member) {
	target = v.config.MaxVersion
	for index := range configuration.Members {
		member := &configuration.Members[index]
		if process := v.describeProcess(member.ID); v.clock-process.contactTime > v.getVersionReportTimeout() {
			unresponsive = append(unresponsive, member)
		} else {
			target = min(target, process.maxVersion)
		}
	}
	return target, unresponsive
}

// awaitsVersionReports reports whether a campaign that skips terms must wait, because a member that is still starting may let it leave cluster version 3.
// The caller has a quorum. The first such call starts the timeout, because this member may have started long before the others.
func (e *elector) awaitsVersionReports(isRecovery bool) bool {
	latest := e.members.getLatest()
	if latest.GetVersion() != version.Cluster3 || !e.mustSkipTerms(isRecovery) {
		return false
	}
	if e.quorumPollTime <= e.leaderContactTime {
		e.quorumPollTime = e.clock
	}
	target, unresponsive := e.versions.findJumpVersion(latest)
	if target <= version.Cluster3 || len(unresponsive) == 0 {
		return false
	}
	minStartTime, elapsedWait := e.clock-e.versions.getVersionReportTimeout(), e.getElapsedWait(unresponsive)
	if isRecovery {
		// The operator has decided not to wait for the absent members.
		return e.leaderContactTime-elapsedWait >= minStartTime
	}
	// A voter that has restarted during the wait may have lost power together with the absent member.
	return e.quorumPollTime-elapsedWait >= minStartTime || !e.hasElectionQuorum(func(p *peer) *voteRecord {
		if e.versions.senders.find(p.id).firstContactTime >= minStartTime {
			return &voteRecord{}
		}
		return &p.preVote
	}, false)
}

// leaderlessPeriod is an interval in which this member knew no leader. The leader of term ended it.
type leaderlessPeriod struct {
	startTime, endTime time.Duration
	term               uint64
}

// getLeaderlessPeriod returns longestLeaderlessPeriod, or the zero value if an entry of a leader after it is committed.
func (e *elector) getLeaderlessPeriod() leaderlessPeriod {
	if e.log.getTerm(e.log.commitIndex) >= e.longestLeaderlessPeriod.term {
		return leaderlessPeriod{}
	}
	return e.longestLeaderlessPeriod
}

// recordLeaderlessPeriod precedes the update of leaderContactTime for a new leader.
func (e *elector) recordLeaderlessPeriod() {
	if longest := e.getLeaderlessPeriod(); e.clock-e.leaderContactTime > longest.endTime-longest.startTime {
		e.longestLeaderlessPeriod = leaderlessPeriod{e.leaderContactTime, e.clock, e.term}
	}
}

// getElapsedWait returns for how long all of unresponsive were already silent before a leader that has committed nothing.
// Silence under a leader does not count, because a learner then sends nothing to the other voters.
func (e *elector) getElapsedWait(unresponsive []*Member) time.Duration {
	period := e.getLeaderlessPeriod()
	for _, member := range unresponsive {
		period.startTime = max(period.startTime, e.versions.describeProcess(member.ID).contactTime)
	}
	return max(0, period.endTime-period.startTime)
}

// earlierReleaseDelayFactor times getVersionReportTimeout outlasts awaitsVersionReports and the election that follows.
const earlierReleaseDelayFactor = 2

// delaysEarlierRelease reports whether this member rejects request, an acceptable poll or vote request, so that it can win itself. In cluster version 3,
// a leader of an earlier release skips no revision after a reboot. A timeout ends the delay, in case no other member can win.
// The first vote request starts it, because only that shows that a quorum is running. Earlier polls are therefore granted.
func (e *elector) delaysEarlierRelease(request *Message) bool {
	if e.members.getLatest().GetVersion() != version.Cluster3 || !e.versions.senders.find(request.From).lacksVersion(version.Cluster5) ||
		e.getOwnVoteStatus() != DiskUnverified || !e.canCampaign() || e.log.compareWith(request) > 0 || request.Flags.has(FlagCannotCampaign) {
		return false
	}
	if e.earlierReleaseCampaignTime <= e.leaderContactTime {
		if request.Type != MessageVoteRequest {
			return false
		}
		e.earlierReleaseCampaignTime = e.clock
	}
	return e.clock-e.earlierReleaseCampaignTime <= earlierReleaseDelayFactor*e.versions.getVersionReportTimeout()
}

// raiseVersionForJump returns the configuration of the first entry of a leader without a verified majority: next, which may be nil, or
// one that has left cluster version 3, if every member allows that. A later rise would follow writes that may be below the lost revisions.
// As in raiseVersion, an absent permanent learner does not count. The campaign has waited for it.
// Nor does an absent voter if the lost history has jumped, because no entry of version 3 exceeds that.
func (r *reconfigurer) raiseVersionForJump(next *Configuration) *Configuration {
	current := cmp.Or(next, r.members.getLatest())
	target, unresponsive := r.versions.findJumpVersion(current)
	if current.GetVersion() != version.Cluster3 || target <= version.Cluster3 ||
		!r.findLostCommit().HasJumped && slices.ContainsFunc(unresponsive, func(member *Member) bool { return !member.IsPermanentLearner() }) {
		return next
	}
	next = current.clone()
	next.Version = target
	r.config.Logger.Info("raising the cluster version", "from", current.GetVersion(), "to", next.Version)
	return next
}
