package mvcc

import (
	"cmp"
	"slices"
)

// A free slot serves only its own size class. So the blocks of sparse slabs are moved into
// the other slabs of their class, and the emptied slabs serve any size or are unmapped.
const (
	// A pass starts once it frees minEvacuatedSlabs, 1/evacuationDivisor of the arena's used
	// bytes, and evacuatedBytesPerRecord for each record that it has to scan.
	minEvacuatedSlabs       = 4
	evacuationDivisor       = 8
	evacuatedBytesPerRecord = 8
)

// evacuation is the position of a pass over the records that own the blocks of an arena.
type evacuation struct {
	isActive bool
	nextID   uint32
}

// countExcessSlabs returns how many slabs of class its blocks do not need.
func (a *arena) countExcessSlabs(class int) int {
	partial, usedSlots := a.partial[class], 0
	if len(partial) == 0 {
		return 0
	}
	for _, index := range partial {
		usedSlots += int(a.slabs[index].usedSlots)
	}
	slotsPerSlab := int(a.getSlabBytes()) / int(a.slabs[partial[0]].slotBytes)
	return len(partial) - (usedSlots+slotsPerSlab-1)/slotsPerSlab
}

// isFragmented reports whether a scan of recordCount records would free enough slabs.
func (a *arena) isFragmented(recordCount uint32) bool {
	requiredBytes := max(minEvacuatedSlabs*a.getSlabBytes(), a.usedSlotBytes/evacuationDivisor, int64(recordCount)*evacuatedBytesPerRecord)
	if a.getFreeBytes() < requiredBytes {
		return false
	}
	for class := range a.partial {
		requiredBytes -= int64(a.countExcessSlabs(class)) * a.getSlabBytes()
	}
	return requiredBytes <= 0
}

// markExcessSlabs stops allocating from the sparsest slabs of each class.
func (a *arena) markExcessSlabs() {
	for class, partial := range a.partial {
		sparsestFirst := slices.SortedFunc(slices.Values(partial), func(left, right uint32) int {
			return cmp.Compare(a.slabs[left].usedSlots, a.slabs[right].usedSlots)
		})
		for _, index := range sparsestFirst[:a.countExcessSlabs(class)] {
			a.removePartial(&a.slabs[index])
			a.slabs[index].isEvacuating = true
		}
	}
}

// evacuateBlock moves *b if its slab is marked, and returns the bytes that it copied.
func (a *arena) evacuateBlock(b *block, length uint32) int {
	source := *b
	if !a.slabs[source.slab].isEvacuating {
		return 0
	}
	*b = a.store(a.getBytes(source, length))
	a.free(source)
	return int(length)
}

// DefragmentStep moves one batch of keys or values out of sparse slabs, and reports whether it did work.
func (s *Store) DefragmentStep() bool {
	if !s.needsDefragmentation() {
		return false
	}
	x, err := s.beginSession(modeMaintain)
	defer x.end()
	moveValue := func(id uint32) int {
		version := x.versions.get(id)
		resident := version.getResidentBlock()
		copiedBytes := x.values.evacuateBlock(&resident, version.length)
		if copiedBytes > 0 {
			version.setResidentBlock(resident)
		}
		return copiedBytes
	}
	moveKey := func(id uint32) int {
		key := x.keys.get(id)
		return x.keyBytes.evacuateBlock(&key.bytes, key.length)
	}
	return err == nil && (x.stepEvacuation(&x.valueEvacuation, &x.values, x.versions.length, moveValue) ||
		x.stepEvacuation(&x.keyEvacuation, &x.keyBytes, x.keys.length, moveKey))
}

func (s *Store) needsDefragmentation() (isNeeded bool) {
	s.mutex.runShortRead(func() {
		isNeeded = s.valueEvacuation.isActive || s.keyEvacuation.isActive || s.values.isFragmented(s.versions.length) || s.keyBytes.isFragmented(s.keys.length)
	})
	return isNeeded
}

// stepEvacuation starts or continues pass, which calls moveBlock for the IDs below recordCount.
func (x *session) stepEvacuation(pass *evacuation, blocks *arena, recordCount uint32, moveBlock func(id uint32) (copiedBytes int)) (didWork bool) {
	if !pass.isActive {
		if !blocks.isFragmented(recordCount) {
			return false
		}
		blocks.markExcessSlabs()
		pass.nextID = 0
	}
	for isBatchComplete := false; pass.nextID < recordCount && !isBatchComplete; pass.nextID++ {
		if copiedBytes := moveBlock(pass.nextID); copiedBytes > 0 || pass.nextID%recordsPerWork == 0 {
			x.work += copiedBytes / bytesPerWork
			isBatchComplete = x.addWork()
		}
	}
	pass.isActive = pass.nextID < recordCount
	return true
}
