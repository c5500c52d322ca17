package wal

// MarkDamaged records that the segment of address has unreadable data, so that its file
// is not recycled. It returns that file's path, or "" if the segment is unknown or
// already awaits TakeDamagedSegments.
func (l *Log) MarkDamaged(address uint64) (path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	damaged := l.table.segments[GetSegmentNumber(address)]
	if damaged == nil || damaged.isDamageQueued {
		return ""
	}
	l.table.markDamaged(damaged)
	return l.getSlotPath(damaged.Slot)
}

func (t *segmentTable) markDamaged(damaged *segment) {
	damaged.isDamaged, damaged.isDamageQueued = true, true
	t.damageQueue = append(t.damageQueue, damaged)
}

// addMissingSegment adds a segment of values whose file recovery did not find.
func (t *segmentTable) addMissingSegment(description Segment) {
	description.FileBytes = 0
	missing := &segment{Segment: description}
	t.segments[description.Number] = missing
	t.lastSlot, t.lastNumber = max(t.lastSlot, description.Slot), max(t.lastNumber, description.Number)
	t.markDamaged(missing)
}

// HasDamagedSegments reports whether TakeDamagedSegments would return any.
func (l *Log) HasDamagedSegments() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.table.damageQueue) > 0
}

// TakeDamagedSegments returns the numbers of at most maxCount segments that were
// marked, or missing at recovery, and ends all appends to them. It is a maintenance
// method, and must follow a successful SyncCold.
func (l *Log) TakeDamagedSegments(maxCount int) (numbers map[uint32]bool) {
	l.mutex.Lock()
	taken := l.table.damageQueue[:min(maxCount, len(l.table.damageQueue))]
	l.table.damageQueue, numbers = l.table.damageQueue[len(taken):], map[uint32]bool{}
	for _, damaged := range taken {
		damaged.isDamageQueued, numbers[damaged.Number] = false, true
	}
	isTailDamaged := numbers[GetSegmentNumber(l.nextFrameAddress)]
	l.mutex.Unlock()
	if isTailDamaged {
		l.StartSegment()
	}
	for _, damaged := range taken {
		l.SealColdSegment(damaged.Number)
	}
	return numbers
}
