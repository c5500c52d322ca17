package member

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// After a disarm, files that exceed their quota may grow by 1/toleratedGrowthDivisor of the
// capacity. Their space is freed only after the next write and a checkpoint.
const toleratedGrowthDivisor = 32

// quota keeps the stored data within the members' memory and disks. A minority of
// full members is masked, so it acts only once the other voters are no majority.
// Any of the full voters acts then. journal/quota.md has the reasons.
type quota struct {
	node *node
	// checkNeeded holds a value when the store has grown or a peer's response has changed.
	checkNeeded chan struct{}
	// uncheckedBytes belongs to the applier.
	uncheckedBytes int64
	// toleratedFileBytes is the argument of quotaSample.getLevel.
	toleratedFileBytes atomic.Int64
	awaitedTrim        awaitedTrim
	survey             *usageSurvey
	reserve            *reserve
	limits             *limitMeters

	// The other fields belong to run.
	peers    *quotaPeers
	history  revisionHistory
	trims    trimDelay
	holds    changeHoldGrace
	hadAlarm bool
	// compactRevision is that of the last check.
	compactRevision int64
	// shortage is that of the last sample that justified the alarm.
	shortage state.DiskShortage
}

func newQuota(n *node) *quota {
	q := &quota{node: n, survey: newUsageSurvey(n), checkNeeded: make(chan struct{}, 1), history: revisionHistory{retention: minQuotaRetention}}
	q.peers = newQuotaPeers(n, q.checkNeeded)
	q.reserve, q.limits = newReserve(n.machine, new(q.takeSample())), newLimitMeters(n.machine)
	return q
}

// takeSample does not wait for the disk.
func (q *quota) takeSample() quotaSample {
	n, store := q.node, q.node.machine.Store()
	sample := quotaSample{
		appliedIndex: n.machine.Applied().Index, stats: store.Stats(), leaseCount: int64(n.machine.Leases().Len()),
		compactRevision: store.CompactRevision(), revision: store.Revision(), revisionGaps: store.RevisionGaps(),
	}
	if n.config.QuotaBytes >= 0 {
		sample.space = n.storage.GetSpace()
	}
	sample.limit = computeQuotas(n.config.QuotaBytes, n.config.Limits, sample.space.CapacityBytes)
	sample.hasAwaitedTrim = q.awaitedTrim.hasFinished(&sample)
	return sample
}

// countAppliedEntry makes the frequency of checks follow the write rate.
func (q *quota) countAppliedEntry(entry *raft.Entry) {
	q.countMismatchedAdditions(entry)
	q.uncheckedBytes += int64(len(entry.Data)) + q.node.machine.Store().TakeKeptValueBytes()
	if q.uncheckedBytes > q.node.growth.maxUnparsedBytes {
		q.uncheckedBytes = 0
		wait.Notify(q.checkNeeded)
	}
}

func (q *quota) run(ctx context.Context) error {
	ticker := time.NewTicker(housekeepingInterval)
	defer ticker.Stop()
	for {
		q.checkUsage(ctx)
		select {
		case <-ticker.C:
		case <-q.checkNeeded:
		case <-ctx.Done():
			return nil
		}
	}
}

func (q *quota) checkUsage(ctx context.Context) {
	n := q.node
	// In this order, a sample without the alarm includes the deletes that preceded the disarm.
	alarms := n.machine.Alarms()
	sample, status := q.takeSample(), n.replica.GetRaftStatus()
	alarmIndex := slices.IndexFunc(alarms, func(alarm state.Alarm) bool { return alarm.Type == pb.AlarmType_NOSPACE })
	hasAlarm := alarmIndex >= 0
	q.observeSample(&sample, hasAlarm)
	level := sample.getLevel(q.toleratedFileBytes.Load())
	q.delayTrim(sample.compactRevision, level == levelNormal && !hasAlarm)
	q.freeCompactedHistory(&sample)
	q.disarmIfSpaceWasAdded(ctx, &sample, level)

	if hasAlarm && level == levelFull {
		q.shortage = q.describeShortage(&sample, alarms[alarmIndex].MemberID)
	}
	if level >= levelReclaiming {
		n.storage.RequestMaintenance()
	}
	if level == levelNormal || status.Leader == 0 || !status.Configuration.IsVoter(n.identity.ID) {
		n.growth.isPaused.Store(false)
		return
	}
	level = q.peers.getClusterLevel(ctx, status.Configuration, level)
	if status.Leader == n.identity.ID {
		// The leader's configured quota needs no peer's response.
		configured := quotaSample{limit: unlimitedUsage, stats: sample.stats, compactRevision: sample.compactRevision, hasAwaitedTrim: sample.hasAwaitedTrim}
		configured.limit.RetainedBytes = sample.limit.RetainedBytes
		level = max(level, configured.getLevel(0))
	}
	n.growth.isPaused.Store(level >= levelReclaiming && !hasAlarm)
	revision := sample.chooseCompaction(q.history.getExpiredRevision(n.getTime()))
	switch {
	case level == levelNormal:
	case revision > max(sample.compactRevision, 0):
		n.compactHistory(ctx, revision, "quota")
	case level == levelFull && !hasAlarm:
		q.raiseAlarm(ctx, status.Leader)
	}
}

