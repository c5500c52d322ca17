package formation

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
)

// maxServingPeriods bounds ServingPeriods. Beyond it, the shortest outage counts as served, because a restore needs a long one.
const maxServingPeriods = 32

// ServingPeriod is an interval in which a cluster served without an outage. Its bounds are offsets from a reference time, so machines need no common clock.
type ServingPeriod struct{ Start, End time.Duration }

// ServingPeriods is disjoint, and in ascending order. The slice is not changed after its creation.
type ServingPeriods []ServingPeriod

// Merge returns the union of p and other.
func (p ServingPeriods) Merge(other ServingPeriods) (merged ServingPeriods) {
	periods := slices.Concat(p, other)
	slices.SortFunc(periods, func(a, b ServingPeriod) int { return cmp.Compare(a.Start, b.Start) })
	for _, period := range periods {
		if last := len(merged) - 1; last >= 0 && period.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, period.End)
		} else {
			merged = append(merged, period)
		}
	}
	for len(merged) > maxServingPeriods {
		shortest := 1
		for i := 2; i < len(merged); i++ {
			if merged[i].Start-merged[i-1].End < merged[shortest].Start-merged[shortest-1].End {
				shortest = i
			}
		}
		merged[shortest-1].End = merged[shortest].End
		merged = slices.Delete(merged, shortest, shortest+1)
	}
	return merged
}

// AddOffset returns p relative to a reference time that is earlier by offset.
func (p ServingPeriods) AddOffset(offset time.Duration) (shifted ServingPeriods) {
	for _, period := range p {
		shifted = append(shifted, ServingPeriod{Start: period.Start + offset, End: period.End + offset})
	}
	return shifted
}

func (p ServingPeriods) containsTime(offset time.Duration) bool {
	return slices.ContainsFunc(p, func(period ServingPeriod) bool { return period.Start <= offset && offset <= period.End })
}

// appendServingPeriods appends:
//
//	count uvarint | periods
//	period: start, end in nanoseconds int64
func appendServingPeriods(destination []byte, periods ServingPeriods) []byte {
	destination = binary.AppendUvarint(destination, uint64(len(periods)))
	for _, period := range periods {
		destination = appendUint64s(destination, uint64(period.Start), uint64(period.End))
	}
	return destination
}

func readServingPeriods(reader *wire.Reader) (periods ServingPeriods) {
	for range reader.Count() {
		periods = append(periods, ServingPeriod{Start: time.Duration(reader.Uint64()), End: time.Duration(reader.Uint64())})
	}
	return periods
}
