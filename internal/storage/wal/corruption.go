package wal

// MarkCorrupted records that the segment of address has unreadable data, so that its file
// is not recycled. It returns that file's path, or "" if the segment is unknown or
// already awaits TakeCorruptedSegments.
func (l *Log) MarkCorrupted(address uint64) (path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	corrupted := l.table.segments[GetSegmentNumber(address)]
	if corrupted == nil || corrupted.isCorruptionQueued {
		return ""
	}
	l.table.markCorrupted(corrupted)
	return l.getSlotPath(corrupted.Slot)
}

func (t *segmentTable) markCorrupted(corrupted *segment) {
	corrupted.isCorrupted, corrupted.isCorruptionQueued = true, true
	t.corruptionQueue = append(t.corruptionQueue, corrupted)
}

// addMissingSegment adds a segment of values whose file recovery did not find.
func (t *segmentTable) addMissingSegment(description Segment) {
	description.FileBytes = 0
	missing := &segment{Segment: description}
	t.segments[description.Number] = missing
	t.lastSlot, t.lastNumber = max(t.lastSlot, description.Slot), max(t.lastNumber, description.Number)
	t.markCorrupted(missing)
}

// HasCorruptedSegments reports whether TakeCorruptedSegments would return any.
func (l *Log) HasCorruptedSegments() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.table.corruptionQueue) > 0
}

// TakeCorruptedSegments returns the numbers of at most maxCount segments that were
// marked, or missing at recovery, and ends all appends to them. It is a maintenance
// method, and must follow a successful SyncCold.
func (l *Log) TakeCorruptedSegments(maxCount int) (numbers map[uint32]bool) {
	l.mutex.Lock()
	taken := l.table.corruptionQueue[:min(maxCount, len(l.table.corruptionQueue))]
	l.table.corruptionQueue, numbers = l.table.corruptionQueue[len(taken):], map[uint32]bool{}
	for _, corrupted := range taken {
		corrupted.isCorruptionQueued, numbers[corrupted.Number] = false, true
	}
	isTailCorrupted := numbers[GetSegmentNumber(l.nextFrameAddress)]
	l.mutex.Unlock()
	if isTailCorrupted {
		l.StartSegment()
	}
	for _, corrupted := range taken {
		l.SealColdSegment(corrupted.Number)
	}
	return numbers
}
