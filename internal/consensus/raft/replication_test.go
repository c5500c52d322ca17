package raft

import (
	"errors"
	"testing"
	"time"
)

func TestMemberWithHungDiskKeepsApplying(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{MaxInflightBytes: 4000})
	follower := c.getOtherNodes(leader)[0]
	term, durableIndex := leader.core.term, leader.core.Status().DurableIndex
	leader.isDiskHung, follower.isDiskHung = true, true
	c.runWithLoad(2*time.Second, 100)
	c.runFor(10 * time.Millisecond)
	c.expectLeader(leader, term)
	for _, node := range []*testNode{leader, follower} {
		if node.appliedIndex != durableIndex+2000 || node.core.Status().DurableIndex != durableIndex {
			c.failf("member %d applied %d, expected %d with nothing synced", node.id, node.appliedIndex, durableIndex+2000)
		}
	}
}

func TestNothingCommitsWithoutDurableMajority(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{MaxUnsyncedBytes: 10000})
	term, commitCount := leader.core.term, len(c.committed)
	for _, node := range c.getOtherNodes(leader)[:3] {
		node.isDiskHung = true
	}
	c.runWithLoad(2*time.Second, 100)
	c.expectLeader(leader, term)
	if err := c.propose(leader, 0); len(c.committed) != commitCount || !errors.Is(err, ErrBusy) {
		c.failf("commits=%d error=%v, expected %d and ErrBusy", len(c.committed), err, commitCount)
	}
}

func TestBuffersStayBoundedAndFollowerImports(t *testing.T) {
	config := Config{MaxUnsyncedBytes: 20000, MaxLogBytes: 40000, MaxAppendBytes: 1000}
	c, leader := newRunningCluster(t, 3, 1, config)
	follower := c.getOtherNodes(leader)[0]
	follower.isDiskHung = true
	c.runWithLoad(time.Second, 100)
	if unsynced := follower.core.Status().UnsyncedBytes; unsynced < config.MaxUnsyncedBytes || unsynced > config.MaxUnsyncedBytes+config.MaxAppendBytes {
		c.failf("follower's unsynced bytes=%d, expected one append above %d at most", unsynced, config.MaxUnsyncedBytes)
	}
	if status := leader.core.Status(); status.LogBytes > config.MaxLogBytes || status.CommitIndex < 990 || !follower.core.Status().NeedsSnapshot {
		c.failf("expected an unaffected leader with a bounded log, and a follower that needs a snapshot")
	}
	follower.isDiskHung = false
	c.runUntil("the follower is current", time.Second, func() bool {
		c.stepImport(follower, leader)
		return c.importCount > 0 && follower.appliedIndex == leader.core.log.getLastIndex()
	})
	c.commitCommand()
	c.runFor(10 * time.Millisecond)
	if status := follower.core.Status(); status.NeedsSnapshot || status.DurableIndex != leader.core.log.getLastIndex() {
		c.failf("the follower does not follow the log after its import")
	}
}

func TestLeaderWithFillingBufferHandsOffOnce(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{MaxUnsyncedBytes: 100000})
	term := leader.core.term
	leader.isDiskHung = true
	c.runWithLoad(2*time.Second, 100)
	if status := c.getLeader().core.Status(); c.getLeader() == leader || status.Term != term+1 || status.LeaderChangeReason != ReasonBufferFull {
		c.failf("expected another leader in term %d because of the buffer", term+1)
	}
}

func TestBufferFilledWithinOneSyncCausesNoHandoff(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{MaxUnsyncedBytes: 100000})
	term := leader.core.term
	leader.isDiskHung = true
	for range 60 {
		if err := c.propose(leader, 1000); err != nil {
			c.failf("propose: %v", err)
		}
	}
	c.runFor(leader.core.config.ElectionTimeout / 3)
	leader.isDiskHung = false
	c.runFor(time.Second)
	if c.getLeader() != leader || leader.core.term != term {
		c.failf("expected the same leader in term %d", term)
	}
}

