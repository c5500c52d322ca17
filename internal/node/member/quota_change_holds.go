package member

import (
	"time"

	"steadykv.example/steadykv/internal/storage/backup"
)

// A member keeps the changes that a continuous backup has not stored for maxBackupOutage, because the backup may have been
// stopped for good. It frees them above maxHoldShare of a quota, which is below nearQuotaShare, so that they cause no compaction.
const (
	maxBackupOutage = 6 * time.Hour
	maxHoldShare    = 0.7
)

// getMaxBackupOutage returns the argument of mvcc.Store.ReleaseChangeHolds.
func (s *quotaSample) getMaxBackupOutage() time.Duration {
	// Without quotas, nothing would bound the history.
	if s.limit == unlimitedUsage || s.getTotalShare() > maxHoldShare {
		return 0
	}
	return maxBackupOutage
}

// getTotalShare returns the highest share of a quota, including compacted history that is not freed yet.
func (s *quotaSample) getTotalShare() float64 {
	return max(s.getShare(s.stats.GetTotalUsage()), s.getFileUsage().getShare())
}

// changeHoldGrace lets a continuous backup copy the changes that precede the compaction with which an operator ends
// NOSPACE. Their history exceeds the quota, but the member had room for it under the alarm.
type changeHoldGrace struct {
	// The grace lasts until endTime, and while the member uses at most maxShare of its memory and disk quotas.
	endTime  time.Duration
	maxShare float64
}

func (g *changeHoldGrace) observeSample(now time.Duration, sample *quotaSample, hasAlarm bool) {
	if hasAlarm {
		g.endTime, g.maxShare = now+backup.ChangeHoldDuration, max(getPhysicalShare(sample), 1)+1.0/toleratedGrowthDivisor
	}
}

// getMaxAge returns the age below which the changes of a backup stay although the member exceeds its quota.
func (g *changeHoldGrace) getMaxAge(now time.Duration, sample *quotaSample) time.Duration {
	if now >= g.endTime || getPhysicalShare(sample) > g.maxShare {
		return 0
	}
	return backup.ChangeHoldDuration
}

// getPhysicalShare omits --quota-backend-bytes, whose excess endangers no member.
func getPhysicalShare(sample *quotaSample) float64 {
	usage := sample.stats.GetTotalUsage()
	usage.RetainedBytes = 0
	return max(sample.getShare(usage), sample.getFileUsage().getShare())
}
