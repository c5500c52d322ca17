package raft

import (
	"slices"
	"testing"
	"time"
)

func TestRestartedFollowerIsPromotedWithoutLeaderChange(t *testing.T) {
	cases := []struct {
		name           string
		stop           func(*testCluster, *testNode)
		expectedStatus DiskStatus
	}{
		{"process restart", func(c *testCluster, node *testNode) { c.crash(node) }, DiskVerified},
		{"reboot", func(c *testCluster, node *testNode) { c.cutPower(node) }, DiskUnverified},
		{"wipe", (*testCluster).erase, DiskStale},
	}
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			for _, voterCount := range []int{2, 3, 5} {
				if voterCount == 2 && test.expectedStatus == DiskStale {
					continue // TestEmptyDiskOfTwoVotersNeedsOperator has this case.
				}
				c, leader := newRunningCluster(t, voterCount, 1, Config{})
				term, follower := leader.core.term, c.getOtherNodes(leader)[0]
				test.stop(c, follower)
				c.runWithLoad(100*time.Millisecond, 0)
				c.start(follower)
				if status := follower.core.Status(); status.IsPromoted || status.DiskStatus != test.expectedStatus {
					c.failf("expected an unpromoted member with a %v disk", test.expectedStatus)
				}
				c.waitUntilPromoted(follower)
				c.expectLeader(leader, term)
				if named := leader.core.members.getCommitted().FindMember(follower.id).Incarnation; named != follower.core.config.Incarnation {
					c.failf("promotion names incarnation %d", named)
				}
			}
		})
	}
}

func TestLostDiskCannotLoseAcknowledgedWrite(t *testing.T) {
	for _, isErased := range []bool{true, false} {
		for _, voterCount := range []int{3, 5} {
			c, leader := newRunningCluster(t, voterCount, 1, Config{})
			others := c.getOtherNodes(leader)
			faultTarget, laggards := others[0], others[len(others)/2:]
			holders := c.getOtherNodes(append(laggards, faultTarget)...)
			backup := faultTarget.disk.clone()
			c.isolate(laggards...)
			c.commitCommand()

			c.crash(holders...)
			c.cutPower(faultTarget)
			faultTarget.disk = backup
			if isErased {
				c.erase(faultTarget)
			}
			c.heal()
			// A second restart finds a marker, which must not make the disk verified.
			for range 2 {
				c.crash(faultTarget)
				c.start(faultTarget)
				c.expectNoLeader()
			}
			c.start(holders...)
			c.waitUntilPromoted(c.nodes...)
		}
	}
}

func TestPromotionCommitsWithoutThePromotedMember(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	erased, other := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
	other.isDiskHung = true
	c.erase(erased)
	c.start(erased)
	commitCount := len(c.committed)
	c.runWithLoad(time.Second, 0)
	if len(c.committed) != commitCount || erased.core.Status().IsPromoted {
		c.failf("a stale member's acknowledgements counted")
	}
	other.isDiskHung = false
	c.waitUntilPromoted(erased)
}

func TestDiskIsVerifiedOnlyOnceItsPromotionIsDurable(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	erased := c.getOtherNodes(leader)[0]
	c.erase(erased)
	c.start(erased)
	c.runUntil("the member has synced its generation", time.Second, func() bool {
		return !erased.core.trust.getReport().isMismatched(leader.core.findPeer(erased.id).namedGeneration) && erased.core.log.disk.isHardStateSynced()
	})
	erased.isDiskHung = true
	c.runUntil("the member is promoted", time.Second, func() bool { return erased.core.Status().IsPromoted })
	c.runFor(time.Second)
	if erased.core.Status().DiskStatus != DiskStale {
		c.failf("an empty disk became verified")
	}
	erased.isDiskHung = false
	c.waitUntilPromoted(erased)
}

