package storage

import (
	"errors"
	"maps"
	"slices"
	"time"

	"steadykv/internal/state"
	"steadykv/internal/wal"
)

// A full disk has no room for a checkpoint, nor for the log that must be durable before it. So the segments
// that precede the replay and hold only compacted values are deleted without one, once a recovery would repeat
// the compaction. If the compaction itself cannot be written, the member imports a peer's state instead. Only an
// import deletes sooner; after a crash within it, the deleted values count as damaged until it is repeated.

// importDelay is how long a disk must stay full before an import replaces its unwritten log.
const importDelay = 5 * time.Second

var errSegmentDeleted = errors.New("it refers to a segment that a full disk had to delete")

// deletableSegments is the part of maintenanceState that deleteDeadSegments needs.
type deletableSegments struct {
	// numbers has the segments of which a recovery needs only the values that are still at their addresses.
	numbers map[uint32]bool
	// surveyedRevision is the trim floor of the last scan, and surveyedTransfer its Storage.transferAddress.
	surveyedRevision int64
	surveyedTransfer uint64
	// dead and liveBytes are the results of that scan.
	dead      []wal.Segment
	liveBytes int64
	// importTime, unless 0, is when an import becomes due.
	importTime time.Duration
}

func listDeletableSegments(published manifest) deletableSegments {
	numbers := map[uint32]bool{}
	for _, segment := range published.segments {
		numbers[segment.Number] = true
	}
	delete(numbers, wal.GetSegmentNumber(published.replayStart.address))
	for _, entry := range published.unapplied {
		delete(numbers, wal.GetSegmentNumber(entry.address))
	}
	return deletableSegments{numbers: numbers}
}

// exclude keeps segments whose values are being copied: only the next checkpoint has the new addresses.
func (d *deletableSegments) exclude(numbers map[uint32]bool) {
	maps.DeleteFunc(d.numbers, func(number uint32, _ bool) bool { return numbers[number] })
}

// surveyUsage scans the machine as a checkpoint does, and writes nothing.
func (s *Storage) surveyUsage() (*checkpoint, error) {
	survey := &checkpoint{usage: map[uint32]*segmentUsage{}}
	scan := s.machine.NewCheckpointWriter(survey.countValue)
	defer scan.Close()
	var chunk []byte
	for isLast := false; !isLast; {
		chunk, isLast = scan.AppendChunk(chunk[:0])
	}
	return survey, s.machine.Err()
}

// findDeadSegments scans once for each compaction or catch-up record.
func (s *Storage) findDeadSegments() error {
	d, floor, transferAddress := &s.maintenance.deletable, s.machine.Store().GetTrimFloor(), s.getTransferAddress()
	if floor <= 0 || floor == d.surveyedRevision && transferAddress == d.surveyedTransfer {
		return nil
	}
	survey, err := s.surveyUsage()
	if err != nil {
		return err
	}
	d.surveyedRevision, d.surveyedTransfer, d.liveBytes = floor, transferAddress, survey.countLiveBytes()
	d.dead = slices.DeleteFunc(s.log.ListSegments(), func(segment wal.Segment) bool {
		return !d.numbers[segment.Number] || survey.usage[segment.Number] != nil
	})
	return nil
}

// compactionSample bounds the index of the last compaction from above.
type compactionSample struct {
	revision int64
	index    uint64
}

func (c *compactionSample) observeMachine(machine *state.Machine) {
	if revision := machine.Store().CompactRevision(); revision != c.revision {
		_ = machine.Err() // It waits for the end of the entry that has the compaction.
		*c = compactionSample{revision, machine.Applied().Index}
	}
}

// discardCompactedHistory keeps a start that lacks segments from delaying the trim, whose values they may have held.
func (s *Storage) discardCompactedHistory() {
	if s.log.HasDamagedSegments() {
		s.machine.Store().GetTrimFloor()
	}
}

// deleteDeadSegments leaves the files to releaseAll.
func (s *Storage) deleteDeadSegments() error {
	m := &s.maintenance
	if m.checkpoint != nil && m.checkpoint.scan != nil {
		return nil
	}
	if err := s.findDeadSegments(); err != nil || len(m.deletable.dead) == 0 || !s.decideDeletion() {
		return err
	}
	for _, segment := range m.deletable.dead {
		if s.log.DeleteSegment(segment.Number) && m.checkpoint != nil && m.checkpoint.usage[segment.Number] != nil {
			s.config.Logger.Info("abandoned a checkpoint", "cause", s.abandonCheckpoint(errSegmentDeleted))
		}
	}
	m.deletable.dead = nil
	return nil
}

// decideDeletion reports whether the dead segments are deleted now. If not, it may ask for an import.
func (s *Storage) decideDeletion() bool {
	m, d, segmentBytes := &s.maintenance, &s.maintenance.deletable, int64(s.config.SegmentBytes)
	s.measureSpace()
	isFull := s.isWriterFull.Load() && m.space.availableBytes < segmentBytes
	if isFull && !s.log.IsSynced(s.importAddress.Load()) {
		return true
	}
	var deadBytes int64
	for _, segment := range d.dead {
		deadBytes += segment.FileBytes
	}
	spareBytes := deadBytes + m.space.availableBytes - s.checkpointBytes.Load()
	// An import may send all live data again.
	mayImport := isFull && s.isImportOffered.Load() && d.liveBytes+segmentBytes < spareBytes && 2*deadBytes > m.space.usedBytes
	// Otherwise the unwritten log takes all of the space before a checkpoint can follow it.
	fitsLog := s.log.GetActivity().UnsyncedBytes < spareBytes
	m.compaction.observeMachine(s.machine)
	isDurable := m.compaction.index <= max(s.recoveredCommitIndex, s.marker.getValue().CommitIndex) && s.IsTransferDurable()
	if isDurable && (fitsLog || !mayImport) {
		return true
	}
	if now := s.config.Now(); !mayImport {
		d.importTime = 0
	} else if d.importTime == 0 {
		d.importTime = now + importDelay
	} else if now >= d.importTime {
		s.needsImport.Store(true)
	}
	return false
}

// OfferImport says whether the caller could now discard the unwritten log and import a peer's
// state instead. It reports whether the caller must do so to free a full disk, and never waits for I/O.
func (s *Storage) OfferImport(isPossible bool) (isNeeded bool) {
	s.isImportOffered.Store(isPossible)
	return s.needsImport.Swap(false) && isPossible
}
