package member

import "testing"

func TestPendingTrimsExcuseHistoryOnlyOnce(t *testing.T) {
	var trim awaitedTrim
	sample := quotaSample{limit: unlimitedUsage}
	sample.limit.RetainedBytes, sample.stats.RetainedBytes = 1000, 2000
	for i, step := range []struct{ hasAlarm, isFull bool }{{false, false}, {false, true}, {true, true}, {false, false}, {false, true}} {
		sample.stats.TrimmedRevision, sample.compactRevision = int64(i+1), int64(i+2)
		sample.hasAwaitedTrim = trim.hasFinished(&sample)
		trim.observeSample(&sample, step.hasAlarm)
		if (sample.getLevel(0) == levelFull) != step.isFull {
			t.Errorf("step %d: level = %d, expected isFull=%v", i, sample.getLevel(0), step.isFull)
		}
	}
}
