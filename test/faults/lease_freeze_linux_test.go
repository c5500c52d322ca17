package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// moveToNewCgroup moves member to a child of the test's cgroup of version 2 until the test ends, and returns its directory.
func moveToNewCgroup(t *testing.T, member *harness.Member) string {
	mount := regexp.MustCompile(`(?m)^\S+ (\S+) cgroup2 `).FindSubmatch(require.Value(os.ReadFile("/proc/self/mounts")))
	group := regexp.MustCompile(`(?m)^0::(.*)$`).FindSubmatch(require.Value(os.ReadFile("/proc/self/cgroup")))
	if mount == nil || group == nil {
		t.Skip("cgroups of version 2 are not mounted")
	}
	parent := filepath.Join(string(mount[1]), string(group[1]))
	directory, err := os.MkdirTemp(parent, "steadykv-test-")
	if err != nil {
		t.Skipf("cannot create a cgroup: %v", err)
	}
	moveTo := func(directory string) error {
		return os.WriteFile(filepath.Join(directory, "cgroup.procs"), fmt.Append(nil, member.PID()), 0)
	}
	t.Cleanup(func() {
		harness.RequireNoError(t, moveTo(parent))
		harness.RequireNoError(t, os.Remove(directory))
	})
	harness.RequireNoError(t, moveTo(directory))
	return directory
}

// The freezer, which `docker pause` uses, sends no signal.
func TestShortFreezesDoNotCountAgainstLease(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Arguments: []string{"--election-timeout=1000"}})
	directory := moveToNewCgroup(t, cluster.Members[0])
	setFrozen := func(value string) {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "cgroup.freeze"), []byte(value), 0))
	}
	checkLeaseUnderShortPauses(t, cluster, func(duration time.Duration) time.Duration {
		setFrozen("1")
		defer setFrozen("0")
		time.Sleep(time.Millisecond)
		harness.WaitUntil(t, "the member is frozen", func() bool {
			return strings.Contains(string(require.Value(os.ReadFile(filepath.Join(directory, "cgroup.events")))), "frozen 1")
		})
		frozenAt := time.Now()
		time.Sleep(duration)
		return time.Since(frozenAt)
	})
}
