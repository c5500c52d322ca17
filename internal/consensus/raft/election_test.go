package raft

import (
	"slices"
	"testing"
	"time"
)

func TestSingleVoterLeadsAfterItsFirstSync(t *testing.T) {
	c := newTestCluster(t, 1, 1, Config{})
	c.expectLeader(c.nodes[0], 1)
	c.commitCommand()
	if c.committed[0].Type != EntryConfiguration {
		t.Errorf("first entry has type %d, expected the initial configuration", c.committed[0].Type)
	}
}

// The times in this package's tests are simulated, so they do not depend on the machine.
func TestDeadLeaderIsReplacedWithin400Milliseconds(t *testing.T) {
	var gaps []time.Duration
	for seed := range uint64(200) {
		c, leader := newRunningCluster(t, 5, seed, Config{})
		c.runWithLoad(time.Duration(seed%20+1)*time.Millisecond, 0)
		c.crash(leader)
		gaps = append(gaps, c.commitCommand())
	}
	slices.Sort(gaps)
	t.Logf("commit gap: median=%v p99=%v max=%v", gaps[100], gaps[197], gaps[199])
	if gaps[197] > 400*time.Millisecond {
		t.Errorf("p99 commit gap=%v, expected at most 400ms", gaps[197])
	}
}

func TestCandidateDoesNotLeadBeforeItsTermIsDurable(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	candidate := c.getOtherNodes(leader)[0]
	c.crash(leader)
	candidate.isDiskHung = true
	candidate.core.election.startCampaign(true)
	c.runUntil("another member leads", time.Second, func() bool { return c.getLeader() != nil })
	if c.getLeader() == candidate {
		t.Error("a candidate with a hung disk won")
	}
}

func TestVoteIsNotRepeatedForAnotherIncarnation(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	voter := c.getOtherNodes(leader)[0].core
	request := Message{
		Type: MessageVoteRequest, From: leader.id, To: voter.config.ID, Term: 9, Flags: FlagHandoff,
		Index: 99, LogTerm: 8, Incarnation: 1, Extension: supportedExtension,
	}
	countVotes := func() int {
		voter.Step(c.now, request)
		voter.ReportSynced(voter.TakeOutput().WriteID)
		return len(voter.TakeOutput().Messages)
	}
	if count := countVotes(); count != 1 {
		t.Fatalf("first request got %d votes, expected 1", count)
	}
	request.Incarnation = 2
	voter.Step(c.now, request)
	if messages := voter.TakeOutput().Messages; len(messages) != 0 {
		t.Errorf("second incarnation got %+v, expected no vote", messages)
	}
}

func TestElectionFinishesWhenEveryDiskIsSlowerThanTheTimeout(t *testing.T) {
	for seed := range uint64(8) {
		c, leader := newRunningCluster(t, 5, seed, Config{})
		for _, node := range c.nodes {
			node.syncLatency = 500 * time.Millisecond
		}
		term := leader.core.term
		c.runWithLoad(3*time.Second, 0)
		c.expectLeader(leader, term)
		c.crash(leader)
		c.commitCommand()
	}
}

func TestPartialPartitionsCauseAtMostOneChange(t *testing.T) {
	cases := []struct {
		name            string
		isBlocked       func(m *Message, leader, follower uint64) bool
		expectedChanges uint64
	}{
		{"leader cannot receive", func(m *Message, leader, _ uint64) bool { return m.To == leader }, 1},
		{"leader cannot send", func(m *Message, leader, _ uint64) bool { return m.From == leader }, 1},
		{"leader's sequenced channels are dead", func(m *Message, leader, _ uint64) bool { return m.From == leader && !m.IsDatagram() }, 1},
		{"follower cannot receive", func(m *Message, _, follower uint64) bool { return m.To == follower }, 0},
		{"follower cannot send", func(m *Message, _, follower uint64) bool { return m.From == follower }, 0},
		{"single link", func(m *Message, leader, follower uint64) bool {
			return (m.From == leader && m.To == follower) || (m.From == follower && m.To == leader)
		}, 0},
	}
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(4) {
				c, leader := newRunningCluster(t, []int{3, 5}[seed%2], seed, Config{})
				follower := c.getOtherNodes(leader)[0]
				c.block(func(m *Message) bool { return test.isBlocked(m, leader.id, follower.id) })
				c.runWithLoad(2*time.Second, 0)
				c.commitCommand()
				c.heal()
				c.runWithLoad(time.Second, 0)
				if changes := uint64(len(c.leaderIncarnations)) - 1; changes != test.expectedChanges {
					c.failf("leader changes=%d, expected %d", changes, test.expectedChanges)
				}
			}
		})
	}
}

func TestRejoiningMemberCausesNoChange(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	term := leader.core.term
	for range 5 {
		c.isolate(c.getOtherNodes(leader)[0])
		c.runFor(time.Second)
		c.heal()
		c.runFor(100 * time.Millisecond)
	}
	c.expectLeader(leader, term)
}

func TestPauseOfAllMembersCausesNoChange(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	term := leader.core.term
	c.now += time.Minute
	for _, node := range c.nodes {
		node.core.Tick(c.now)
		if node.core.Status().Leader != leader.id {
			c.failf("member %d gave up the leader on the first tick after a pause", node.id)
		}
	}
	c.runFor(time.Second)
	c.expectLeader(leader, term)
}

func TestDegradedMemberDeclinesUnlessNobodyElseCanWin(t *testing.T) {
	for seed := range uint64(20) {
		c, leader := newRunningCluster(t, 3, seed, Config{})
		degraded, healthy := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
		degraded.core.SetDegraded(true)
		expected := healthy
		if seed%2 == 0 {
			c.isolate(healthy)
			c.commitCommand()
			expected = degraded
		}
		c.crash(leader)
		c.heal()
		c.commitCommand()
		if c.getLeader() != expected {
			c.failf("expected member %d to lead", expected.id)
		}
	}
}

// After a pause, the last probes show its length as the round trip.
func TestLeaderThatHearsNobodyAfterPauseIsReplaced(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	c.block(func(m *Message) bool { return m.To == leader.id })
	c.step()
	for _, follower := range c.getOtherNodes(leader) {
		leader.core.ObserveProbe(c.now, Probe{From: follower.id, Incarnation: follower.core.config.Incarnation, RoundTrip: time.Minute})
	}
	c.runUntil("another member leads", 4*time.Second, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
}

// The quorum needs every voter, so two polls wait for the last disk, each with a grant from the other.
func TestSlowUnverifiedDisksRarelySplitTheVote(t *testing.T) {
	const seedCount = 100
	termCount := uint64(0)
	for seed := range uint64(seedCount) {
		c, leader := newRunningCluster(t, 3, seed, Config{})
		// These elections skip terms, so the count is that of the terms in which any member has sent a message.
		previousTerm, terms := leader.core.term, map[uint64]bool{}
		c.block(func(m *Message) bool {
			if m.Term > previousTerm {
				terms[m.Term] = true
			}
			return false
		})
		c.cutPower(c.nodes...)
		for _, node := range c.nodes {
			node.syncLatency = 1200 * time.Millisecond
			c.start(node)
			c.runFor(time.Second)
		}
		c.runUntil("a leader is elected", 5*time.Minute, func() bool { return c.getLeader() != nil })
		termCount += uint64(len(terms))
	}
	if termCount > seedCount*5/4 {
		t.Errorf("%d elections took %d terms, expected at most %d", seedCount, termCount, seedCount*5/4)
	}
}
