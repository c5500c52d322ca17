package mvcc

import (
	"math/bits"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// slabBytes is the size of a huge page.
	slabBytes = 2 << 20
	// Each of about 160 size classes can keep one nearly empty slab. So below a
	// memory limit of minBytesForHugeSlabs, slabs have smallSlabBytes instead.
	minBytesForHugeSlabs = 448 << 20
	smallSlabBytes       = 256 << 10
	// minSlabsForHugePages keeps a small store from paying a whole huge page for
	// each size class that it uses.
	minSlabsForHugePages = 32
	// maxSlotBytes is the largest size class. A larger block has its own mapping.
	maxSlotBytes = 128 << 10
	// Each size class is a multiple of slotAlignment.
	slotAlignment = 16
	maxSlabSlots  = slabBytes / slotAlignment
	// maxSlabs, which hold at least a terabyte, keeps a block within the 40 bits of versionRecord.
	maxSlabs = 1 << 40 / maxSlabSlots
	// maxHeapBytes of blocks come from the Go heap, so a small store maps nothing.
	maxHeapBytes = 1 << 20
	// maxSpareSlabs bounds the empty slabs that stay mapped for reuse.
	maxSpareSlabs = 8
)

// block identifies an allocation. The zero value is no allocation.
type block struct {
	slab, offset uint32
}

// slab is a run of equal slots, or a single block if slotBytes is 0.
type slab struct {
	data      []byte
	isMapped  bool
	class     uint8
	slotBytes uint32
	usedSlots uint32
	// unusedOffset is the first slot that was never allocated.
	unusedOffset uint32
	// freeHead is 1 + the offset of a freed slot, whose first 4 bytes link on.
	freeHead uint32
	// partialIndex is the index in arena.partial[class] while a slot is free.
	partialIndex uint32
	// isEvacuating keeps the slab out of arena.partial, until its last block is freed.
	isEvacuating bool
}

func (s *slab) isFull() bool { return s.freeHead == 0 && int(s.unusedOffset+s.slotBytes) > len(s.data) }

// arena is a size-class allocator outside the Go heap: the garbage collector
// neither scans its memory nor counts it toward the heap goal.
type arena struct {
	// supply is nil until the arena has minSlabsForHugePages.
	supply        *slabSupply
	hasSmallSlabs bool

	slabs     []slab // index 0 is unused
	freeSlabs []uint32
	partial   [][]uint32 // by class: the slabs with a free slot
	spare     [][]byte
	heapBytes int
	// slabCount counts the slabs that are divided into slots.
	slabCount int
	// usedSlotBytes sums the allocated slots, and singleBytes the blocks that have their own slab.
	usedSlotBytes, singleBytes int64
}

func (a *arena) getSlabBytes() int64 {
	if a.hasSmallSlabs {
		return smallSlabBytes
	}
	return slabBytes
}

// getUsedBytes returns the size of the allocated blocks.
func (a *arena) getUsedBytes() int64 { return a.usedSlotBytes + a.singleBytes }

// getFreeBytes returns the mapped memory that holds no block.
func (a *arena) getFreeBytes() int64 {
	return int64(a.slabCount+len(a.spare))*a.getSlabBytes() - a.usedSlotBytes
}

// getBlockBytes returns the memory that a block of size bytes takes.
func getBlockBytes(size uint32) int64 {
	if size == 0 || size > maxSlotBytes {
		return int64(size)
	}
	_, slotBytes := getSizeClass(int(size))
	return int64(slotBytes)
}

// getSizeClass rounds size up to a multiple of 16 bytes or of 1/16 of its
// power of two, whichever is larger.
func getSizeClass(size int) (class, slotBytes int) {
	shift := max(bits.Len(uint(size-1))-5, 4)
	steps := (size-1)>>shift + 1
	return (shift-4)*16 + steps, steps << shift
}

// mapMemory falls back to the Go heap at the process's limit of mappings.
func mapMemory(size int) (data []byte, isMapped bool) {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return make([]byte, size), false
	}
	return data, true
}

func unmapMemory(data []byte) {
	if err := unix.Munmap(data); err != nil {
		// Splitting a merged mapping fails at the limit of mappings. The pages
		// can still be returned.
		_ = unix.Madvise(data, unix.MADV_DONTNEED)
	}
}

func (a *arena) getBytes(b block, length uint32) []byte {
	return a.slabs[b.slab].data[b.offset : b.offset+length]
}

