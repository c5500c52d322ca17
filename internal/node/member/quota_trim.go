package member

import "sync/atomic"

// awaitedTrim limits to one trim the time for which history beyond a quota does not count.
// Under frequent compactions another trim is always pending.
type awaitedTrim struct {
	// revision is the compact revision of that trim, or 0.
	revision atomic.Int64
}

func (a *awaitedTrim) observeSample(sample *quotaSample, hasAlarm bool) {
	if hasAlarm || sample.isTrimmed() || sample.getUsedShare() <= 1 {
		a.revision.Store(0)
	} else {
		a.revision.CompareAndSwap(0, sample.compactRevision)
	}
}

func (a *awaitedTrim) hasFinished(sample *quotaSample) bool {
	revision := a.revision.Load()
	return revision != 0 && sample.stats.TrimmedRevision >= revision
}