func TestLateSyncDoesNotCoverOverwrittenEntries(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	core := c.getOtherNodes(leader)[0].core
	index, term := core.log.getLastIndex(), core.term
	appendInTerm := func(entryTerm uint64) (writeID uint64) {
		core.Step(c.now, Message{
			Type: MessageAppend, From: leader.id, To: core.config.ID, Term: entryTerm, Index: index, LogTerm: term, Epoch: 1,
			Entries: []*Entry{{Index: index + 1, Term: entryTerm}}, Extension: supportedExtension,
		})
		return core.TakeOutput().WriteID
	}
	firstWrite, secondWrite := appendInTerm(term), appendInTerm(term+1)
	core.ReportSynced(firstWrite)
	if core.Status().DurableIndex != index {
		t.Errorf("durable index=%d after the overwritten write, expected %d", core.Status().DurableIndex, index)
	}
	core.ReportSynced(secondWrite)
	if core.Status().DurableIndex != index+1 {
		t.Errorf("durable index=%d, expected %d", core.Status().DurableIndex, index+1)
	}
}

func TestEntryOfEarlierTermCommitsOnlyWithOneOfCurrentTerm(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxAppendBytes: 1})
	c.isolate(leader)
	if err := c.propose(leader, 0); err != nil {
		t.Fatal(err)
	}
	c.runFor(10 * time.Millisecond)
	term, index := leader.core.term, leader.core.log.getLastIndex()
	c.crash(leader, c.getOtherNodes(leader)[0])
	c.start(leader)
	c.block(func(m *Message) bool { return len(m.Entries) > 0 && m.Entries[0].Term > term })
	c.runFor(2 * time.Second)
	if durableIndex := c.getOtherNodes(leader)[1].disk.getLastIndex(); durableIndex != index || uint64(len(c.committed)) >= index {
		c.failf("expected index %d on a majority of disks, but uncommitted", index)
	}
}

func TestOneWriteTakesThreeMessagesPerFollower(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	counts := map[MessageType]int{}
	c.block(func(m *Message) bool { counts[m.Type]++; return false })
	c.commitCommand()
	c.step()
	for _, node := range c.nodes {
		if node.appliedIndex != leader.appliedIndex {
			c.failf("member %d did not learn the commit index in the next step", node.id)
		}
	}
	c.runFor(time.Second)
	if counts[MessageAppend] != 8 || counts[MessageAppendResponse] != 4 {
		t.Errorf("appends=%d responses=%d, expected 8 and 4", counts[MessageAppend], counts[MessageAppendResponse])
	}
}

// limitBandwidth makes sequenced messages from sender take one millisecond per
// bytesPerMillisecond, in order per receiver. It returns the entries sent per receiver.
func (c *testCluster) limitBandwidth(sender *testNode, bytesPerMillisecond map[uint64]int) map[uint64]int {
	entryCounts, idleTimes := map[uint64]int{}, map[uint64]time.Duration{}
	c.route = func(m *Message) time.Duration {
		if m.From != sender.id || m.IsDatagram() || bytesPerMillisecond[m.To] == 0 {
			return 0
		}
		entryCounts[m.To] += len(m.Entries)
		transferTime := time.Duration(len(AppendMessage(nil, m))) * time.Millisecond / time.Duration(bytesPerMillisecond[m.To])
		idleTimes[m.To] = max(idleTimes[m.To], c.now) + transferTime
		return idleTimes[m.To] - c.now
	}
	return entryCounts
}

func TestSlowLinkGetsEachEntryOnce(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxInflightBytes: 50000})
	follower := c.getOtherNodes(leader)[0]
	entryCounts := c.limitBandwidth(leader, map[uint64]int{follower.id: 200})
	c.runWithLoad(time.Second, 1000)
	for _, progress := range leader.core.AppendProgress(nil) {
		if progress.InflightBytes > 52000 || (progress.ID == follower.id && progress.InflightBytes < 30000) {
			t.Errorf("progress=%+v, expected a window of 50000 bytes, full on the slow link", progress)
		}
	}
	c.runUntil("the follower is current", 10*time.Second, func() bool { return follower.appliedIndex == leader.appliedIndex })
	if entryCounts[follower.id] != 1000 {
		t.Errorf("entries sent=%d, expected 1000", entryCounts[follower.id])
	}
}

