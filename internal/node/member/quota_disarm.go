package member

import (
	"context"
	"sort"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/state"
)

// findRequiredCapacity returns the least capacity of the disk at which s has levelNormal, or 0 if it lacks another resource.
func (s *quotaSample) findRequiredCapacity() int64 {
	const stepBytes, maxStepCount = 64 << 10, 1<<31 - 1
	stepCount := sort.Search(maxStepCount, func(stepCount int) bool {
		enlarged := *s
		enlarged.space.CapacityBytes = int64(stepCount) * stepBytes
		enlarged.limit.DiskBytes = computeDiskQuota(enlarged.space.CapacityBytes)
		return enlarged.getLevel(0) == levelNormal
	})
	if stepCount == maxStepCount {
		return 0
	}
	return int64(stepCount) * stepBytes
}

// describeShortage returns the cause of an alarm with alarmMemberID that sample justifies, or the zero value unless that is the disk.
func (q *quota) describeShortage(sample *quotaSample, alarmMemberID uint64) state.DiskShortage {
	requiredBytes := sample.findRequiredCapacity()
	if requiredBytes == 0 {
		return state.DiskShortage{}
	}
	return state.DiskShortage{AlarmMemberID: alarmMemberID, FullMemberID: q.node.identity.ID, RequiredBytes: requiredBytes}
}

// newAlarmCommand raises alarm, and replicates q.shortage if the cluster version allows.
func (q *quota) newAlarmCommand(alarm state.Alarm) state.Command {
	if q.shortage != (state.DiskShortage{}) && q.node.machine.ClusterVersion() >= version.Cluster4 {
		return state.NewDiskShortageCommand(q.shortage)
	}
	return state.NewAlarmCommand(alarm, true)
}

// disarmIfSpaceWasAdded clears an alarm that the disk's present capacity would not have
// caused. Another program's temporary file must not stop writes until an operator acts.
func (q *quota) disarmIfSpaceWasAdded(ctx context.Context, sample *quotaSample, level quotaLevel) {
	n, shortage := q.node, q.shortage
	if shortage == (state.DiskShortage{}) {
		// This process has not been full, but the one before it may have.
		shortage = n.machine.GetDiskShortage()
	}
	if shortage.FullMemberID != n.identity.ID || sample.space.CapacityBytes < shortage.RequiredBytes || level != levelNormal {
		return
	}
	// A member that replays its log may see an alarm that was cleared, and raised again for another cause.
	if q.shortage != shortage && (n.member.WaitLinearizable(ctx) != nil || n.machine.GetDiskShortage() != shortage) {
		return
	}
	if n.proposeInternal(ctx, state.NewAlarmCommand(shortage.GetAlarm(), false)) {
		n.logger.Info("the disk has more space; cleared NOSPACE", "capacity_bytes", sample.space.CapacityBytes)
		q.shortage = state.DiskShortage{}
	}
}
