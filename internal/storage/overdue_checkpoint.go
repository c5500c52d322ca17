package storage

import "steadykv.example/steadykv/internal/base/vfs"

// overdueRunCount is the number of runs without a checkpoint after which Open frees the garbage.
const overdueRunCount = 2

// reclaimIfOverdue frees a directory that is mostly garbage before the member can append
// to it. So restarts that never leave time for a checkpoint cannot make it grow either.
func (s *Storage) reclaimIfOverdue() error {
	if s.replayedRunCount < overdueRunCount {
		return nil
	}
	store := s.machine.Store()
	for didWork := true; didWork; {
		didWork = store.TrimStep()
	}
	if s.estimateGarbageBytes() < max(s.config.MinReplayBytes/2, store.Stats().RetainedBytes) {
		return nil
	}
	s.config.Logger.Warn("the last runs ended before a checkpoint; freeing disk space before the start", "garbage_bytes", s.estimateGarbageBytes())
	// A checkpoint plans the cleaning of the segments that it takes out of the replay.
	err := s.cleanAndCheckpoint()
	if err == nil && s.maintenance.relocator != nil {
		err = s.cleanAndCheckpoint()
	}
	if !vfs.IsTransient(err) {
		return err
	}
	s.config.Logger.Warn("cannot free disk space before the start; maintenance will repeat that", "error", err)
	return nil
}

func (s *Storage) cleanAndCheckpoint() error {
	for s.maintenance.relocator != nil {
		if err := s.stepCleaning(); err != nil {
			return err
		}
	}
	return s.writeCheckpointNow()
}