func TestLostLastAppendIsResent(t *testing.T) {
	for _, isReported := range []bool{false, true} {
		c, leader := newRunningCluster(t, 2, 1, Config{})
		c.block(func(m *Message) bool { return !m.IsDatagram() })
		if err := c.propose(leader, 0); err != nil {
			t.Fatal(err)
		}
		c.step()
		c.heal()
		timeout := 60 * time.Millisecond
		if isReported {
			leader.core.ReportLinkReset(c.getOtherNodes(leader)[0].id)
			timeout = 15 * time.Millisecond
		}
		c.runUntil("the entry is committed", timeout, func() bool { return leader.appliedIndex == leader.core.log.getLastIndex() })
	}
}

func TestConfirmationNeedsResponsesToItsOwnRound(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	c.requestRead(leader)
	c.requestRead(leader)
	if leader.reads[0].round != leader.reads[1].round {
		t.Error("two requests before one output got different rounds")
	}
	c.runUntil("both reads are confirmed", 3*time.Millisecond, func() bool { return c.confirmedReadCount == 2 })

	// The responses to the next round arrive after another leader has committed.
	term := leader.core.term
	c.block(func(m *Message) bool { return m.To == leader.id && m.Term > term })
	c.requestRead(leader)
	c.flush(leader)
	leader.isPaused = true
	c.runFor(time.Second)
	c.commitCommand()
	c.isolate(leader)
	leader.isPaused = false
	c.requestRead(leader)
	c.runFor(time.Second)
	if c.confirmedReadCount != 3 {
		t.Errorf("confirmed reads=%d, expected 3: the deposed leader's last read must fail", c.confirmedReadCount)
	}
}

func TestConfirmationWaitsForCommitInOwnTerm(t *testing.T) {
	c := newTestCluster(t, 3, 1, Config{})
	c.runUntil("a member leads", time.Second, func() bool { return c.getLeader() != nil })
	for _, node := range c.nodes {
		node.isDiskHung = true
	}
	c.requestRead(c.getLeader())
	c.runFor(time.Second)
	if c.confirmedReadCount != 0 {
		t.Fatal("a read was confirmed before any commit in the term")
	}
	for _, node := range c.nodes {
		node.isDiskHung = false
	}
	c.runUntil("the read is confirmed", time.Second, func() bool { return c.confirmedReadCount == 1 })
}

func TestStatusDoesNotAllocate(t *testing.T) {
	_, leader := newRunningCluster(t, 5, 1, Config{})
	if count := testing.AllocsPerRun(100, func() { leader.core.Status(); leader.core.GetConfirmation() }); count != 0 {
		t.Errorf("allocations=%v, expected 0", count)
	}
}

// BenchmarkCommit measures the work of five cores for one entry, without encoding.
func BenchmarkCommit(b *testing.B) {
	c, leader := newRunningCluster(b, 5, 1, Config{MaxLogBytes: 1 << 20})
	data := make([]byte, 100)
	for b.Loop() {
		if err := leader.core.Propose(data); err != nil {
			b.Fatal(err)
		}
		for leader.core.log.deliveredIndex < leader.core.log.getLastIndex() {
			for _, node := range c.nodes {
				output := node.core.TakeOutput()
				for _, message := range output.Messages {
					c.getNode(message.To).core.Step(c.now, message)
				}
				if output.WriteID != 0 {
					node.core.ReportSynced(output.WriteID)
				}
			}
		}
	}
}

func TestPartialProgressKeepsTheLeaderOnlyWhileItLasts(t *testing.T) {
	const entryBytes = 1 << 20
	c, leader := newRunningCluster(t, 5, 1, Config{})
	term := leader.core.term
	c.block(func(m *Message) bool { return m.From == leader.id && !m.IsDatagram() })
	if err := c.propose(leader, entryBytes); err != nil {
		c.failf("propose: %v", err)
	}
	for range 200 {
		c.runFor(10 * time.Millisecond)
		if actual := leader.core.ReportPartialProgress(c.getOtherNodes(leader)[0].id); actual < entryBytes {
			c.failf("maxEntryBytes=%d, expected at least %d", actual, entryBytes)
		}
	}
	c.expectLeader(leader, term)
	c.runUntil("another member leads", time.Second, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
}
