package processors

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// openCPUPressure opens cpu.pressure of the process's cgroup of version 2. It returns nil if there is no such file.
func openCPUPressure() *os.File {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	groups, _ := process.Cgroups()
	mounts, _ := process.MountInfo()
	for _, group := range groups {
		for _, mount := range mounts {
			if groupPath, isMounted := strings.CutPrefix(group.Path, mount.Root); isMounted && group.HierarchyID == 0 && mount.FSType == "cgroup2" {
				file, _ := os.Open(path.Join(mount.MountPoint, groupPath, "cpu.pressure"))
				return file
			}
		}
	}
	return nil
}

// readStallTime returns for how long tasks of the cgroup have been runnable while none of them ran, or 0 after an error.
func readStallTime(cpuPressure *os.File) time.Duration {
	var content [256]byte
	length, _ := cpuPressure.ReadAt(content[:], 0) // The file is shorter, so the error is io.EOF.
	return parseStallTime(content[:length])
}

// parseStallTime returns the total of the line "full" in the content of cpu.pressure, or 0. Linux has that line from 5.13.
func parseStallTime(content []byte) time.Duration {
	_, line, _ := bytes.Cut(content, []byte("full "))
	_, total, _ := bytes.Cut(line, []byte("total="))
	var microseconds uint64
	_, _ = fmt.Sscanf(string(total), "%d", &microseconds)
	return max(time.Duration(microseconds)*time.Microsecond, 0)
}
