package mvcc

import (
	"math/bits"
	"slices"
)

const (
	// sortChanges divides its input by radixBits of the revision at a time.
	radixBits = 8
	// It compares the elements of at most maxComparedChanges, and calls pace before it divides at least minPacedChanges.
	maxComparedChanges = 48
	minPacedChanges    = 1 << 12
)

// sortChanges is an in-place radix sort, which is several times as fast as comparisons for millions of changes. It fails with the error of pace.
func sortChanges(changes []changeID, pace func() error) error {
	lowest, highest := int64(maxRevision), int64(0)
	for _, change := range changes {
		lowest, highest = min(lowest, change.revision), max(highest, change.revision)
	}
	if len(changes) <= maxComparedChanges || lowest == highest {
		slices.SortFunc(changes, changeID.compare)
		return nil
	}
	if len(changes) >= minPacedChanges {
		if err := pace(); err != nil {
			return err
		}
	}
	shift := max(bits.Len64(uint64(highest-lowest))-radixBits, 0)
	getDigit := func(change changeID) uint8 { return uint8((change.revision - lowest) >> shift) }
	// The changes with a digit belong before ends[digit], and those before nextIndexes[digit] are in position.
	var nextIndexes, ends [1 << radixBits]int
	for _, change := range changes {
		ends[getDigit(change)]++
	}
	for digit := 1; digit < len(ends); digit++ {
		nextIndexes[digit] = ends[digit-1]
		ends[digit] += ends[digit-1]
	}
	start := 0
	for digit, end := range ends {
		for nextIndexes[digit] < end {
			index := nextIndexes[digit]
			target := &nextIndexes[getDigit(changes[index])]
			changes[index], changes[*target] = changes[*target], changes[index]
			*target++
		}
		if err := sortChanges(changes[start:end], pace); err != nil {
			return err
		}
		start = end
	}
	return nil
}
