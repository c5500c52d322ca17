package storage

import (
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

// Returning space to the file system can stall the log's syncs, above all on a
// mount with "discard". So a busy store reuses its files, and the rest is released
// in small, spaced steps. See journal/log-as-store.md.
const (
	// rateWindow is the period over which the log's write rate is measured.
	rateWindow = 5 * time.Second
	// After a step of release, the next waits for releaseSpacingFactor times as long
	// as it took, and at most maxReleaseSpacing.
	releaseSpacingFactor = 20
	maxReleaseSpacing    = 500 * time.Millisecond
	// truncationSizeFactor is the multiple of Config.StepBytes that one step cuts off a replaced checkpoint.
	truncationSizeFactor = 4
)

// releaseState is the part of maintainer that returns space to the file system.
type releaseState struct {
	nextStepTime time.Duration
	// replacedCheckpoint, unless nil, has no name any more. This handle keeps its space allocated.
	replacedCheckpoint vfs.File
	// windowStart and windowStartBytes begin the current rateWindow.
	windowStart      time.Duration
	windowStartBytes int64
	// previousRate is the log's write rate in the previous window, in bytes per second.
	previousRate float64
}

// measureWriteRate returns the log's recent write rate. It is 0 after two idle windows.
func (r *releaseState) measureWriteRate(now time.Duration, writtenBytes int64) (bytesPerSecond float64) {
	elapsed := now - r.windowStart
	rate := float64(writtenBytes-r.windowStartBytes) / max(elapsed, rateWindow).Seconds()
	if elapsed >= rateWindow {
		r.windowStart, r.windowStartBytes, r.previousRate = now, writtenBytes, rate
	}
	return max(rate, r.previousRate)
}

// stepRelease shortens the replaced checkpoint or removes a free file, if a step is due.
func (m *maintainer) stepRelease() (didWork bool, err error) {
	r, started := &m.release, m.config.Now()
	poolBytes := int64(r.measureWriteRate(started, m.log.GetWrittenBytes()) * m.config.PoolHorizon.Seconds())
	if m.space.needsRelease {
		poolBytes = 0
	}
	switch {
	case m.writerNeedsSpace.Swap(false):
		return false, m.releaseAll()
	case m.space.isInReserve && m.log.GetUsage().FreeBytes > m.space.availableBytes:
		// The log may grow faster than one file for each step is released.
		return true, m.log.EmptyPool()
	case started < r.nextStepTime && !m.space.isInReserve:
		return false, nil
	case r.replacedCheckpoint != nil:
		didWork, err = true, r.shortenCheckpoint(int64(truncationSizeFactor*m.config.StepBytes))
	default:
		didWork, err = m.log.ShrinkPool(poolBytes)
	}
	if now := m.config.Now(); didWork {
		r.nextStepTime = now + min(releaseSpacingFactor*(now-started), maxReleaseSpacing)
	}
	return didWork, err
}

// releaseAll returns all free space at once, for a full disk.
func (m *maintainer) releaseAll() error {
	m.release.closeReplacedCheckpoint()
	return m.log.EmptyPool()
}

func (r *releaseState) shortenCheckpoint(stepBytes int64) error {
	size, err := r.replacedCheckpoint.Size()
	if err == nil && size > stepBytes {
		return r.replacedCheckpoint.Truncate(size - stepBytes)
	}
	r.closeReplacedCheckpoint()
	return err
}

func (r *releaseState) closeReplacedCheckpoint() {
	if r.replacedCheckpoint != nil {
		r.replacedCheckpoint.Close() // its contents are obsolete
		r.replacedCheckpoint = nil
	}
}

// replaceCheckpoint publishes the temporary checkpoint, and leaves the space of the previous one to stepRelease.
func (m *maintainer) replaceCheckpoint() (err error) {
	path := m.storage.directory.getPath(checkpointName)
	// If it is missing or does not open, the rename releases its space at once.
	previous, _ := m.config.FS.Open(path, 0)
	r := &m.release
	r.closeReplacedCheckpoint()
	r.replacedCheckpoint = previous
	if err = vfs.PublishFile(m.config.FS, path); err != nil {
		r.closeReplacedCheckpoint() // recovery may still need it, so it must not be truncated
	}
	return err
}
