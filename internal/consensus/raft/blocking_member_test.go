package raft

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// newClusterWithSharedLongestLog returns five stopped members that have lost power. The two holders,
// in the order of their IDs, have the same uncommitted entries, which the others lack.
func newClusterWithSharedLongestLog(t *testing.T) (c *testCluster, holders, others []*testNode) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	others = c.getOtherNodes(leader)[1:]
	c.runFor(50 * time.Millisecond)
	c.cutPower(others...)
	c.runWithLoad(20*time.Millisecond, 0)
	c.runFor(20 * time.Millisecond)
	holders = c.getOtherNodes(others...)
	c.cutPower(holders...)
	return c, holders, others
}

func TestStatusNamesHungMemberThatSharesLongestLogWithStaleDisk(t *testing.T) {
	for _, isStaleFirst := range []bool{true, false} {
		t.Run(fmt.Sprintf("isStaleFirst=%t", isStaleFirst), func(t *testing.T) {
			c, holders, others := newClusterWithSharedLongestLog(t)
			if !isStaleFirst {
				slices.Reverse(holders)
			}
			stale, hung := holders[0], holders[1]
			stale.marker = 1 << 40
			c.start(c.nodes...)
			hung.isDiskHung = true
			c.expectNoLeader()
			others[0].core.AcceptUnverifiedDisks()
			c.expectNoLeader()
			c.expectRecovery(RecoveryAcceptUnverified, others...)
			for _, node := range others {
				if id := node.core.Status().BlockingMember; id != hung.id {
					c.failf("member %d reports BlockingMember=%d, expected %d", node.id, id, hung.id)
				}
			}
			hung.isDiskHung = false
			c.waitUntilPromoted(c.nodes...)
			c.commitCommand()
		})
	}
}
