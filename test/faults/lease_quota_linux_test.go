package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// Bug 124. The period is so short that the member takes most of its steps on time.
func TestThrottledTimeDoesNotCountAgainstLease(t *testing.T) {
	t.Parallel()
	const cpuRoot, ttl, quota, period = "/sys/fs/cgroup/cpu", 2 * time.Second, time.Millisecond, 5 * time.Millisecond
	directory, err := os.MkdirTemp(cpuRoot, "steadykv-test-")
	if err != nil {
		t.Skipf("cannot create a CPU cgroup of version 1: %v", err)
	}
	t.Cleanup(func() { harness.RequireNoError(t, os.Remove(directory)) })
	writeControl := func(name string, value any) {
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), fmt.Append(nil, value), 0))
	}
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Arguments: []string{"--election-timeout=1000"}})
	client, busyLoop := cluster.NewClient(cluster.WaitForLeader()), exec.Command("sh", "-c", "while :; do :; done")
	harness.RequireNoError(t, busyLoop.Start())
	t.Cleanup(func() { _, _ = busyLoop.Process.Kill(), busyLoop.Wait() })
	writeControl("cgroup.procs", cluster.Members[0].PID())
	writeControl("cgroup.procs", busyLoop.Process.Pid)
	writeControl("cpu.cfs_period_us", period.Microseconds())
	writeControl("cpu.cfs_quota_us", quota.Microseconds())

	granted := require.Value(client.Grant(harness.NewContext(t), int64(ttl.Seconds())))
	time.Sleep(3 * ttl)
	writeControl("cpu.cfs_quota_us", -1)
	remainingSeconds := require.Value(client.TimeToLive(harness.NewContext(t), granted.ID)).TTL
	statistics := string(require.Value(os.ReadFile(filepath.Join(directory, "cpu.stat"))))
	var periodCount, throttledCount int64
	require.Value(fmt.Sscanf(strings.Join(strings.Fields(statistics), " "), "nr_periods %d nr_throttled %d", &periodCount, &throttledCount))
	if throttledCount < int64(3*ttl/period)*9/10 {
		t.Skipf("the machine is too busy for the quota to apply: %d of %d periods were throttled", throttledCount, periodCount)
	}
	if remainingSeconds < 0 {
		t.Errorf("a lease of %v expired within %v at a quota of %v in %v", ttl, 3*ttl, quota, period)
	}
	waitForExpiry(t, client, granted.ID)
}
