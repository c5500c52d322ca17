package localcluster

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"
)

// statBlockBytes is the unit of st_blocks and ru_oublock.
const statBlockBytes = 512

// Usage is the resource consumption of a member. It is measured on Linux only.
type Usage struct {
	// CPU is user plus system time, summed over all starts.
	CPU time.Duration
	// WrittenBytes counts bytes sent to the block layer, summed over all starts.
	// It stays zero on tmpfs.
	WrittenBytes int64
	// ResidentBytes is the current resident set size.
	ResidentBytes int64
	// PeakResidentBytes is the largest resident set size of the running process.
	PeakResidentBytes int64
}

func (u Usage) add(other Usage) Usage {
	return Usage{
		CPU:               u.CPU + other.CPU,
		WrittenBytes:      u.WrittenBytes + other.WrittenBytes,
		ResidentBytes:     u.ResidentBytes + other.ResidentBytes,
		PeakResidentBytes: max(u.PeakResidentBytes, other.PeakResidentBytes),
	}
}

// GetUsage returns the consumption of the running process and all earlier ones.
func (m *Member) GetUsage() Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.process.isRunning() {
		return m.exitedUsage
	}
	return m.exitedUsage.add(ReadProcessUsage(m.process.handle.Pid))
}

// GetDirectorySize returns the bytes allocated to files in the data directory.
func (m *Member) GetDirectorySize() (int64, error) {
	var total int64
	err := filepath.WalkDir(m.DataDirectory, func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The server deleted the file during the walk.
		}
		if err == nil && !info.IsDir() {
			total += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return err
	})
	return total, err
}
