package processors

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"strconv"
	"time"
)

// throttleCounter reads for how long the CPU quota of a cgroup has stopped its tasks.
type throttleCounter struct {
	file *os.File
	// quotaCPUs is the quota of that cgroup divided by its period, or 0 if it has no quota of its own.
	quotaCPUs float64
}

// openThrottleCounter returns the counter of the first of cgroupDirectories that has been throttled, or nil.
func openThrottleCounter(cgroupDirectories []string) *throttleCounter {
	for _, directory := range cgroupDirectories {
		// Linux has the first file from 6.6. It also covers the quotas of the cgroup's ancestors.
		for _, name := range []string{"cpu.stat.local", "cpu.stat"} {
			if file, err := os.Open(path.Join(directory, name)); err == nil {
				if counter := (&throttleCounter{file: file}); counter.readThrottledTime() > 0 {
					counter.quotaCPUs = readQuotaCPUs(directory)
					return counter
				}
				_ = file.Close()
			}
		}
	}
	return nil
}

// readQuotaCPUs returns the quota of a cgroup of version 1 or 2 divided by its period, or 0 if it has none.
func readQuotaCPUs(directory string) float64 {
	var content []byte
	// Version 2 has both numbers in the first file, and version 1 has the other two files.
	for _, name := range []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"} {
		fileContent, _ := os.ReadFile(path.Join(directory, name))
		content = append(content, fileContent...)
	}
	// No quota is "max" or -1, so the scan fails.
	var quota, period uint64
	if _, err := fmt.Sscan(string(content), &quota, &period); err != nil || period == 0 {
		return 0
	}
	return float64(quota) / float64(period)
}

// readThrottledTime returns a sum over all CPUs, or 0 after an error.
func (c *throttleCounter) readThrottledTime() time.Duration {
	var content [512]byte
	length, _ := c.file.ReadAt(content[:], 0) // The file is shorter, so the error is io.EOF.
	return parseThrottledTime(content[:length])
}

// parseThrottledTime takes the content of cpu.stat in cgroup version 1 or 2. It returns 0 if that has no such counter.
func parseThrottledTime(content []byte) time.Duration {
	for line := range bytes.Lines(content) {
		name, text, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		count, _ := strconv.ParseUint(string(text), 10, 63)
		switch string(name) {
		case "throttled_time":
			return time.Duration(count)
		case "throttled_usec":
			return max(time.Duration(count)*time.Microsecond, 0)
		}
	}
	return 0
}
