package processors

import (
	"context"
	"fmt"
	"os"
	"path"
	"runtime"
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
	groups, _ := process.Cgroups()
	inputs := fmt.Sprint(status.CpusAllowedList)
	for _, group := range groups {
		// In version 1, a container has its own cgroup at the mount point.
		mountPoint := path.Join("/sys/fs/cgroup", strings.Join(group.Controllers, ","))
		for _, name := range []string{path.Join(group.Path, "cpu.max"), path.Join(group.Path, "cpu.cfs_quota_us"), "cpu.cfs_quota_us"} {
			content, _ := os.ReadFile(path.Join(mountPoint, name))
			inputs += string(content)
		}
	}
	return inputs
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
