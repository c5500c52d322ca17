package storage

import (
	"fmt"

	"steadykv/internal/wal"
)

const (
	// A segment is cleaned when less than cleaningThreshold of it is live, so
	// the cleaner writes at most one byte for each that it frees.
	cleaningThreshold = 0.5
	// transferCleaningThreshold applies during catch-up, when disk use matters
	// more than write amplification: it keeps the store within 1.25 times its data.
	transferCleaningThreshold = 0.8
	// recordOverheadBytes estimates what a log segment holds for a value besides
	// the value. Without it, every segment of small values would look sparse.
	recordOverheadBytes = 128
)

// planCleaning starts the relocation of the live values in the sparse segments
// among candidates. The next checkpoint then finds those segments dead.
func (s *Storage) planCleaning(published *checkpoint, candidates []wal.Segment) {
	// Cleaning never causes more cleaning, so that an idle store comes to rest.
	if s.maintenance.relocator != nil || published.cause == causeCleaning {
		return
	}
	threshold := cleaningThreshold
	if published.hasTransferred {
		threshold = transferCleaningThreshold
	}
	victims := map[uint32]bool{}
	var reclaimableBytes int64
	for _, segment := range candidates {
		usage := published.usage[segment.Number]
		liveBytes := usage.valueBytes
		if !segment.IsCold {
			liveBytes += usage.valueCount * recordOverheadBytes
		}
		if float64(liveBytes) < threshold*float64(segment.FileBytes) {
			victims[segment.Number] = true
			reclaimableBytes += segment.FileBytes - liveBytes
		}
	}
	// Freeing the victims costs another checkpoint.
	if reclaimableBytes < max(s.getMinReclaimBytes(), s.checkpointBytes.Load()) {
		return
	}
	for number := range victims {
		s.log.SealColdSegment(number)
	}
	isVictim := func(address uint64) bool { return victims[wal.GetSegmentNumber(address)] }
	s.maintenance.relocator = s.machine.Store().NewRelocator(isVictim, s.relocateValue)
}

func (s *Storage) relocateValue(value []byte) (uint64, error) {
	started := s.config.Now()
	address, err := s.log.AppendCold(value)
	s.maintenance.writeDuration += s.config.Now() - started
	if err == nil {
		s.relocatedBytes.Add(int64(len(value)))
	}
	return address, err
}

func (s *Storage) stepCleaning() error {
	isDone, err := s.maintenance.relocator.Step()
	if err != nil {
		return fmt.Errorf("relocate values: %w", err)
	}
	if isDone {
		s.maintenance.relocator, s.maintenance.hasCleaned = nil, true
	}
	return nil
}
