package bench_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/test/harness"
)

// These tests use etcd, which does not react to a fault, and assert only lower bounds of times.

func TestNetworkFaultsDelayAPut(t *testing.T) {
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() {
		const delay, burstBytes = 200 * time.Millisecond, 256 << 10
		const bytesPerSecond = burstBytes * int64(time.Second/delay)
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 2, UseEtcd: true, UseNamespaces: true})
		member := cluster.Members[0]
		client := cluster.NewClient(member)
		for _, c := range []struct {
			fault      harness.Fault
			valueBytes int
		}{
			{harness.Fault{Network: harness.NetworkFault{ClientBytesPerSecond: bytesPerSecond}}, 2 * burstBytes},
			{harness.Fault{Link: transport.LinkFault{Delay: delay}}, 1},
			{harness.Fault{Network: harness.NetworkFault{PeerDelayIn: delay}}, 1},
			{harness.Fault{Network: harness.NetworkFault{ClientDelayOut: delay}}, 1},
			{harness.Fault{Network: harness.NetworkFault{ClientDelayIn: delay}}, burstBytes},
		} {
			cluster.SetFault(member, c.fault)
			startTime := time.Now()
			if _, err := client.Put(harness.NewContext(t), "key", strings.Repeat("x", c.valueBytes)); err != nil || time.Since(startTime) < delay {
				t.Errorf("fault %+v: the put took %s, err=%v, expected at least %s", c.fault, time.Since(startTime), err, delay)
			}
		}

		cluster.SetFault(member, harness.Fault{Network: harness.NetworkFault{ClientLoss: 1}})
		requireNoResponse(t, member)
		_, err := localcluster.SendRequest(harness.NewContext(t), load.NewHTTPClient(nil), http.MethodGet, cluster.GetMonitoringURL(member)+"/metrics", nil)
		harness.RequireNoError(t, err)
		cluster.SetFault(member, harness.Fault{})
		cluster.WaitForMembers(member)
	})
}

func requireNoResponse(t *testing.T, member *harness.Member) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := member.Request(ctx, http.MethodGet, "/version", nil); err == nil {
		t.Fatal("the member answered, expected a timeout")
	}
}

func readProcessFile(t *testing.T, member *harness.Member, name string) string {
	t.Helper()
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", member.PID(), name))
	harness.RequireNoError(t, err)
	return string(content)
}

func TestPausesRepeatUntilTheFaultEnds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{UseEtcd: true})
	member := cluster.Members[0]
	cluster.SetFault(member, harness.Fault{Process: harness.ProcessFault{PauseDuration: 100 * time.Millisecond, PausePeriod: 200 * time.Millisecond}})
	for _, isStopped := range []bool{true, false, true} {
		harness.WaitUntil(t, fmt.Sprintf("stopped=%t", isStopped), func() bool {
			return strings.Contains(readProcessFile(t, member, "status"), "(stopped)") == isStopped
		})
	}
	cluster.SetFault(member, harness.Fault{Process: harness.ProcessFault{PauseDuration: time.Hour}})
	harness.WaitUntil(t, "the long pause begins", func() bool { return strings.Contains(readProcessFile(t, member, "status"), "(stopped)") })
	requireNoResponse(t, member)
	cluster.SetFault(member, harness.Fault{})
	cluster.WaitForMembers(member)
}

func TestCPUQuotaLimitsABusyMember(t *testing.T) {
	t.Parallel()
	// The budget covers the first period's quota and the resolution of the CPU time.
	const quota, budget = 0.02, 50 * time.Millisecond
	cluster := harness.StartCluster(t, harness.Options{UseEtcd: true})
	member := cluster.Members[0]
	initialGroups := readProcessFile(t, member, "cgroup")
	cluster.SetFault(member, harness.Fault{Process: harness.ProcessFault{CPUQuota: quota}})
	startTime, startCPU := time.Now(), member.GetUsage().CPU
	for time.Since(startTime) < 2*time.Second {
		cluster.GetHTTP(member, "/metrics")
	}
	if used, elapsed := member.GetUsage().CPU-startCPU, time.Since(startTime); used > time.Duration(quota*float64(elapsed))+budget {
		t.Errorf("the member used %s of CPU time in %s, expected a share of %g", used, elapsed, quota)
	}
	cluster.SetFault(member, harness.Fault{})
	if groups := readProcessFile(t, member, "cgroup"); groups != initialGroups {
		t.Errorf("cgroups=%q after the fault, expected %q", groups, initialGroups)
	}
}

// disableReadAhead makes each page fault one read, for the files that are opened later on the device of path. Otherwise a fault
// waits for one read of each uncached run of pages in the read-ahead window, which takes a minute at 1 IOPS if the cache is fragmented.
func disableReadAhead(t *testing.T, path string) {
	run := func(name string, arguments ...string) string {
		return strings.TrimSpace(harness.RunCommand(t, exec.Command(name, arguments...)))
	}
	device := run("findmnt", "--noheadings", "--output=SOURCE", "--target="+path)
	sectorCount := run("blockdev", "--getra", device)
	run("blockdev", "--setra", "0", device)
	t.Cleanup(func() { run("blockdev", "--setra", sectorCount, device) })
}

func TestPagedOutExecutableIsReadFromTheLimitedDisk(t *testing.T) {
	t.Parallel()
	if err := exec.Command("losetup", "--find").Run(); err != nil {
		t.Skipf("no loop device: %v", err)
	}
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.NewCluster(t, harness.Options{UseEtcd: true, UseBlockDevices: true})
		member := cluster.Members[0]
		disableReadAhead(t, member.Binary)
		cluster.StartMembers(member)
		countMajorFaults := func() int {
			const majorFaultsField = 11
			count, err := strconv.Atoi(strings.Fields(readProcessFile(t, member, "stat"))[majorFaultsField])
			harness.RequireNoError(t, err)
			return count
		}
		initialCount := countMajorFaults()
		cluster.SetFault(member, harness.Fault{Process: harness.ProcessFault{DiskIOPS: 1, PageOutPeriod: 50 * time.Millisecond}})
		harness.WaitUntil(t, "the member reads a page", func() bool { return countMajorFaults() > initialCount })
		requireNoResponse(t, member)
		cluster.SetFault(member, harness.Fault{})
		cluster.WaitForMembers(member)
	})
}
