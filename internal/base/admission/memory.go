package admission

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// defaultMemoryBytes is assumed on a system without /proc/meminfo.
const defaultMemoryBytes = 4 << 30

// ReadMemoryLimit returns the lowest of the machine's memory and the limits of the
// process's cgroup and its ancestors, in bytes. root is the root of the file system.
func ReadMemoryLimit(root fs.FS) uint64 {
	// A missing file means that there is no such limit.
	readText := func(name string) string {
		content, _ := fs.ReadFile(root, name)
		return strings.TrimSpace(string(content))
	}
	var totalKilobytes uint64 = defaultMemoryBytes >> 10
	_, _ = fmt.Sscanf(readText("proc/meminfo"), "MemTotal: %d", &totalKilobytes)
	limit := totalKilobytes << 10
	for line := range strings.SplitSeq(readText("proc/self/cgroup"), "\n") {
		fields := strings.SplitN(line, ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "memory") {
			continue
		}
		directory := path.Join("sys/fs/cgroup", fields[1])
		for element := range strings.SplitSeq(fields[2], "/") {
			directory = path.Join(directory, element)
			for _, name := range [...]string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
				if value, err := strconv.ParseUint(readText(path.Join(directory, name)), 10, 64); err == nil {
					limit = min(limit, value)
				}
			}
			// Version 1 also reports the ancestors that a container cannot see.
			_, inherited, _ := strings.Cut(readText(path.Join(directory, "memory.stat")), "hierarchical_memory_limit ")
			inherited, _, _ = strings.Cut(inherited, "\n")
			if value, err := strconv.ParseUint(inherited, 10, 64); err == nil {
				limit = min(limit, value)
			}
		}
	}
	return limit
}

// ReadResidentBytes returns the resident set of the process, or 0 on a system without /proc.
func ReadResidentBytes() int64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	statistics, _ := process.Stat()
	return int64(statistics.ResidentMemory())
}