func TestPromotionOfEarlierIncarnationDoesNotCount(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	erased, other := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
	c.crash(erased)
	c.start(erased)
	c.waitUntilPromoted(erased)
	other.isDiskHung = true
	c.erase(erased)
	c.start(erased)
	c.runFor(time.Second)
	if erased.appliedIndex != leader.appliedIndex || erased.core.Status().IsPromoted {
		c.failf("expected the member to replay its earlier promotion and stay unpromoted")
	}
}

func TestVoteForEarlierIncarnationDoesNotCount(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	candidate := c.getOtherNodes(leader)[0].core
	candidate.election.startCampaign(false)
	candidate.ReportSynced(candidate.TakeOutput().WriteID)
	vote := Message{Type: MessageVoteResponse, From: leader.id, To: candidate.config.ID, Term: candidate.term, Extension: supportedExtension}
	vote.Extension.Generations = leader.core.trust.generations
	for _, incarnation := range []uint64{candidate.config.Incarnation + 1, candidate.config.Incarnation} {
		vote.ToIncarnation = incarnation
		candidate.Step(c.now, vote)
		if isLeader := candidate.Status().Role == RoleLeader; isLeader != (incarnation == candidate.config.Incarnation) {
			t.Errorf("vote for incarnation %d of %d: is leader=%t", incarnation, candidate.config.Incarnation, isLeader)
		}
	}
}

func TestDiskBehindItsAcknowledgementBecomesStale(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	follower := c.getOtherNodes(leader)[0]
	backup := follower.disk.clone()
	c.runWithLoad(50*time.Millisecond, 0)
	c.crash(follower)
	// The marker is rolled back too, as with a virtual machine's memory snapshot.
	follower.disk, follower.marker = backup, backup.sequence
	c.start(follower)
	c.runUntil("the disk is stale", time.Second, func() bool { return follower.core.Status().DiskStatus == DiskStale })
	c.waitUntilPromoted(follower)
}

func TestDelayedMessagesOfOldIncarnationAreHarmless(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	term, follower := leader.core.term, c.getOtherNodes(leader)[0]
	var recorded []Message
	c.block(func(m *Message) bool {
		if m.From == follower.id {
			recorded = append(recorded, *m)
		}
		return false
	})
	c.runWithLoad(100*time.Millisecond, 0)
	c.heal()
	c.erase(follower)
	c.start(follower)
	for _, message := range recorded {
		leader.core.Step(c.now, message)
		c.runWithLoad(3*time.Millisecond, 0)
	}
	c.waitUntilPromoted(follower)
	c.runUntil("the follower is current", time.Second, func() bool { return follower.appliedIndex == leader.core.log.getLastIndex() })
	c.expectLeader(leader, term)
}

func TestFullPowerLossRecoversByItself(t *testing.T) {
	one, zero := NewCopyLimit(1), NewCopyLimit(0)
	for _, test := range []struct {
		limit                    CopyLimit
		voterCount, startedCount int
	}{
		{AnyCopies, 1, 1}, {AnyCopies, 2, 2}, {AnyCopies, 3, 3}, {AnyCopies, 4, 4}, {AnyCopies, 5, 5},
		{one, 1, 1}, {one, 2, 2}, {one, 3, 3}, {one, 5, 4}, {NewCopyLimit(2), 7, 6},
		{zero, 2, 2}, {zero, 3, 2}, {zero, 5, 3},
	} {
		for seed := range uint64(10) {
			c, _ := newRunningCluster(t, test.voterCount, seed, Config{})
			c.setCopyLimit(test.limit)
			c.runWithLoad(20*time.Millisecond, 0)
			c.cutPower(c.nodes...)
			c.start(c.nodes[1:test.startedCount]...)
			if seed == 0 {
				c.expectNoLeader()
			}
			c.start(c.nodes[0])
			c.waitUntilPromoted(c.nodes[:test.startedCount]...)
			c.commitCommand()
		}
	}
}

