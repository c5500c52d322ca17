package testbed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	// cpuQuotaPeriod is the default of the kernel, of Docker and of Kubernetes.
	cpuQuotaPeriod = 100 * time.Millisecond

	// The controllers have their names of cgroup version 1.
	cpuController  = "cpu"
	diskController = "blkio"
)

// cgroupLimit holds the content of each control file, for both versions of cgroups.
type cgroupLimit struct {
	controller                   string
	version1Files, version2Files map[string]string
}

func newCPULimit(cpuCount float64) cgroupLimit {
	quota := fmt.Sprintf("%.0f", cpuCount*float64(cpuQuotaPeriod.Microseconds()))
	return cgroupLimit{cpuController, map[string]string{"cpu.cfs_quota_us": quota}, map[string]string{"cpu.max": quota}}
}

func newDiskLimit(deviceNumber string, iops int) cgroupLimit {
	rule := fmt.Sprint(deviceNumber, " ", iops)
	return cgroupLimit{diskController, map[string]string{"blkio.throttle.read_iops_device": rule, "blkio.throttle.write_iops_device": rule},
		map[string]string{"io.max": fmt.Sprintf("%s riops=%d wiops=%[2]d", deviceNumber, iops)}}
}

// cgroup is a control group that the benchmark has created.
type cgroup struct {
	// ownDirectory is the group of the benchmark, and so of a member without a limit.
	directory, ownDirectory string
}

// createCgroup returns an empty group with limit. Its error wraps errors.ErrUnsupported.
func createCgroup(limit cgroupLimit) (g cgroup, err error) {
	// In version 2, only the root may both hold processes and limit its children.
	parent, files := cgroupRoot, limit.version2Files
	memberships, err := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, path, _ := strings.Cut(line, ":")
		if slices.Contains(strings.Split(controllers, ","), limit.controller) {
			g.ownDirectory = filepath.Join(cgroupRoot, limit.controller, path)
			parent, files = g.ownDirectory, limit.version1Files
			break
		} else if controllers == "" {
			g.ownDirectory = filepath.Join(cgroupRoot, path)
		}
	}
	if err == nil {
		_, err = os.Stat(filepath.Join(parent, "cgroup.procs"))
	}
	if err == nil {
		g.directory, err = os.MkdirTemp(parent, "steadykv-bench-")
	}
	for name, content := range files {
		if err == nil {
			err = os.WriteFile(filepath.Join(g.directory, name), []byte(content), 0)
		}
	}
	if err != nil {
		_ = os.Remove(g.directory) // It may not exist.
		return g, fmt.Errorf("create a cgroup with the %s controller: %w: %w", limit.controller, err, errors.ErrUnsupported)
	}
	return g, nil
}

func moveProcess(directory string, pid int) error {
	return os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0)
}

// remove moves the group's processes back, and deletes it.
func (g cgroup) remove() error {
	pids, err := os.ReadFile(filepath.Join(g.directory, "cgroup.procs"))
	for text := range strings.FieldsSeq(string(pids)) {
		if pid, err := strconv.Atoi(text); err == nil {
			_ = moveProcess(g.ownDirectory, pid) // If the process is still there, Remove fails.
		}
	}
	return errors.Join(err, os.Remove(g.directory))
}

func checkCgroupSupport(limit cgroupLimit) error {
	group, err := createCgroup(limit)
	if err != nil {
		return err
	}
	return group.remove()
}
