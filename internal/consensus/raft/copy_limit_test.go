package raft

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// setCopyLimit returns once every running member has synced the commit of limit.
func (c *testCluster) setCopyLimit(limit CopyLimit) {
	c.t.Helper()
	if err := c.requestChange(Change{Type: ChangeCopyLimit, CopyLimit: limit}); err != nil {
		c.failf("setting the copy limit %v: %v", limit, err)
	}
	c.runFor(50 * time.Millisecond)
}

// acceptStaleSecondVoter runs the operator's command on remaining member if it is one of two voters.
func (c *testCluster) acceptStaleSecondVoter(remainingMember *testNode) {
	c.t.Helper()
	if remainingMember.core.members.voterCount == 2 {
		c.waitForRecoveryAction(RecoveryAcceptOld, remainingMember)
		remainingMember.core.AcceptUnverifiedDisks()
	}
}

func (c *testCluster) waitUntilAcceptanceEnds() {
	c.t.Helper()
	c.runUntil("the operator's command has expired", 11*time.Second, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.core.quorum.isAcceptanceActive() })
	})
}

func (c *testCluster) waitForRecoveryAction(expected RecoveryAction, nodes ...*testNode) {
	c.t.Helper()
	c.runUntil("status asks for "+expected.String(), 1500*time.Millisecond, func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.core.Status().Recovery != expected })
	})
}

func TestParseCopyLimit(t *testing.T) {
	for _, text := range []string{"any", "0", "1", "64"} {
		if limit, err := ParseCopyLimit(text); err != nil || limit.String() != text {
			t.Errorf("ParseCopyLimit(%q) = %v, %v", text, limit, err)
		}
	}
	for _, text := range []string{"", "-1", "65", "255", "1.5", "all"} {
		if limit, err := ParseCopyLimit(text); err == nil {
			t.Errorf("ParseCopyLimit(%q) = %v, expected an error", text, limit)
		}
	}
}

func TestCopyLimitSurvivesEncoding(t *testing.T) {
	for _, limit := range []CopyLimit{AnyCopies, NewCopyLimit(0), NewCopyLimit(2)} {
		change, err := DecodeChange(AppendChange(nil, Change{Type: ChangeCopyLimit, CopyLimit: limit}))
		if err != nil {
			t.Fatal(err)
		}
		configuration, err := DecodeConfiguration(AppendConfiguration(nil, change.applyTo(&Configuration{Version: version.Cluster4})))
		if err != nil || configuration.GetCopyLimit() != limit {
			t.Errorf("decoded %+v, %v, expected the copy limit %v", configuration, err, limit)
		}
	}
}

func TestHasQuorum(t *testing.T) {
	for _, test := range []struct {
		voterCount int
		votes      tally
		// expected is the result with the limits 0, 1 and any.
		expected [3]bool
	}{
		{1, tally{0, 1, 0}, [3]bool{true, true, true}},
		{1, tally{0, 0, 1}, [3]bool{}},
		{2, tally{1, 0, 0}, [3]bool{}},
		{2, tally{0, 2, 0}, [3]bool{true, true, true}},
		{2, tally{1, 0, 1}, [3]bool{}},
		{2, tally{0, 1, 1}, [3]bool{}},
		{3, tally{2, 0, 0}, [3]bool{true, true, true}},
		{3, tally{1, 0, 2}, [3]bool{}},
		{3, tally{1, 1, 1}, [3]bool{true, false, false}},
		{3, tally{0, 3, 0}, [3]bool{true, true, true}},
		{4, tally{2, 1, 0}, [3]bool{true, false, false}},
		{4, tally{0, 4, 0}, [3]bool{true, true, true}},
		{5, tally{3, 0, 0}, [3]bool{true, true, true}},
		{5, tally{0, 2, 2, 1}, [3]bool{}},
		{5, tally{2, 1, 2}, [3]bool{true, false, false}},
		{5, tally{0, 4, 0}, [3]bool{true, true, false}},
		{5, tally{2, 2, 1}, [3]bool{true, true, false}},
		{5, tally{2, 2, 0, 1}, [3]bool{true, true, false}},
		{5, tally{0, 5, 0}, [3]bool{true, true, true}},
	} {
		var members []Member
		for id := range uint64(test.voterCount) {
			members = append(members, newTestMember(id+1))
		}
		for index, limit := range []CopyLimit{NewCopyLimit(0), NewCopyLimit(1), AnyCopies} {
			initial := &Configuration{Members: members, Version: version.Cluster4, CopyLimit: limit}
			core := New(Config{ID: 1, Incarnation: 1, InitialConfiguration: initial, Random: rand.New(rand.NewPCG(1, 1))}, Restored{}, 0)
			if actual := core.quorum.hasQuorum(test.votes); actual != test.expected[index] {
				t.Errorf("voters=%d votes=%v limit=%v: quorum=%t, expected %t", test.voterCount, test.votes, limit, actual, test.expected[index])
			}
		}
	}
}