func TestBareMajorityOfUnverifiedDisksNeedsOperator(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	remainingMembers := append(c.getOtherNodes(leader)[:2], leader)
	c.isolate(remainingMembers[0])
	c.commitCommand()
	c.heal()
	c.cutPower(c.nodes...)
	c.start(remainingMembers[:2]...)
	c.expectNoLeader()
	if remainingMembers[0].core.Status().Recovery.NeedsOperator() {
		c.failf("a minority asks for the operator's command")
	}
	c.start(remainingMembers[2])
	c.expectNoLeader()
	if !remainingMembers[0].core.Status().Recovery.NeedsOperator() {
		c.failf("a bare majority does not ask for the operator's command")
	}
	// The command works on a member whose own log is too short to win.
	remainingMembers[0].core.AcceptUnverifiedDisks()
	c.waitUntilPromoted(remainingMembers...)
	if remainingMembers[0].core.Status().Recovery.NeedsOperator() {
		c.failf("the request for the operator's command was not cleared")
	}
}

// A member with a hung disk answers heartbeats and polls, but completes no quorum.
func TestHungDiskDoesNotHideNeedForOperator(t *testing.T) {
	for _, hasLeader := range []bool{true, false} {
		c, leader := newRunningCluster(t, 3, 1, Config{})
		hung, rebooted := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
		hung.isDiskHung = true
		c.commitCommand()
		c.cutPower(rebooted)
		if !hasLeader {
			c.crash(leader)
			c.start(leader)
		}
		c.start(rebooted)
		c.runUntil("the request for the operator's command", 5*time.Second, func() bool { return leader.core.Status().Recovery.NeedsOperator() })
		if (c.getLeader() != nil) != hasLeader {
			c.failf("expected hasLeader=%t", hasLeader)
		}
		leader.core.AcceptUnverifiedDisks()
		c.waitUntilPromoted(leader, rebooted)
		c.commitCommand()
		if leader.core.Status().Recovery.NeedsOperator() {
			c.failf("the request for the operator's command was not cleared")
		}
	}
}

func TestLeaderWithoutSequencedChannelsYieldsToRestartedFollowers(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	followers := c.getOtherNodes(leader)
	c.block(func(message *Message) bool { return message.From == leader.id && !message.IsDatagram() })
	c.crash(followers...)
	c.start(followers...)
	if err := c.propose(leader, 1); err != nil {
		c.failf("propose: %v", err)
	}
	c.waitUntilPromoted(followers...)
	c.commitCommand()
	if c.getLeader() == leader {
		c.failf("member %d still leads", leader.id)
	}
}

// An import resets a follower's received index until the next append, which never arrives here.
func TestLeaderWithoutSequencedChannelsYieldsAfterFollowerImports(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	c.commitCommand()
	importer, hasImported := c.getOtherNodes(leader)[0], false
	c.block(func(message *Message) bool {
		if message.From == importer.id && message.To == leader.id && message.Type == MessageHeartbeatResponse {
			if hasImported {
				message.ReceivedIndex, message.DurableIndex = 0, 0
			} else {
				message.WindowBytes = 0
			}
		}
		return message.From == leader.id && !message.IsDatagram()
	})
	c.runFor(100 * time.Millisecond)
	hasImported = true
	if err := c.propose(leader, 1); err != nil {
		c.failf("propose: %v", err)
	}
	c.runUntil("another member leads", 5*time.Second, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
}

func TestVerifiedBareMajorityRecoversByItself(t *testing.T) {
	c, _ := newRunningCluster(t, 5, 1, Config{})
	c.crash(c.nodes...)
	c.start(c.nodes[:3]...)
	c.waitUntilPromoted(c.nodes[:3]...)
}

func TestTwoVotersSurviveEitherErasureButNotBoth(t *testing.T) {
	c, _ := newRunningCluster(t, 2, 1, Config{})
	for range 2 {
		leader := c.getLeader()
		c.erase(leader)
		c.start(leader)
		c.acceptStaleSecondVoter(c.getOtherNodes(leader)[0])
		c.waitUntilPromoted(c.nodes...)
	}
	for _, node := range c.nodes {
		c.erase(node)
	}
	c.start(c.nodes...)
	c.expectNoLeader()
}

func TestLeaderLearnsCommitIndexFromImporter(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 2000})
	importer, other := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
	c.isolate(importer)
	c.runWithLoad(100*time.Millisecond, 100)
	c.heal()
	c.runUntil("a snapshot is needed", time.Second, func() bool { return importer.core.Status().NeedsSnapshot })

	// The other follower stores the last entry but never hears of its commit.
	commitIndex := leader.core.log.commitIndex
	c.block(func(m *Message) bool { return m.To == other.id && m.CommitIndex > commitIndex })
	c.commitCommand()
	c.stepImport(importer, leader)
	c.crash(leader)
	c.heal()
	c.runFor(2 * time.Second)
	if c.getLeader() != other || other.appliedIndex >= importer.disk.observedIndex || !importer.core.Status().IsImporting {
		c.failf("expected member %d to lead with the importer's vote and commit nothing", other.id)
	}
	c.stepImport(importer, other)
	c.commitCommand()
}

