package storage

// The results of an entry's value compares are the data of an applied record, which releases
// before 0.4.0 ignore. A replay then repeats them even if the values have been corrupted since.

type compareRecord struct {
	index   uint64
	results []byte
}

// logCompareResults is the argument of state.Machine.SetCompareLogger.
func (s *Storage) logCompareResults(index uint64, results []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCapturing {
		s.recentCompares = append(s.recentCompares, compareRecord{index, results})
	}
	s.stageCompareResults(index, results)
	s.appendStaged()
}

func (s *Storage) stageCompareResults(index uint64, results []byte) {
	s.stageApplied(index)
	s.records[len(s.records)-1].Data = results
}

func (s *Storage) setCapturing(isCapturing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCapturing, s.recentCompares = isCapturing, nil
}

// appendReplayStart returns where the replay after a capture at capturedIndex starts. It repeats
// the results of the entries that were applied since the capture. The caller holds s.mutex.
func (s *Storage) appendReplayStart(capturedIndex uint64) recordLocation {
	defer s.clearStaged()
	for _, record := range s.recentCompares {
		if record.index > capturedIndex {
			s.stageCompareResults(record.index, record.results)
		}
	}
	s.stageApplied(max(s.loggedApplied, s.recoveredCommitIndex, capturedIndex))
	frameAddress := s.log.Append(s.records, 0)
	return recordLocation{frameAddress, s.records[0].Address}
}
