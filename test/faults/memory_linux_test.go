package faults

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// corruptMemory inverts one bit of each copy of pattern in the member's private memory.
func corruptMemory(t *testing.T, member *harness.Member, pattern []byte) {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", member.PID()), os.O_RDWR, 0)
	if err != nil {
		t.Skipf("cannot open the memory of a child process: %v", err)
	}
	defer memory.Close()
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", member.PID()))
	harness.RequireNoError(t, err)
	const stepBytes = 1 << 20
	buffer := make([]byte, stepBytes+len(pattern))
	for line := range strings.Lines(string(mappings)) {
		var address, end int64
		if _, err := fmt.Sscanf(line, "%x-%x rw-p", &address, &end); err != nil {
			continue
		}
		for ; address < end; address += stepBytes {
			count, _ := memory.ReadAt(buffer[:min(int64(len(buffer)), end-address)], address) // The mapping may be gone.
			for index := bytes.Index(buffer[:count], pattern); index >= 0; index = bytes.Index(buffer[:count], pattern) {
				buffer[index] ^= 1
				_, err := memory.WriteAt(buffer[index:index+1], address+int64(index))
				harness.RequireNoError(t, err)
			}
		}
	}
}

func TestValueCorruptedInMemoryIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	leader, value := cluster.WaitForLeader(), generateIncompressibleValue(512)
	follower := cluster.ListOthers(leader)[0]
	putThroughMember(t, cluster, leader, "key", value)
	expectValueOnEachMember(t, cluster, "key", value)
	corruptMemory(t, follower, value[:32])
	expectValueOnEachMember(t, cluster, "key", value)
	harness.WaitUntil(t, "the follower reports and repairs the damage", func() bool {
		expectValueOnEachMember(t, cluster, "key", value) // A follower may forward some reads.
		return cluster.CountInLog(follower, "checksum mismatch in memory") > 0 && cluster.ReadMetric(follower, repairedValuesName) > 0
	})
}

func TestFollowerCatchesUpPastEntryCorruptedInLeaderMemory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	value, lagging := generateIncompressibleValue(512), cluster.ListOthers(cluster.WaitForLeader())[0]
	lagging.Kill()
	running := cluster.ListOthers(lagging)
	putThroughMember(t, cluster, running[0], "key", value)
	index := cluster.ReadStatus(running[0]).AppliedIndex
	for _, member := range running {
		putThroughMember(t, cluster, member, "other", nil)
		cluster.WaitForStatus(member, "has synced the value", func(status harness.Status) bool { return status.DurableIndex > index })
	}
	corruptMemory(t, cluster.WaitForLeader(running...), value[:32])
	cluster.StartMembers(lagging)
	cluster.WaitForMembers(cluster.Members...)
	expectValueOnEachMember(t, cluster, "key", value)
}
