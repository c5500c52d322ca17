package mvcc

import "sync"

// maxPreparedSlabs bounds the slabs that are populated ahead of their use.
const maxPreparedSlabs = 8

// slabSupply populates huge pages in the background, because the first write to
// one can take milliseconds. Huge pages make random access faster. They also
// shorten the time for which the kernel keeps a killed member's sockets open
// while it frees the memory: 7 ms a gigabyte instead of 200.
type slabSupply struct {
	mutex       sync.Mutex
	prepared    [][]byte
	isPreparing bool
	preparer    sync.WaitGroup
}

// take returns a slab in a huge page, which is populated unless demand outran the supply.
func (s *slabSupply) take() (data []byte, isMapped bool) {
	s.mutex.Lock()
	if len(s.prepared) > 0 {
		data = pop(&s.prepared)
	}
	if !s.isPreparing && len(s.prepared) <= maxPreparedSlabs/2 {
		s.isPreparing = true
		s.preparer.Go(s.prepare)
	}
	s.mutex.Unlock()
	if data != nil {
		return data, true
	}
	return mapHugeSlab()
}

func (s *slabSupply) prepare() {
	for isNeeded := true; isNeeded; {
		data, isMapped := mapHugeSlab()
		if isMapped {
			populateMemory(data)
		}
		s.mutex.Lock()
		if isMapped {
			s.prepared = append(s.prepared, data)
		}
		isNeeded = isMapped && len(s.prepared) < maxPreparedSlabs
		s.isPreparing = isNeeded
		s.mutex.Unlock()
	}
}

// release must not run concurrently with take.
func (s *slabSupply) release() {
	s.preparer.Wait()
	for len(s.prepared) > 0 {
		unmapMemory(pop(&s.prepared))
	}
}

func mapHugeSlab() (data []byte, isMapped bool) {
	data, isMapped = mapMemory(slabBytes)
	if isMapped {
		adviseHugePages(data)
	}
	return data, isMapped
}
