package raft

import (
	"testing"
	"time"
)

// stopCleanly stops nodes at the same time.
func (c *testCluster) stopCleanly(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		node.core.BeginStop()
	}
	for _, node := range nodes {
		c.runUntil("the member has stopped", 5*time.Second, func() bool { return node.core == nil })
	}
}

// newBareMajority returns a cluster in which a minority is down, and its running members, leader first.
func newBareMajority(t *testing.T, voterCount int, seed uint64) (*testCluster, []*testNode) {
	c, leader := newRunningCluster(t, voterCount, seed, Config{})
	others := c.getOtherNodes(leader)
	c.crash(others[voterCount/2:]...)
	c.commitCommand()
	return c, append([]*testNode{leader}, others[:voterCount/2]...)
}

func TestBareMajorityRecoversFromCleanReboots(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for seed := range uint64(10) {
			c, running := newBareMajority(t, voterCount, seed)
			c.block(func(*Message) bool { return c.random.IntN(100) < 3*int(seed) })
			for range 4 {
				c.random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
				rebooted := running[1:]
				if seed%2 == 0 {
					c.stopCleanly(rebooted...)
				}
				for _, node := range rebooted {
					if node.core != nil {
						c.stopCleanly(node)
					}
				}
				c.cutPower(rebooted...)
				// The last holder keeps its tokens across a restart of its process.
				c.stopCleanly(running[0])
				c.start(running...)
				c.waitUntilPromoted(running...)
				c.commitCommand()
			}
		}
	}
}

func TestStopTakesNoTokenUnlessItIsNeededAndCanBeHeld(t *testing.T) {
	for _, test := range []struct{ voterCount, stoppedCount int }{{1, 1}, {2, 1}, {3, 1}, {3, 3}, {5, 2}, {5, 5}} {
		c, _ := newRunningCluster(t, test.voterCount, 1, Config{})
		stopped, start := c.nodes[:test.stoppedCount], c.now
		c.stopCleanly(stopped...)
		if c.now-start > 20*time.Millisecond {
			c.failf("%+v: the stop waited for a timeout", test)
		}
		c.start(stopped...)
		for _, node := range stopped {
			if node.core.Status().DiskStatus != DiskVerified {
				c.failf("%+v: member %d is not verified by its marker", test, node.id)
			}
		}
	}
}

func TestStopEndsIfHolderCannotSync(t *testing.T) {
	c, running := newBareMajority(t, 3, 1)
	running[1].isDiskHung = true
	c.stopCleanly(running[0])
	c.start(running[0])
	if running[0].core.Status().DiskStatus != DiskVerified {
		c.failf("the member lost its marker")
	}
}

func TestUnverifiedDiskGetsNoToken(t *testing.T) {
	c, running := newBareMajority(t, 3, 1)
	c.cutPower(running[0])
	c.start(running[0])
	c.stopCleanly(running[0])
	c.start(running[0])
	c.expectNoLeader()
}

func TestStoppingMemberAcknowledgesNothing(t *testing.T) {
	c, running := newBareMajority(t, 3, 1)
	commitCount := len(c.committed)
	running[1].core.BeginStop()
	c.runWithLoad(100*time.Millisecond, 0)
	if running[1].core == nil || len(c.committed) != commitCount {
		c.failf("expected a stop in progress and no commit")
	}
}

func TestTokenVerifiesOnlyOneCopy(t *testing.T) {
	c, running := newBareMajority(t, 3, 1)
	stopped, holder := running[0], running[1]
	var requests []Message
	c.block(func(m *Message) bool {
		if m.Type == MessageStopRequest && m.To == holder.id {
			requests = append(requests, *m)
		}
		return false
	})
	c.stopCleanly(stopped)
	backup := stopped.disk.clone()
	c.start(stopped)
	c.waitUntilPromoted(stopped)
	for range 2 {
		c.cutPower(stopped)
		c.runFor(time.Second)
		for _, request := range requests {
			holder.core.Step(c.now, request)
		}
		stopped.disk = backup.clone()
		c.start(stopped)
		c.expectNoLeader()
		if stopped.core.Status().DiskStatus == DiskVerified {
			c.failf("a second copy redeemed the token")
		}
		c.crash(holder)
		c.start(holder)
	}
}

func TestHolderThatMayBeOldCopyRedeemsNothing(t *testing.T) {
	c, running := newBareMajority(t, 5, 1)
	stopped := running[0]
	c.stopCleanly(stopped)
	holder := c.getNode(stopped.disk.hardState.StopToken.Peer)
	c.cutPower(holder)
	c.start(holder, stopped)
	c.expectNoLeader()
	if stopped.core.Status().DiskStatus == DiskVerified {
		c.failf("an unverified holder redeemed the token")
	}
	c.block(func(m *Message) bool { return m.To == stopped.id && m.Type != MessageRedeemResponse })
	c.start(c.getOtherNodes(running...)...)
	c.waitUntilPromoted(c.getOtherNodes(stopped)...)
	c.runFor(time.Second)
	if stopped.core.Status().DiskStatus == DiskVerified {
		c.failf("the holder kept the token at its promotion")
	}
}

func TestStopTakesTokenIfQuorumNeedsHungDisk(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	hung, rebooted := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
	hung.isDiskHung = true
	c.runWithLoad(200*time.Millisecond, 0)
	c.stopCleanly(rebooted)
	c.cutPower(rebooted)
	c.start(rebooted)
	c.waitUntilPromoted(rebooted)
}

func TestStopPrefersDegradedHolderToHungDisk(t *testing.T) {
	for hungIndex := range 2 {
		c, rebooted := newRunningCluster(t, 3, 1, Config{})
		hung, degraded := c.getOtherNodes(rebooted)[hungIndex], c.getOtherNodes(rebooted)[1-hungIndex]
		hung.isDiskHung = true
		degraded.core.SetDegraded(true)
		c.runWithLoad(200*time.Millisecond, 0)
		c.stopCleanly(rebooted)
		c.cutPower(rebooted)
		c.start(rebooted)
		c.waitUntilPromoted(rebooted)
	}
}