func TestRestoreKeepsOnlyEntriesThatMatchAppliedPosition(t *testing.T) {
	entries := []*Entry{{Index: 4, Term: 1}, {Index: 5, Term: 1}, {Index: 6, Term: 2}}
	for _, test := range []struct {
		applied  Position
		expected []uint64
	}{
		{Position{Index: 3, Term: 1}, []uint64{3, 6}},
		{Position{Index: 5, Term: 1}, []uint64{4, 6}},
		{Position{Index: 5, Term: 3}, []uint64{5, 5}},
		{Position{Index: 9, Term: 3}, []uint64{9, 9}},
	} {
		var log memoryLog
		log.restore(test.applied, entries)
		if actual := []uint64{log.baseIndex, log.getLastIndex()}; !slices.Equal(actual, test.expected) {
			t.Errorf("applied=%+v: base and last index=%v, expected %v", test.applied, actual, test.expected)
		}
	}
}

// rebootBesideStuckLeaders gives the longest logs to two members whose sequenced messages are stuck. The
// other three are no quorum, because one of them was rebooted.
func rebootBesideStuckLeaders(t *testing.T, seed uint64) (c *testCluster, rebooted *testNode) {
	c, leader := newRunningCluster(t, 5, seed, Config{})
	others := c.getOtherNodes(leader)
	stuck, rebooted := []uint64{leader.id, others[0].id}, others[1]
	c.block(func(m *Message) bool { return !m.IsDatagram() && !slices.Contains(stuck, m.To) })
	if err := c.propose(leader, 1); err != nil {
		c.failf("propose: %v", err)
	}
	c.runFor(10 * time.Millisecond)
	c.block(func(m *Message) bool {
		return !m.IsDatagram() && (slices.Contains(stuck, m.From) || slices.Contains(stuck, m.To))
	})
	c.reboot(0, rebooted)
	return c, rebooted
}

func TestStuckLeadersThatConfirmFencesNeedNoOperator(t *testing.T) {
	for seed := range uint64(20) {
		c, _ := rebootBesideStuckLeaders(t, seed)
		c.expectServiceWithin(7 * time.Second)
	}
}

func TestStuckLeadersInTurnDoNotHideNeedForOperator(t *testing.T) {
	for seed := range uint64(20) {
		c, rebooted := rebootBesideStuckLeaders(t, seed)
		c.ignoresFences = true
		c.runFor(7 * time.Second)
		// An operator must see the request whenever it looks, and the command must work at any time.
		for range 1000 + c.random.IntN(1000) {
			c.step()
			if !rebooted.core.Status().Recovery.NeedsOperator() {
				c.failf("member %d does not ask for the operator's command", rebooted.id)
			}
		}
		rebooted.core.AcceptUnverifiedDisks()
		if duration := c.commitCommand(); duration > 2*time.Second || rebooted.core.Status().Recovery.NeedsOperator() {
			c.failf("first commit after %v, expected at most 2s and no further request for the operator's command", duration)
		}
	}
}

