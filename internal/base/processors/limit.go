package processors

import (
	"context"
	"fmt"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"steadykv.example/steadykv/internal/base/wait"
)

// limitCheckInterval is also that of Go's own updates, which end once GOMAXPROCS has been set.
const limitCheckInterval = time.Second

// readLimitInputs returns a text that changes with the process's CPU affinity or the CPU quota of its cgroup. It is empty without /proc.
func readLimitInputs() string {
	process, err := procfs.Self()
	if err != nil {
		return ""
	}
	// A missing file means that there is no such limit.
	status, _ := process.NewStatus()
	inputs := fmt.Sprint(status.CpusAllowedList)
	for _, directory := range listCPUCgroupDirectories() {
		for _, name := range []string{"cpu.max", "cpu.cfs_quota_us"} {
			content, _ := os.ReadFile(path.Join(directory, name))
			inputs += string(content)
		}
	}
	return inputs
}

// listCPUCgroupDirectories returns the directories that may have the files of the process's CPU controller. It is empty without /proc.
func listCPUCgroupDirectories() (directories []string) {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	groups, _ := process.Cgroups()
	for _, group := range groups {
		mountPoint := path.Join("/sys/fs/cgroup", strings.Join(group.Controllers, ","))
		if group.HierarchyID == 0 {
			directories = append(directories, path.Join(mountPoint, group.Path))
		} else if slices.Contains(group.Controllers, "cpu") {
			// In version 1, a container has its own cgroup at the mount point.
			directories = append(directories, path.Join(mountPoint, group.Path), mountPoint)
		}
	}
	return directories
}

// monitorLimit sends Go's default for GOMAXPROCS to limits after each change of readLimitInputs from inputs.
func monitorLimit(ctx context.Context, inputs string, limits chan<- int) {
	for wait.Sleep(ctx, limitCheckInterval) == nil {
		if current := readLimitInputs(); current != inputs {
			inputs = current
			select {
			case limits <- setter.readDefaultCount():
			case <-ctx.Done():
			}
		}
	}
}

// readDefaultCount stops the world twice, because Go computes its default only to apply it.
func (s *countSetter) readDefaultCount() int {
	defer s.apply()
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	runtime.SetDefaultGOMAXPROCS()
	return runtime.GOMAXPROCS(0)
}
