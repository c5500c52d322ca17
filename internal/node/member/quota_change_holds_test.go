package member

import (
	"testing"
	"time"
)

func TestChangesOfBackupStayOnlyAfterAlarmAndWithoutPhysicalGrowth(t *testing.T) {
	var grace changeHoldGrace
	sample := quotaSample{limit: unlimitedUsage}
	sample.limit.RetainedBytes, sample.limit.IndexBytes = 1000, 1<<30
	for index, step := range []struct {
		second, retainedBytes, leaseCount int64
		hasAlarm, isKept                  bool
	}{
		{1, 2000, 0, false, false}, {2, 2000, 0, true, true}, {3, 9000, 0, false, true}, {4, 2000, 1 << 30, false, false}, {17, 2000, 0, false, false},
	} {
		now := time.Duration(step.second) * time.Second
		sample.stats.RetainedBytes, sample.leaseCount = step.retainedBytes, step.leaseCount
		grace.observeSample(now, &sample, step.hasAlarm)
		if maxAge := grace.getMaxAge(now, &sample); (maxAge > 0) != step.isKept {
			t.Errorf("step %d has maxAge=%v, expected isKept=%v", index, maxAge, step.isKept)
		}
	}
}
