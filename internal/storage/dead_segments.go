package storage

import (
	"errors"
	"maps"

	"steadykv/internal/wal"
)

// A full disk has no room for a checkpoint, nor for the log that must be durable before it. So
// the segments that precede the replay and hold only compacted values are deleted without one.
// A recovery from the last checkpoint takes their values for damaged, until it applies the
// compaction again. That is committed, so the member gets it from its log or from its peers.

var errSegmentDeleted = errors.New("it refers to a segment that a full disk had to delete")

// deletableSegments is the part of maintenanceState that deleteDeadSegments needs.
type deletableSegments struct {
	// numbers has the segments of which a recovery needs only the values that are still at their addresses.
	numbers map[uint32]bool
	// surveyedRevision is the trim floor of the last scan, and surveyedTransfer its Storage.transferAddress.
	surveyedRevision int64
	surveyedTransfer uint64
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

// deleteDeadSegments leaves the files to releaseAll. It scans once for each compaction or catch-up record.
func (s *Storage) deleteDeadSegments() error {
	m, floor, transferAddress := &s.maintenance, s.machine.Store().GetTrimFloor(), s.getTransferAddress()
	isSurveyed := floor == m.deletable.surveyedRevision && transferAddress == m.deletable.surveyedTransfer
	if floor <= 0 || isSurveyed || m.checkpoint != nil && m.checkpoint.scan != nil {
		return nil
	}
	m.deletable.surveyedRevision, m.deletable.surveyedTransfer = floor, transferAddress
	survey, err := s.surveyUsage()
	if err != nil {
		return err
	}
	for _, segment := range s.log.ListSegments() {
		if !m.deletable.numbers[segment.Number] || survey.usage[segment.Number] != nil || !s.log.DeleteSegment(segment.Number) {
			continue
		}
		if m.checkpoint != nil && m.checkpoint.usage[segment.Number] != nil {
			s.config.Logger.Info("abandoned a checkpoint", "cause", s.abandonCheckpoint(errSegmentDeleted))
		}
	}
	return nil
}
