package member

import (
	"context"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
)

// A revision jump exceeds a lost history only if that was not ahead of the clock. A bump by etcd, by release 0.4.0 or by the
// operator can put it there, and no backup from before shows that. So while its revision is ahead, a member keeps
// it in its host record, and the clock that it reports for a jump is beyond it. See journal/revision-gaps.md.
const (
	// revisionReserve exceeds the revisions that the record can lack: 1.3 s at 200,000 writes/s. It is renewed at a quarter of that.
	revisionReserve = 1 << 18
	// maxOffsetLead is 25 days. Only a wrong clock or an extreme bump causes a larger lead, which must not double.
	maxOffsetLead = 1 << 41
	// revisionPollInterval and one sync bound the time in which the record lacks a jump.
	revisionPollInterval = 50 * time.Millisecond
	revisionRecordPrefix = "revision-"
)

// revisionClock is the time by which this member orders revision jumps.
type revisionClock struct {
	records    *hostRecords
	recordName string
	store      *mvcc.Store
	// recordedRevision is 0 without a record.
	recordedRevision atomic.Int64
	// recordedCommit is that of this member's formation.HostRecord at the start. isCommitRenewed ends it, because the disk then has a verified history.
	recordedCommit  raft.RecordedCommit
	isCommitRenewed atomic.Bool
}

// newRevisionClock reads the records of this member's peer URLs. A restore can take over the clients of any URLs, so it reads every record.
func newRevisionClock(m *Member, identity formation.Identity, machine *state.Machine) *revisionClock {
	records, succession := m.hostRecords, m.lineage.current.Load().Succession
	c := &revisionClock{records: records, recordName: revisionRecordPrefix + strings.TrimPrefix(records.membershipName, "membership-"), store: machine.Store()}
	if record, _ := records.readMembershipRecord(); record.IsFormed && record.ClusterID == identity.ClusterID && record.ID == identity.ID {
		c.recordedCommit = raft.RecordedCommit{Index: record.CommitIndex, Term: record.Position.Term, HasJumped: record.Position.Configuration.RevisionJump.Index != 0}
	}
	for _, directory := range records.directories {
		// recordRevisions reports a directory that cannot be used.
		files, _ := os.ReadDir(directory)
		for _, file := range files {
			if !strings.HasPrefix(file.Name(), c.recordName) && (!machine.AwaitsRestoreJump() || !strings.HasPrefix(file.Name(), revisionRecordPrefix)) {
				continue
			}
			content, _ := storage.ReadHostRecord(filepath.Join(directory, file.Name()))
			record, err := formation.DecodeRevisionRecord(content)
			if err == nil && (machine.AwaitsRestoreJump() || !record.PrecedesEmptyCluster(identity, succession)) {
				c.recordedRevision.Store(max(c.recordedRevision.Load(), int64(record.Revision)))
			}
		}
	}
	return c
}

// GetRecordedCommit implements raft.RevisionRecord.
func (c *revisionClock) GetRecordedCommit() raft.RecordedCommit {
	if c.isCommitRenewed.Load() {
		return raft.RecordedCommit{}
	}
	return c.recordedCommit
}

// GetRecordedRevision implements raft.RevisionRecord.
func (c *revisionClock) GetRecordedRevision() uint64 { return uint64(c.recordedRevision.Load()) }

// RaiseClock implements raft.RevisionRecord.
func (*revisionClock) RaiseClock(clockMicros, recordedRevision uint64) uint64 {
	return uint64(computeRevisionClock(0, int64(recordedRevision), int64(clockMicros)))
}

func readUnixMicros() int64 { return time.Now().UnixMicro() } //nolint:forbidigo // No monotonic clock spans restores.

func (c *revisionClock) readMicros() int64 {
	return computeRevisionClock(c.store.Revision(), c.recordedRevision.Load(), readUnixMicros())
}

func (c *revisionClock) readTime() time.Time { return time.UnixMicro(c.readMicros()) } //nolint:forbidigo // It is that clock.

// computeRevisionClock returns clockMicros, unless a jump to that might not exceed both revisions. It then adds the next
// power of two above their lead. Jumps from one copy get the same offset for a while, so the clock orders them even without a record.
func computeRevisionClock(revision, recordedRevision, clockMicros int64) int64 {
	clockRevision := clockMicros - raft.RevisionClockEpoch
	highest := max(revision, recordedRevision)
	switch lead := highest - clockRevision; {
	case clockRevision < 0, max(revision, recordedRevision+revisionReserve) < clockRevision:
		// The voters ignore a clock before the epoch.
		return clockMicros
	case lead < maxOffsetLead:
		return max(clockMicros+1<<bits.Len64(uint64(max(lead, revisionReserve))), raft.RevisionClockEpoch+highest+revisionReserve)
	}
	return raft.RevisionClockEpoch + state.ComputeJumpTarget(highest, clockMicros)
}

// writeRecord uses one file for each cluster, so that a cluster that ignores a higher record does not overwrite it.
func (c *revisionClock) writeRecord(record formation.RevisionRecord) error {
	return c.records.writeRecord(fmt.Sprintf("%s-%016x", c.recordName, record.ClusterID), formation.AppendRevisionRecord(nil, record))
}

// recordRevisions keeps the record until ctx ends. No commit waits for it, and a failure only loses evidence.
func (n *node) recordRevisions(ctx context.Context) error {
	c, failureLog := n.revisionClock, rate.Sometimes{First: 1}
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, revisionPollInterval) == nil
		revision, clockRevision := c.store.Revision(), readUnixMicros()-raft.RevisionClockEpoch
		if clockRevision < 0 || revision <= clockRevision || revision < c.recordedRevision.Load()+revisionReserve/4 {
			continue
		}
		c.recordedRevision.Store(revision)
		record := formation.RevisionRecord{Revision: uint64(revision), ClusterID: n.identity.ClusterID, Epoch: n.member.lineage.current.Load().Succession.Epoch}
		if err := c.writeRecord(record); err != nil {
			failureLog.Do(func() {
				n.logger.Warn("cannot record a revision that is ahead of the clock in --host-record-dir or --marker-dir, so a restore may reuse revisions", "error", err)
			})
		}
	}
	return nil
}

// selectFirstTerm returns the term in which a new member of identity's cluster starts. Cluster version 3 has no
// field for a clock, so a restored cluster takes its jump from the term of its first entry.
func (m *Member) selectFirstTerm(identity formation.Identity, machine *state.Machine, restoredTerm uint64) uint64 {
	if !identity.IsInitialMember() || !machine.HasPendingJump() || identity.Position.Configuration.GetVersion() >= version.Cluster4 {
		return restoredTerm
	}
	return max(restoredTerm, uint64(max(0, newRevisionClock(m, identity, machine).readMicros())))
}
