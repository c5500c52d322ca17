package harness

import (
	"os/exec"
	"strings"
)

// SetDiskCopies runs `steadykv member disk-copies` with count, and returns once every member has synced its commit.
func (c *Cluster) SetDiskCopies(count string) {
	c.t.Helper()
	c.WaitForLeader()
	RunCommand(c.t, exec.Command(BuildSteadykv(c.t), "member", "disk-copies", count, "--command-timeout=10s", "--endpoints="+strings.Join(ListEndpoints(c.Members), ",")))
	for _, member := range c.Members {
		c.WaitForStatus(member, "has synced the number of disk copies", func(status Status) bool {
			return status.DiskCopies == count && status.DurableIndex >= status.LogEnd.Index
		})
	}
}