// The four disks are those of a power loss before the write.
func TestTwoCopiesLoseNoWriteOfAbsentMember(t *testing.T) {
	for _, limit := range []CopyLimit{AnyCopies, NewCopyLimit(2)} {
		c, current := newClusterWithTwoCopies(t, 1, limit)
		others := c.getOtherNodes(current)
		c.start(others...)
		c.waitForRecoveryAction(RecoveryAcceptUnverified, others...)
		c.expectNoLeader()
		c.start(current)
		c.waitUntilPromoted(c.nodes...)
	}
}

func TestOneCurrentDiskKeepsWriteBesideFourCopies(t *testing.T) {
	for seed := range uint64(20) {
		c, current := newRunningCluster(t, 5, seed, Config{})
		restore, others := c.copyDisks(), c.getOtherNodes(current)
		c.commitCommand()
		c.cutPower(c.nodes...)
		restore(others...)
		c.packets = nil
		c.start(others...)
		c.expectNoLeader()
		c.start(current)
		c.waitUntilPromoted(c.nodes...)
	}
}

func TestOperatorRecoversUncleanRebootsBesideDeadMachine(t *testing.T) {
	for rebootedCount := 2; rebootedCount <= 4; rebootedCount++ {
		for seed := range uint64(10) {
			c, _ := newRunningCluster(t, 5, seed, Config{})
			running := c.nodes[:4]
			c.crash(c.nodes[4])
			c.commitCommand()
			c.cutPower(running[:rebootedCount]...)
			c.start(running[:rebootedCount]...)
			c.waitForRecoveryAction(RecoveryAcceptUnverified, running...)
			running[seed%4].core.AcceptUnverifiedDisks()
			c.waitUntilPromoted(running...)
			c.commitCommand()
			c.expectRecovery(RecoveryNone, running...)
		}
	}
}

func TestEmptyDiskOfTwoVotersNeedsOperator(t *testing.T) {
	for _, limit := range []CopyLimit{AnyCopies, NewCopyLimit(1), NewCopyLimit(0)} {
		for _, isRemainingMemberRebooted := range []bool{false, true} {
			c, remainingMember := newRunningCluster(t, 2, 1, Config{MaxLogBytes: 2000})
			c.setCopyLimit(limit)
			c.runWithLoad(100*time.Millisecond, 100)
			erased := c.getOtherNodes(remainingMember)[0]
			c.erase(erased)
			c.start(erased)
			if isRemainingMemberRebooted {
				c.cutPower(remainingMember)
				c.start(remainingMember)
			}
			c.waitForRecoveryAction(RecoveryAcceptOld, remainingMember)
			c.expectNoLeader()
			if vote := erased.disk.hardState.Vote; vote != 0 {
				c.failf("the empty disk voted for member %d", vote)
			}
			remainingMember.core.AcceptUnverifiedDisks()
			c.waitUntilPromoted(c.nodes...)
			c.commitCommand()
		}
	}
}

func TestReplacedMachineOfTwoVotersElectsNoLeaderBesideEmptyDisk(t *testing.T) {
	c, leader := newRunningCluster(t, 2, 1, Config{})
	old, _ := c.promoteReplacement(leader)
	c.crash(old)
	c.commitCommand()
	c.crash(c.nodes...)
	c.erase(leader)
	c.assignAddress(old)
	c.start(old, leader)
	c.expectNoLeader()
}

func TestSecondVoterCountsOnlyOnceItsStatusIsSynced(t *testing.T) {
	c, leader := newRunningCluster(t, 1, 1, Config{})
	added := c.addMember(false)
	c.start(added)
	c.runUntil("the added disk is verified in memory", time.Second, func() bool { return added.core.trust.status == DiskVerified })
	added.isDiskHung = true
	c.runFor(100 * time.Millisecond)
	c.crash(added)
	c.start(added)
	c.waitUntilPromoted(added)
	c.runUntil("the member is a voter", time.Second, func() bool { return leader.core.members.getCommitted().IsVoter(added.id) })
}

