package raft

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// measureHandoff returns the time from StartHandoff to the first commit of the next term.
func (c *testCluster) measureHandoff(leader, successor *testNode) time.Duration {
	c.t.Helper()
	term := leader.core.term
	if !leader.core.StartHandoff(c.now, []uint64{successor.id}) {
		c.failf("the handoff to member %d did not start", successor.id)
	}
	if err := c.propose(leader, 0); !errors.Is(err, ErrBusy) {
		c.failf("Propose during a handoff returned %v, expected ErrBusy", err)
	}
	gap := c.runUntil("the successor commits", time.Second, func() bool { return c.committed[len(c.committed)-1].Term > term })
	c.runFor(350 * time.Millisecond)
	c.expectLeader(successor, term+1)
	return gap
}

// Links take 1 ms each way and syncs take 2 ms.
func TestHandoffTakesOneTermAndUnder20Milliseconds(t *testing.T) {
	faults := map[string]func(c *testCluster, leader, successor *testNode){
		"healthy":   func(*testCluster, *testNode, *testNode) {},
		"hung disk": func(_ *testCluster, leader, _ *testNode) { leader.isDiskHung = true },
		"datagram loss": func(c *testCluster, leader, _ *testNode) {
			c.block(func(m *Message) bool {
				return m.IsDatagram() && (m.From == leader.id || m.To == leader.id) && c.random.IntN(100) < 30
			})
		},
		"loss of any message": func(c *testCluster, leader, _ *testNode) {
			c.block(func(m *Message) bool { return (m.From == leader.id || m.To == leader.id) && c.random.IntN(100) < 30 })
		},
		"capped links with the shortest log on the successor": func(c *testCluster, leader, successor *testNode) {
			rates := map[uint64]int{}
			for _, node := range c.nodes {
				rates[node.id] = 300 + 50*int(node.id)
			}
			rates[successor.id] = 100
			c.limitBandwidth(leader, rates)
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			var gaps []time.Duration
			for seed := range uint64(40) {
				c, leader := newRunningCluster(t, []int{3, 5}[seed%2], seed, Config{})
				successor := c.getOtherNodes(leader)[0]
				inject(c, leader, successor)
				c.runWithLoad(150*time.Millisecond, 1000)
				gaps = append(gaps, c.measureHandoff(leader, successor))
			}
			slices.Sort(gaps)
			t.Logf("gap: median=%v p90=%v max=%v", gaps[20], gaps[36], gaps[39])
			if gaps[36] >= 20*time.Millisecond {
				t.Errorf("p90 gap=%v, expected under 20ms", gaps[36])
			}
		})
	}
}

func TestHandoffSkipsUnusableSuccessors(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	term, others := leader.core.term, c.getOtherNodes(leader)
	others[0].core.SetDegraded(true)
	c.runFor(50 * time.Millisecond)
	if leader.core.StartHandoff(c.now, []uint64{others[0].id, leader.id, 99}) {
		t.Error("a handoff started without an eligible successor")
	}
	others[1].isDiskHung = true
	leader.core.StartHandoff(c.now, []uint64{others[0].id, others[1].id, others[2].id})
	c.runFor(time.Second)
	c.expectLeader(others[2], term+1)
}

func TestLeaderResumesAfterFailedHandoff(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	term, successor := leader.core.term, c.getOtherNodes(leader)[0]
	c.block(func(m *Message) bool { return m.Type == MessagePreVoteResponse })
	leader.core.StartHandoff(c.now, []uint64{successor.id})
	if gap := c.commitCommand(); gap > 250*time.Millisecond {
		t.Errorf("gap=%v, expected at most 250ms", gap)
	}
	c.heal()
	c.runFor(time.Second)
	c.expectLeader(leader, term)
}