// Bug 2671. The two stuck members replicate to each other, so the follower has entries of the latest term.
func TestOperatorReplacesStuckLeadersAfterTheirThirdResignation(t *testing.T) {
	for seed := range uint64(20) {
		c, rebooted := rebootBesideStuckLeaders(t, seed)
		c.ignoresFences = true
		stuck := []uint64{c.getLeader().id, c.getOtherNodes(c.getLeader())[0].id}
		isStuck := func(id uint64) bool { return slices.Contains(stuck, id) }
		c.block(func(m *Message) bool { return !m.IsDatagram() && isStuck(m.From) != isStuck(m.To) })
		waitForThirdResignation := func(core *Core) {
			c.runUntil("the third leader resigns", 7*time.Second, func() bool { return core.stall.leaderCount >= stalledLeaderCount-1 && core.leaderID == 0 })
		}
		waitForThirdResignation(rebooted.core)
		if !rebooted.core.Status().Recovery.NeedsOperator() {
			c.failf("member %d does not ask for the operator's command", rebooted.id)
		}
		for _, id := range stuck {
			core := c.getNode(id).core
			waitForThirdResignation(core)
			if core.Status().WriteEnd.Term == core.term {
				c.failf("member %d counts an uncommitted entry of term %d as acknowledged", id, core.term)
			}
		}
		c.runFor(100 * time.Millisecond)
		rebooted.core.AcceptUnverifiedDisks()
		if duration := c.commitCommand(); duration > 2*time.Second {
			c.failf("first commit after %v, expected at most 2s", duration)
		}
	}
}

func TestLeadersThatCommitCauseNoRequestForOperator(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	rebooted := c.getOtherNodes(leader)[0]
	c.block(func(m *Message) bool { return !m.IsDatagram() && m.To == rebooted.id })
	c.cutPower(rebooted)
	c.start(rebooted)
	for range 2 * stalledLeaderCount {
		c.getLeader().core.StartHandoff(c.now, nil)
		c.runFor(300 * time.Millisecond)
		if status := rebooted.core.Status(); status.Recovery.NeedsOperator() || status.IsPromoted {
			c.failf("member %d asks for the operator's command or is promoted", rebooted.id)
		}
	}
}

// The leader trims its log within one round trip, so each of its probes is obsolete on arrival.
func TestMemberThatKeepsUpByImportsIsPromoted(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{MaxLogBytes: 20000})
	rebooted, source := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
	c.route = func(m *Message) time.Duration {
		if m.From == leader.id && m.To == rebooted.id || m.From == rebooted.id && m.To == leader.id {
			return 150 * time.Millisecond
		}
		return 0
	}
	c.cutPower(rebooted)
	c.runWithLoad(time.Second, 100)
	c.start(rebooted)
	c.runUntil("the rebooted member is promoted", 5*time.Second, func() bool {
		// The log then starts inside a burst, where no import ends.
		for range 7 {
			_ = c.propose(leader, 100) // ErrBusy is back pressure.
		}
		c.stepImport(rebooted, source)
		return rebooted.core.Status().DiskStatus == DiskVerified
	})
}

// The entry is on a bare majority that includes an unverified disk, but the other voters are a quorum without that disk.
func TestUnverifiedHolderOfEntryDoesNotKeepStuckLeader(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	others := c.getOtherNodes(leader)
	rebooted, holder := others[0], others[1]
	// With fences, this leader would commit.
	c.ignoresFences = true
	c.block(func(m *Message) bool {
		return m.From == leader.id && !m.IsDatagram() && m.To != rebooted.id && m.To != holder.id
	})
	c.cutPower(rebooted)
	if err := c.propose(leader, 1); err != nil {
		c.failf("propose: %v", err)
	}
	c.start(rebooted)
	c.runUntil("another member leads", time.Second, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
	c.commitCommand()
}