// Two copies and two lagging disks are all four voters of the configuration that they know.
func TestAllOfFourVotersLoseNoWriteOfFifth(t *testing.T) {
	c, leader := newRunningCluster(t, 4, 1, Config{})
	added, others := c.addMember(true), c.getOtherNodes(leader)
	c.start(added)
	c.waitUntilPromoted(added)
	c.runFor(50 * time.Millisecond)
	promotion := Change{Type: ChangePromote, Member: Member{ID: added.id}}
	if err := leader.core.ProposeChange(promotion); !errors.Is(err, ErrBusy) {
		c.failf("the promotion returned %v before its announcement, expected %v", err, ErrBusy)
	}
	c.runFor(20 * time.Millisecond)
	restore := c.copyDisks()
	c.crash(others[1:3]...)
	c.expectChange(promotion.Type, promotion.Member, nil)
	c.commitCommand()
	c.cutPower(c.nodes...)
	restore(leader, others[0])
	c.packets = nil
	c.start(c.getOtherNodes(added)...)
	c.expectNoLeader()
	c.expectRecovery(RecoveryAcceptUnverified, leader)
}

func TestPowerLossAfterRemovalOfFifthVoterNeedsNoOperator(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	dead := c.getOtherNodes(leader)[0]
	c.crash(dead)
	c.expectChange(ChangeRemove, Member{ID: dead.id}, nil)
	c.runFor(50 * time.Millisecond)
	c.cutPower(c.nodes...)
	c.start(c.getOtherNodes(dead)...)
	c.waitUntilPromoted(c.getOtherNodes(dead)...)
}

// A later leader overwrites the lower limit, so the operator sees "any" and may restore that disk.
func TestUncommittedLowerCopyLimitHasNoEffect(t *testing.T) {
	c, copied := newRunningCluster(t, 3, 1, Config{})
	others := c.getOtherNodes(copied)
	c.isolate(copied)
	if err := copied.core.ProposeChange(Change{Type: ChangeCopyLimit, CopyLimit: NewCopyLimit(0)}); err != nil {
		t.Fatal(err)
	}
	c.runFor(20 * time.Millisecond)
	c.cutPower(copied, others[0])
	c.crash(others[1])
	c.heal()
	c.start(copied, others[0])
	c.expectNoLeader()
}

func TestHigherCopyLimitHoldsBesideVoterThatMissedIt(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	c.setCopyLimit(NewCopyLimit(0))
	lagging := c.getOtherNodes(leader)[0]
	c.crash(lagging)
	c.setCopyLimit(AnyCopies)
	restore := c.copyDisks()
	c.commitCommand()
	c.cutPower(c.nodes...)
	restore(leader)
	c.start(leader, lagging)
	c.expectNoLeader()
}

func TestCopyLimitSurvivesImport(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 2000})
	c.setCopyLimit(NewCopyLimit(0))
	c.runWithLoad(100*time.Millisecond, 100)
	erased := c.getOtherNodes(leader)[0]
	c.erase(erased)
	c.start(erased)
	c.waitUntilPromoted(erased)
	if limit := erased.core.members.getCommitted().GetCopyLimit(); c.importCount == 0 || limit != NewCopyLimit(0) {
		c.failf("the copy limit is %v after %d imports, expected 0 after at least one", limit, c.importCount)
	}
}

func TestClusterVersion3KeepsLimitOfOneCopy(t *testing.T) {
	c, _ := newRunningCluster(t, 5, 1, Config{MaxVersion: version.Cluster3})
	if err := c.requestChange(Change{Type: ChangeCopyLimit, CopyLimit: AnyCopies}); !errors.Is(err, ErrInvalidChange) {
		c.failf("the change returned %v, expected %v", err, ErrInvalidChange)
	}
	c.cutPower(c.nodes...)
	c.start(c.nodes[:3]...)
	c.expectNoLeader()
	c.start(c.nodes[3])
	c.waitUntilPromoted(c.nodes[:4]...)
}

func FuzzParseCopyLimit(f *testing.F) {
	f.Add(anyCopiesText)
	f.Add("2")
	f.Fuzz(func(t *testing.T, text string) {
		limit, err := ParseCopyLimit(text)
		if err != nil {
			return
		}
		again, err := ParseCopyLimit(limit.String())
		if err != nil || again != limit || limit.GetCount() < 0 || limit.GetCount() > maxMembers {
			t.Errorf("text=%q: limit=%v is parsed again as %v with error %v", text, limit, again, err)
		}
	})
}