// A health status outlasts its fault by 10 s, so the followers may well be able to commit.
func TestDegradedFollowersDoNotKeepStuckLeader(t *testing.T) {
	for seed := range uint64(20) {
		for _, voterCount := range []int{3, 5} {
			c, leader := newRunningCluster(t, voterCount, seed, Config{})
			for _, node := range c.getOtherNodes(leader)[:voterCount/2] {
				node.core.SetDegraded(true)
			}
			c.block(func(m *Message) bool { return m.From == leader.id && !m.IsDatagram() })
			if err := c.propose(leader, 1); err != nil {
				c.failf("propose: %v", err)
			}
			c.runUntil("another member leads", 1500*time.Millisecond, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
			c.commitCommand()
		}
	}
}

// Bug 897. Without the degraded follower, the others are no quorum.
func TestDegradedFollowerWithWholeLogDoesNotKeepStuckLeader(t *testing.T) {
	for seed := range uint64(20) {
		c, leader := newRunningCluster(t, 5, seed, Config{})
		others := c.getOtherNodes(leader)
		dead, degraded := others[0], others[1]
		c.crash(dead)
		degraded.core.SetDegraded(true)
		c.block(func(m *Message) bool { return m.From == leader.id && m.To != degraded.id && !m.IsDatagram() })
		if err := c.propose(leader, 1); err != nil {
			c.failf("propose: %v", err)
		}
		c.runUntil("another member leads", 5*time.Second, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
		c.commitCommand()
	}
}

func TestDegradedMembersCampaignBeforeFailedLeaders(t *testing.T) {
	for seed := range uint64(50) {
		c, leader := newRunningCluster(t, 5, seed, Config{})
		others, firstTerm := c.getOtherNodes(leader), leader.core.Status().Term
		for _, node := range others[1:] {
			node.core.SetDegraded(true)
		}
		c.block(func(m *Message) bool { return (m.From == leader.id || m.From == others[0].id) && !m.IsDatagram() })
		if err := c.propose(leader, 1); err != nil {
			c.failf("propose: %v", err)
		}
		c.runUntil("a degraded member leads", 5*time.Second, func() bool { return slices.Contains(others[1:], c.getLeader()) })
		if termCount := c.getLeader().core.Status().Term - firstTerm; termCount > 3 {
			c.failf("termCount=%d, expected at most 3", termCount)
		}
		c.commitCommand()
	}
}

// Bug 2544.
func TestHealthyFailedLeaderCampaignsBeforeDegradedOnes(t *testing.T) {
	for seed := range uint64(50) {
		c, leader := newRunningCluster(t, 5, seed, Config{})
		others := c.getOtherNodes(leader)
		c.cutPower(leader)
		for index, node := range others {
			node.core.stall.hasFailedAsLeader = true
			node.core.SetDegraded(index > 0)
		}
		c.runUntil("another member leads", 5*time.Second, func() bool { return slices.Contains(others, c.getLeader()) })
		if c.getLeader() != others[0] {
			c.failf("the degraded member %d leads, expected member %d", c.getLeader().id, others[0].id)
		}
		c.commitCommand()
	}
}

// setSyncLatency gives every disk, and every core's measurement of the quorum, the same latency.
func (c *testCluster) setSyncLatency(latency time.Duration) {
	for _, node := range c.nodes {
		node.syncLatency = latency
		node.core.SetQuorumSyncDuration(latency)
	}
}

func TestHandoffTakesOneTermWhileAllDisksAreSlow(t *testing.T) {
	for _, milliseconds := range []time.Duration{60, 150, 400} {
		for seed := range uint64(20) {
			c, leader := newRunningCluster(t, []int{3, 5}[seed%2], seed, Config{})
			term, others, latency := leader.core.term, c.getOtherNodes(leader), milliseconds*time.Millisecond
			c.setSyncLatency(latency)
			if seed%4 >= 2 {
				c.crash(others[1])
			}
			c.runWithLoad(time.Second, 100)
			if !leader.core.StartHandoff(c.now, []uint64{others[0].id}) {
				c.failf("the handoff did not start with latency=%v", latency)
			}
			c.runWithLoad(time.Second+6*latency, 100)
			c.expectLeader(others[0], term+1)
		}
	}
}

func TestSlowDisksDoNotExcuseAnUnusableSuccessor(t *testing.T) {
	const latency = 150 * time.Millisecond
	for name, inject := range map[string]func(*testNode){
		"degraded":  func(node *testNode) { node.core.SetDegraded(true) },
		"hung disk": func(node *testNode) { node.isDiskHung = true },
	} {
		t.Run(name, func(t *testing.T) {
			c, leader := newRunningCluster(t, 5, 1, Config{})
			term, successor := leader.core.term, c.getOtherNodes(leader)[0]
			c.setSyncLatency(latency)
			inject(successor)
			c.runWithLoad(time.Second, 100)
			leader.core.StartHandoff(c.now, []uint64{successor.id})
			c.runUntil("the leader resumes", 7*latency, func() bool { return !leader.core.Status().IsHandingOff })
			c.runWithLoad(time.Second, 100)
			c.expectLeader(leader, term)
		})
	}
}

func TestFollowersWithSmallerBuffersDoNotKeepStuckLeader(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	leader.core.config.MaxUnsyncedBytes *= 2
	c.block(func(m *Message) bool { return m.From == leader.id && !m.IsDatagram() })
	c.runWithLoad(time.Millisecond, 1)
	c.runUntil("another member leads", 1500*time.Millisecond, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
	c.commitCommand()
}

// A follower's limit equals MaxInflightBytes, so its window looks like that of a nearly full disk.
func TestFollowersWithMinimumBuffersDoNotKeepStuckLeader(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxUnsyncedBytes: 16 << 20, MaxInflightBytes: 16 << 20})
	leader.core.config.MaxUnsyncedBytes = 512 << 20
	c.block(func(m *Message) bool { return m.From == leader.id && !m.IsDatagram() })
	c.runWithLoad(time.Millisecond, 1)
	c.runUntil("another member leads", 1500*time.Millisecond, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
	c.commitCommand()
}
