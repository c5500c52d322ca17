package fleet

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// hostCounters holds cumulative figures of this process and its machine. Those
// from /proc are 0 without Linux.
type hostCounters struct {
	collectionCount, allocatedBytes uint64
	process                         localcluster.Usage
	cpuTimes                        load.CPUTimes
	tcp                             TCPCounters
}

func readHostCounters() hostCounters {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return hostCounters{
		collectionCount: samples[0].Value.Uint64(), allocatedBytes: samples[1].Value.Uint64(), process: localcluster.ReadProcessUsage(os.Getpid()),
		cpuTimes: load.ReadCPUTimes(), tcp: readTCPCounters(),
	}
}

// hostUsage describes one worker and its machine during a window.
type hostUsage struct {
	CollectionCount, AllocatedBytes uint64
	CPUSeconds                      float64
	ResidentBytes                   int64
	BusyShare, StealShare           float64
	TCP                             TCPCounters
}

func (c hostCounters) getUsageSince(start hostCounters) hostUsage {
	busyShare, stealShare := c.cpuTimes.GetSharesSince(start.cpuTimes)
	c.tcp.add(start.tcp, -1)
	return hostUsage{
		TCP:             c.tcp,
		CollectionCount: c.collectionCount - start.collectionCount,
		AllocatedBytes:  c.allocatedBytes - start.allocatedBytes,
		CPUSeconds:      (c.process.CPU - start.process.CPU).Seconds(),
		ResidentBytes:   c.process.ResidentBytes,
		BusyShare:       busyShare,
		StealShare:      stealShare,
	}
}

// readMachineMemory returns the bytes of one line of /proc/meminfo.
func readMachineMemory(name string) int64 {
	kilobytes := int64(16 << 20) // Assumed without Linux.
	content, _ := os.ReadFile("/proc/meminfo")
	_, line, _ := strings.Cut(string(content), name+":")
	_, _ = fmt.Sscan(line, &kilobytes)
	return kilobytes << 10
}

// GetDefaultMemoryBytes returns a Machine.MemoryBytes that leaves room for local members.
func GetDefaultMemoryBytes(hasLocalMembers bool) int64 {
	totalBytes := readMachineMemory("MemTotal")
	if hasLocalMembers {
		return totalBytes * 2 / 5
	}
	return totalBytes * 3 / 4
}