// raiseAlarm first applies all committed entries, which may include the alarm, the deletes and the disarm.
func (q *quota) raiseAlarm(ctx context.Context, leader uint64) {
	n := q.node
	if n.member.WaitLinearizable(ctx) != nil {
		return
	}
	if sample := q.takeSample(); sample.getLevel(q.toleratedFileBytes.Load()) == levelFull && !n.machine.HasAlarm(pb.AlarmType_NOSPACE) {
		n.logger.Error("the store exceeds its quota; raising NOSPACE", "causes", sample.describeExcess())
		// With the leader's ID, members that act together raise one alarm.
		q.shortage = q.describeShortage(&sample, leader)
		if !n.proposeInternal(ctx, q.newAlarmCommand(state.Alarm{MemberID: leader, Type: pb.AlarmType_NOSPACE})) {
			return
		}
	}
	wait.Notify(q.checkNeeded)
}

func (q *quota) observeSample(sample *quotaSample, hasAlarm bool) {
	q.history.observe(q.node.getTime(), sample.revision)
	q.awaitedTrim.observeSample(sample, hasAlarm)
	q.holds.observeSample(q.node.getTime(), sample, hasAlarm)
	q.survey.observeSample(sample, hasAlarm, q.hadAlarm)
	q.reserve.observeSample(sample, hasAlarm)
	isDisarmed := q.hadAlarm && !hasAlarm
	if isDisarmed {
		q.shortage = state.DiskShortage{}
	}
	if isDisarmed || sample.compactRevision != q.compactRevision {
		q.peers.minAppliedIndex.Store(q.node.machine.Applied().Index)
	}
	q.hadAlarm, q.compactRevision = hasAlarm, sample.compactRevision
	if sample.getFileUsage().getShare() <= 1 {
		q.toleratedFileBytes.Store(0)
	} else if hasAlarm {
		q.toleratedFileBytes.Store(sample.space.UsedBytes + sample.space.CapacityBytes/toleratedGrowthDivisor)
	}
}

// delayTrim keeps compacted history for the late copies and moved watches of proxies, but only while the member
// hasSpace, because no history counts against the quota until the trim.
func (q *quota) delayTrim(compactRevision int64, hasSpace bool) {
	keptRevision := max(q.trims.update(q.node.getTime(), compactRevision), 1)
	if !hasSpace || q.node.machine.CountSessionSlots() == 0 {
		keptRevision = 0
	}
	q.node.machine.Store().DelayTrim(keptRevision)
}

// freeCompactedHistory starts a pending trim, and ends the reads that delay it beyond the quota.
func (q *quota) freeCompactedHistory(sample *quotaSample) {
	if sample.isTrimmed() {
		return
	}
	q.node.machine.Store().ReleaseChangeHolds(sample.getMaxBackupOutage())
	if sample.getTotalShare() > 1 {
		if revokedCount := q.node.machine.Store().RevokeViewsExceptChanges(q.holds.getMaxAge(q.node.getTime(), sample)); revokedCount > 0 {
			q.node.logger.Warn("ending the backups and catch-up rounds that keep compacted history beyond the quota", "count", revokedCount)
		}
	}
	q.node.storage.RequestMaintenance()
}