// store copies data, which must not be empty, into a new block.
func (a *arena) store(data []byte) block {
	b := a.allocate(len(data))
	copy(a.getBytes(b, uint32(len(data))), data)
	return b
}

// allocate returns a block of size bytes with undefined content.
func (a *arena) allocate(size int) block {
	if a.heapBytes+size <= maxHeapBytes && len(a.partial) == 0 {
		a.heapBytes += size
		return block{slab: a.addSlab(slab{data: make([]byte, size)})}
	}
	if size > maxSlotBytes {
		data, isMapped := mapMemory(size)
		if !isMapped {
			a.heapBytes += size
		}
		return block{slab: a.addSlab(slab{data: data, isMapped: isMapped})}
	}
	class, slotBytes := getSizeClass(size)
	for len(a.partial) <= class {
		a.partial = append(a.partial, nil)
	}
	if len(a.partial[class]) == 0 {
		fresh := slab{class: uint8(class), slotBytes: uint32(slotBytes), isMapped: true}
		if a.supply == nil && a.slabCount >= minSlabsForHugePages && !a.hasSmallSlabs {
			a.supply = &slabSupply{}
		}
		switch {
		case len(a.spare) > 0:
			fresh.data = pop(&a.spare)
		case a.supply != nil:
			fresh.data, fresh.isMapped = a.supply.take()
		default:
			fresh.data, fresh.isMapped = mapMemory(int(a.getSlabBytes()))
		}
		a.slabCount++
		a.addPartial(a.addSlab(fresh))
	}
	index := a.partial[class][len(a.partial[class])-1]
	s := &a.slabs[index]
	offset := s.unusedOffset
	if s.freeHead != 0 {
		offset = s.freeHead - 1
		s.freeHead = littleEndian.Uint32(s.data[offset:])
	} else {
		s.unusedOffset += s.slotBytes
	}
	s.usedSlots++
	a.usedSlotBytes += int64(slotBytes)
	if s.isFull() {
		a.removePartial(s)
	}
	return block{slab: index, offset: offset}
}

func (a *arena) free(b block) {
	s := &a.slabs[b.slab]
	if s.slotBytes != 0 {
		if s.isFull() {
			a.addPartial(b.slab)
		}
		a.usedSlotBytes -= int64(s.slotBytes)
		littleEndian.PutUint32(s.data[b.offset:], s.freeHead)
		s.freeHead = b.offset + 1
		s.usedSlots--
		if s.usedSlots > 0 {
			return
		}
		a.slabCount--
		if !s.isEvacuating {
			a.removePartial(s)
		}
	} else {
		a.singleBytes -= int64(len(s.data))
	}
	switch {
	case s.isMapped && s.slotBytes != 0 && len(a.spare) < maxSpareSlabs:
		a.spare = append(a.spare, s.data)
	case s.isMapped:
		unmapMemory(s.data)
	case s.slotBytes == 0:
		a.heapBytes -= len(s.data)
	}
	*s = slab{}
	a.freeSlabs = append(a.freeSlabs, b.slab)
}

func (a *arena) addSlab(s slab) uint32 {
	if s.slotBytes == 0 {
		a.singleBytes += int64(len(s.data))
	}
	if len(a.freeSlabs) > 0 {
		index := pop(&a.freeSlabs)
		a.slabs[index] = s
		return index
	}
	if a.slabs == nil {
		a.slabs = make([]slab, 1, 16)
	}
	if len(a.slabs) == maxSlabs {
		panic("mvcc: the slabs of an arena exceed maxSlabs")
	}
	a.slabs = append(a.slabs, s)
	return uint32(len(a.slabs) - 1)
}

func (a *arena) addPartial(index uint32) {
	s := &a.slabs[index]
	s.partialIndex = uint32(len(a.partial[s.class]))
	a.partial[s.class] = append(a.partial[s.class], index)
}

func (a *arena) removePartial(s *slab) {
	last := pop(&a.partial[s.class])
	if int(s.partialIndex) < len(a.partial[s.class]) {
		a.partial[s.class][s.partialIndex] = last
		a.slabs[last].partialIndex = s.partialIndex
	}
}

// release frees every block.
func (a *arena) release() {
	for s := range slices.Values(a.slabs) {
		if s.isMapped {
			unmapMemory(s.data)
		}
	}
	for _, data := range a.spare {
		unmapMemory(data)
	}
	if a.supply != nil {
		a.supply.release()
	}
	*a = arena{}
}

func pop[T any](stack *[]T) T {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}
