package storage

import "steadykv.example/steadykv/internal/base/vfs"

// overdueRunCount is the number of runs without a checkpoint after which Open frees the garbage.
const overdueRunCount = 2

// reclaimIfOverdue frees a directory that is mostly garbage before the member can append
// to it. So restarts that never leave time for a checkpoint cannot make it grow either.
func (m *maintainer) reclaimIfOverdue() error {
	if m.storage.replayedRunCount < overdueRunCount {
		return nil
	}
	store := m.machine.Store()
	for didWork := true; didWork; {
		didWork = store.TrimStep()
	}
	if m.estimateGarbageBytes() < max(m.config.MinReplayBytes/2, store.Stats().RetainedBytes) {
		return nil
	}
	m.config.Logger.Warn("the last runs ended before a checkpoint; freeing disk space before the start", "garbage_bytes", m.estimateGarbageBytes())
	// A checkpoint plans the cleaning of the segments that it takes out of the replay.
	err := m.cleanAndCheckpoint()
	if err == nil && m.relocator != nil {
		err = m.cleanAndCheckpoint()
	}
	if !vfs.IsTransient(err) {
		return err
	}
	m.config.Logger.Warn("cannot free disk space before the start; maintenance will repeat that", "error", err)
	return nil
}

func (m *maintainer) cleanAndCheckpoint() error {
	for m.relocator != nil {
		if err := m.stepCleaning(); err != nil {
			return err
		}
	}
	return m.writeCheckpointNow()
}
