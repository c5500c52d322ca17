package storage

import (
	"cmp"
	"fmt"
	"slices"

	"steadykv.example/steadykv/internal/storage/wal"
)

const (
	// A segment is cleaned when less than cleaningThreshold of it is live, so
	// the cleaner writes at most one byte for each that it frees.
	cleaningThreshold = 0.5
	// transferCleaningThreshold applies during catch-up and on a nearly full disk, when disk use matters
	// more than write amplification: it keeps the store within 1.25 times its data.
	transferCleaningThreshold = 0.8
	// recordOverheadBytes estimates what a log segment holds for a value besides
	// the value. Without it, every segment of small values would look sparse.
	recordOverheadBytes = 128
	// A superseded value is seldom resident, and its copy is useless after the next compaction. While that is
	// expected, such a value counts supersededWeight times against the threshold.
	supersededWeight = 8
	// One cycle copies at most 1/cleaningBudgetDivisor of the segments' size,
	// because the originals take space too until the next checkpoint.
	cleaningBudgetDivisor = 10
)

// faultTarget is a sparse segment.
type faultTarget struct {
	wal.Segment
	liveBytes int64
}

func (v faultTarget) getLiveFraction() float64 { return float64(v.liveBytes) / float64(v.FileBytes) }

// getCleaningThreshold returns the live fraction below which a segment is a fault target.
func (m *maintainer) getCleaningThreshold(published *checkpoint, segmentNumber uint32) float64 {
	switch {
	case published.cause == causeCleaning && m.deferredFaultTargets[segmentNumber]:
		return transferCleaningThreshold
	case published.cause == causeCleaning && m.trimmedRevision == m.plannedRevision:
		// Without a compaction, cleaning finds no new fault targets, so it terminates on an idle store.
		return 0
	case published.hasTransferred || m.space.isShort:
		return transferCleaningThreshold
	default:
		return cleaningThreshold
	}
}

// listFaultTargets returns the sparse segments among candidates, sparsest first.
func (m *maintainer) listFaultTargets(published *checkpoint, candidates []wal.Segment, awaitsCompaction bool) []faultTarget {
	var faultTargets []faultTarget
	for _, segment := range candidates {
		usage := published.usage[segment.Number]
		candidate := faultTarget{segment, usage.valueBytes}
		if !segment.IsCold {
			candidate.liveBytes += usage.valueCount * recordOverheadBytes
		}
		cost := candidate.getLiveFraction()
		if awaitsCompaction {
			cost += (supersededWeight - 1) * float64(usage.supersededBytes) / float64(segment.FileBytes)
		}
		if !usage.hasUnappliedEntry && cost < m.getCleaningThreshold(published, segment.Number) {
			faultTargets = append(faultTargets, candidate)
		}
	}
	slices.SortStableFunc(faultTargets, func(a, b faultTarget) int { return cmp.Compare(a.getLiveFraction(), b.getLiveFraction()) })
	return faultTargets
}

// planCleaning starts the relocation of the live values in the sparse segments
// among candidates. The next checkpoint then finds those segments dead.
func (m *maintainer) planCleaning(published *checkpoint, candidates []wal.Segment) {
	if m.relocator != nil {
		return
	}
	m.measureSpace()
	faultTargets := m.listFaultTargets(published, candidates, m.canAwaitCompaction() && !published.hasTransferred)
	m.plannedRevision = m.trimmedRevision
	budgetBytes := max(m.log.GetUsage().SegmentBytes/cleaningBudgetDivisor, int64(m.config.SegmentBytes))
	// The copies alone must not reach the reserve.
	space := m.storage.GetSpace()
	budgetBytes = min(budgetBytes, max((space.GetUsableBytes()-space.UsedBytes)/2, space.CapacityBytes/shortGarbageDivisor))
	selected, reclaimableBytes := map[uint32]bool{}, int64(0)
	m.deferredFaultTargets = map[uint32]bool{}
	for _, faultTarget := range faultTargets {
		budgetBytes -= faultTarget.liveBytes
		if budgetBytes >= 0 || len(selected) == 0 {
			selected[faultTarget.Number] = true
			reclaimableBytes += faultTarget.FileBytes - faultTarget.liveBytes
		} else {
			m.deferredFaultTargets[faultTarget.Number] = true
		}
	}
	// Freeing the fault targets costs another checkpoint.
	if reclaimableBytes < m.getWorthwhileBytes() {
		return
	}
	for number := range selected {
		m.log.SealColdSegment(number)
	}
	m.startRelocation(selected)
	m.isCleaningUrgent = float64(published.countLiveBytes()) < cleaningThreshold*float64(m.log.GetUsage().SegmentBytes)
}

// resumeCleaning plans a cycle at Open if most of the bytes before the replay are garbage. Otherwise
// a cycle needs two checkpoints in one run, which a member that restarts often on a slow disk never completes.
func (m *maintainer) resumeCleaning() {
	candidates := slices.DeleteFunc(m.log.ListSegments(), func(segment wal.Segment) bool {
		return !segment.IsCold && segment.Number >= m.replaySegment
	})
	var candidateBytes int64
	for _, segment := range candidates {
		candidateBytes += segment.FileBytes
	}
	if candidateBytes < m.config.MinReplayBytes/2 || float64(m.storage.loadedRetainedBytes) >= cleaningThreshold*float64(candidateBytes) {
		return
	}
	survey, err := m.surveyUsage()
	if err != nil {
		return
	}
	m.planCleaning(survey, slices.DeleteFunc(candidates, func(segment wal.Segment) bool { return survey.usage[segment.Number] == nil }))
}

// surveyUsage scans the machine as a checkpoint does, and writes nothing.
func (m *maintainer) surveyUsage() (*checkpoint, error) {
	survey := &checkpoint{usage: map[uint32]*segmentUsage{}}
	scan := m.machine.NewCheckpointWriter(survey.countValue)
	defer scan.Close()
	var chunk []byte
	for isLast := false; !isLast; {
		chunk, isLast = scan.AppendChunk(chunk[:0])
	}
	return survey, m.machine.Err()
}

func (m *maintainer) startRelocation(segmentNumbers map[uint32]bool) {
	isSelected := func(address uint64) bool { return segmentNumbers[wal.GetSegmentNumber(address)] }
	m.relocator = m.machine.Store().NewRelocator(isSelected, m.relocateValue)
}

func (m *maintainer) relocateValue(value []byte) (uint64, error) {
	started := m.config.Now()
	address, err := m.log.AppendCold(value)
	m.writeDuration += m.config.Now() - started
	if err == nil {
		m.relocatedBytes.Add(int64(len(value)))
	}
	return address, err
}

func (m *maintainer) stepCleaning() error {
	isDone, err := m.relocator.Step()
	if err != nil {
		return fmt.Errorf("relocate values: %w", err)
	}
	if isDone {
		m.relocator, m.hasCleaned = nil, m.finishRepair()
	}
	return nil
}
