package raft

import (
	"cmp"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// A leader without a verified majority may lack writes that clients have seen, because its voters may be old
// copies. Its first entry therefore makes the state machine skip their revisions. The invariants are:
//
//   - No request is applied between the entries that such a leader inherits and its jump.
//   - A disk becomes verified only with a promotion, which is that entry or a later one. A leader
//     with a verified majority therefore has the jump in its log.
//   - No other leader commits with a majority of unverified disks. It steps down, so that an election follows.

// RevisionClockEpoch precedes every release that reads it, so an earlier clock is wrong.
var RevisionClockEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro() //nolint:forbidigo // It is a constant.

// RevisionJump describes the latest election after which the revision may jump.
type RevisionJump struct {
	// Index is the leader's first entry. It is 0 in the first entry of a cluster, which jumps only after a restore.
	Index uint64
	// ClockMicros is the Unix time of that leader's voters.
	ClockMicros uint64
}

// RevisionRecord is a machine's record of a history that its data directory may lack.
type RevisionRecord interface {
	// GetRecordedCommit returns the zero value without a record, and once this process has renewed it.
	GetRecordedCommit() RecordedCommit
	// GetRecordedRevision returns a revision that was ahead of the clock, or 0.
	GetRecordedRevision() uint64
	// RaiseClock returns clockMicros, or a later Unix time if a jump to it might not exceed recordedRevision.
	RaiseClock(clockMicros, recordedRevision uint64) uint64
}

// RecordedCommit is a commit that an earlier process of this member had synced. Only a copy of a disk lacks it.
type RecordedCommit struct {
	Index uint64
	// Term is the member's term when it wrote the record, or 0 from release 0.5.0.
	Term uint64
	// HasJumped says that its configuration has a RevisionJump.
	HasJumped bool
}

func (c *Config) getRecordedRevision() uint64 {
	if c.RevisionRecord == nil {
		return 0
	}
	return c.RevisionRecord.GetRecordedRevision()
}

// findCommitMissingFrom returns the index of the RecordedCommit if a log that ends at end lacks it, or else 0.
// A shorter log with a later term began after the rollback that lost the commit, so the record is then stale.
// A lost jump does not count, because no entry of cluster version 3 exceeds it, and a rise needs raiseCopyLimitAfterLostJump on the candidate.
func (c *Config) findCommitMissingFrom(end LogEnd) uint64 {
	if c.RevisionRecord == nil {
		return 0
	}
	if commit := c.RevisionRecord.GetRecordedCommit(); commit.Index > end.Index && commit.Term >= end.Term && !commit.HasJumped {
		return commit.Index
	}
	return 0
}

// findLostCommit returns, on a leader, its own or a voter's RecordedCommit if its election found the log without it. Otherwise it returns the zero value.
func (m *memberState) findLostCommit() RecordedCommit {
	if record := m.config.RevisionRecord; record != nil && record.GetRecordedCommit().Index >= m.leadership.firstIndex {
		return record.GetRecordedCommit()
	}
	for _, peer := range m.peers {
		if peer.vote.missingCommitIndex != 0 {
			return RecordedCommit{Index: peer.vote.missingCommitIndex}
		}
	}
	return RecordedCommit{}
}

// raiseCopyLimitAfterLostJump lets any number of disks be copies until the configuration changes, if the record shows a lost jump.
// A leader would have to leave cluster version 3, and could then commit only with every voter or the operator's command.
// Its entry would meanwhile outrank the log of an absent voter that has the lost history, or exclude one of an earlier release.
func (m *memberState) raiseCopyLimitAfterLostJump() {
	record := m.config.RevisionRecord
	if record == nil || m.members.getLatest().GetVersion() != version.Cluster3 || m.config.MaxVersion <= version.Cluster3 {
		return
	}
	if commit := record.GetRecordedCommit(); commit.HasJumped && commit.Index > m.log.getLastIndex() {
		m.members.maxCopyCount = m.members.voterCount
	}
}

// readWallClock returns the Unix time in microseconds, or 0 without a clock or before 1970.
func (c *Config) readWallClock() uint64 { return readMicros(c.ReadWallClock) }

func (c *Config) readRevisionClock() uint64 {
	if c.ReadRevisionClock == nil {
		return c.readWallClock()
	}
	return readMicros(c.ReadRevisionClock)
}

func readMicros(readClock func() time.Time) uint64 {
	if readClock == nil {
		return 0
	}
	return uint64(max(0, readClock().UnixMicro())) //nolint:forbidigo // No monotonic clock spans restores, and terms and revisions rise even if this one steps.
}

// findVotersClock returns the lower median of the clocks of this member and its voters that are not known to be wrong.
// One clock in the future then cannot raise the revision for good. A recorded revision was served, so one voter's record raises the result.
func (r *reconfigurer) findVotersClock() uint64 {
	clocks, recordedRevision := []uint64{r.config.readRevisionClock()}, r.config.getRecordedRevision()
	for _, peer := range r.peers {
		if peer.vote.isGranted {
			clocks, recordedRevision = append(clocks, peer.vote.clockMicros), max(recordedRevision, peer.vote.recordedRevision)
		}
	}
	slices.Sort(clocks)
	wrongCount, _ := slices.BinarySearch(clocks, uint64(RevisionClockEpoch))
	if wrongCount < len(clocks) {
		clocks = clocks[wrongCount:]
	}
	median := clocks[(len(clocks)-1)/2]
	if recordedRevision == 0 || r.config.RevisionRecord == nil {
		return median
	}
	return r.config.RevisionRecord.RaiseClock(median, recordedRevision)
}

// recordRevisionJump returns the configuration of a new leader's first entry: next, which may be nil, or one with a new RevisionJump.
func (r *reconfigurer) recordRevisionJump(next *Configuration, isRecovery bool) *Configuration {
	latest := r.members.getLatest()
	isReinstated := r.config.GetReinstatementMicros != nil && r.config.GetReinstatementMicros() > latest.RevisionJump.ClockMicros
	mayLackWrites := isRecovery || !r.hasVerifiedVotes() || isReinstated
	if cmp.Or(next, latest).GetVersion() < version.Cluster4 || !mayLackWrites && latest != r.config.InitialConfiguration {
		return next
	}
	next = cmp.Or(next, latest.clone())
	next.RevisionJump = RevisionJump{ClockMicros: r.findVotersClock()}
	if mayLackWrites {
		next.RevisionJump.Index = r.leadership.firstIndex
		clock := time.UnixMicro(int64(next.RevisionJump.ClockMicros)).UTC() //nolint:forbidigo // It is only logged.
		r.config.Logger.Warn("skipping revisions, in case clients have seen writes that these disks lack",
			"has_verified_majority", r.hasVerifiedVotes(), "index", r.leadership.firstIndex, "voters_clock", clock)
	}
	return next
}

// needsElectionForJump reports whether a majority of the voters has returned to this leader with unverified disks. While it
// was paused or cut off, they may have committed in a later term, and then have been replaced by copies from this one.
func (r *reconfigurer) needsElectionForJump() bool {
	latest := r.members.getLatest()
	hasUncommittedJump := latest.RevisionJump.Index == r.leadership.firstIndex && r.log.commitIndex < r.leadership.firstIndex
	if hasUncommittedJump || latest.GetVersion() < version.Cluster4 {
		return false
	}
	disks := r.quorum.countVoters(DiskVerified, func(p *peer) (DiskStatus, bool) { return p.getQuorumStatus(), true })
	return disks[DiskUnverified] > r.members.voterCount/2
}

// hasVerifiedVotes reports whether the votes of this member's latest campaign include a majority of verified disks.
func (r *reconfigurer) hasVerifiedVotes() bool {
	return r.quorum.hasVerifiedMajority(func(p *peer) *voteRecord { return &p.vote })
}
