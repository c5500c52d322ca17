package raft

import (
	"errors"
	"testing"
	"time"
)

// requestChange repeats change like a requester until it is committed or rejected.
func (c *testCluster) requestChange(change Change) (err error) {
	c.t.Helper()
	c.runUntil("the change is committed or refused", 5*time.Second, func() bool {
		leader := c.getLeader()
		if leader == nil {
			return false
		}
		if err = leader.core.ProposeChange(change); err != nil {
			return !errors.Is(err, ErrBusy)
		}
		return change.IsReflectedIn(leader.core.members.getCommitted())
	})
	return err
}

func (c *testCluster) expectChange(changeType ChangeType, member Member, expected error) {
	c.t.Helper()
	if err := c.requestChange(Change{Type: changeType, Member: member}); !errors.Is(err, expected) {
		c.failf("change %d of member %d returned %v, expected %v", changeType, member.ID, err, expected)
	}
}

// addMember adds a member without starting it.
func (c *testCluster) addMember(isLearner bool) *testNode {
	c.t.Helper()
	member := newTestMember(uint64(len(c.nodes) + 1))
	member.IsLearner = isLearner
	node := c.addNode(Change{Type: ChangeAdd, Member: member}.applyTo(c.getLeader().core.members.getLatest()))
	if err := c.getLeader().core.ProposeChange(Change{Type: ChangeAdd, Member: member}); err != nil {
		c.expectChange(ChangeAdd, member, nil)
	}
	return node
}

func TestClusterGrowsToFiveAndShrinksByRemovingLeaders(t *testing.T) {
	c, _ := newRunningCluster(t, 1, 1, Config{})
	for range 4 {
		node := c.addMember(false)
		c.runFor(time.Second)
		c.start(node)
		c.waitUntilPromoted(node)
	}
	for range 4 {
		leader := c.getLeader()
		c.expectChange(ChangeRemove, Member{ID: leader.id}, nil)
		c.runUntil("the leader knows that it is removed", 50*time.Millisecond, func() bool { return leader.core.Status().IsRemoved })
		c.crash(leader)
		if gap := c.commitCommand(); gap > 20*time.Millisecond {
			c.failf("gap=%v after the leader's removal, expected a handoff", gap)
		}
	}
	c.expectChange(ChangeRemove, Member{ID: c.getLeader().id}, ErrQuorumLoss)
}

func TestAddedVoterCountsOnlyOnceItHasData(t *testing.T) {
	for _, voterCount := range []int{1, 2, 3, 4} {
		c, leader := newRunningCluster(t, voterCount, 1, Config{})
		added := c.addMember(false)
		c.commitCommand()
		if voterCount > 1 {
			c.erase(leader)
			c.start(leader)
			c.acceptStaleSecondVoter(c.getOtherNodes(leader)[0])
			c.waitUntilPromoted(leader)
		}
		c.expectChange(ChangePromote, Member{ID: added.id}, ErrMemberNotLearner)
		c.start(added)
		c.runUntil("the member is a voter", time.Second, func() bool { return c.getPosition(uint64(len(c.committed))).Configuration.IsVoter(added.id) })
		previous := c.getPosition(uint64(len(c.committed)))
		for previous.Configuration.IsVoter(added.id) {
			previous = c.getPosition(previous.Index - 1)
		}
		if previous.Configuration.getGeneration(added.id) == 0 || previous.Configuration.IsResizing != (voterCount%2 == 0) {
			c.failf("the voter change follows %+v, expected a promotion, and an announcement only by an even number of voters", previous.Configuration)
		}
	}
}

func TestLearnersReplicateButCountInNoQuorum(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	voters := c.getOtherNodes(leader)
	first, second := c.addMember(true), c.addMember(true)
	c.expectChange(ChangePromote, Member{ID: first.id}, ErrLearnerNotReady)
	c.start(first, second)
	c.waitUntilPromoted(first, second)

	c.expectChange(ChangeUpdate, Member{ID: first.id, PeerURLs: []string{"http://moved"}}, nil)
	c.expectChange(ChangePublish, Member{ID: first.id, Name: "first", ClientURLs: []string{"http://client"}}, nil)
	if member := leader.core.Status().Configuration.FindMember(first.id); !member.IsLearner || member.Name != "first" || member.PeerURLs[0] != "http://moved" {
		t.Errorf("member=%+v, expected an updated learner", member)
	}

	c.crash(voters...)
	c.expectNoLeader()
	c.start(voters...)
	c.waitUntilPromoted(voters...)
	c.expectChange(ChangePromote, Member{ID: first.id}, nil)
	if count := c.getLeader().core.Status().Configuration.CountVoters(); count != 4 {
		t.Errorf("voters=%d, expected 4", count)
	}
}

func TestChangeThatLosesActiveQuorumIsRejected(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	dead, alive := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
	c.crash(dead)
	c.runFor(time.Second)
	c.expectChange(ChangeAdd, newTestMember(4), ErrQuorumLoss)
	c.expectChange(ChangeRemove, Member{ID: alive.id}, ErrQuorumLoss)
	c.expectChange(ChangeRemove, Member{ID: dead.id}, nil)

	lastIndex := leader.core.Status().LastIndex
	c.expectChange(ChangeRemove, Member{ID: dead.id}, nil)
	if leader.core.Status().LastIndex != lastIndex {
		t.Error("a repeated change appended an entry")
	}
	c.start(dead)
	c.runUntil("the absent member learns of its removal", time.Second, func() bool { return dead.core.Status().IsRemoved })
}

func TestVotersChangeOneAtATime(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	others := c.getOtherNodes(leader)
	first := leader.core.ProposeChange(Change{Type: ChangeRemove, Member: Member{ID: others[0].id}})
	second := leader.core.ProposeChange(Change{Type: ChangeRemove, Member: Member{ID: others[1].id}})
	if first != nil || !errors.Is(second, ErrBusy) {
		t.Errorf("errors=%v and %v, expected nil and ErrBusy", first, second)
	}
	if err := others[0].core.ProposeChange(Change{Type: ChangeAdd, Member: newTestMember(6)}); !errors.Is(err, ErrNotLeader) {
		t.Errorf("error on a follower=%v, expected ErrNotLeader", err)
	}
}

// A voter that missed the change from two to three voters must not trust an erased partner's vote.
func TestTwoVoterExceptionEndsBeforeThirdVoterCounts(t *testing.T) {
	c, leader := newRunningCluster(t, 2, 1, Config{})
	partner, third := c.nodes[2-leader.id], c.addMember(true)
	c.start(third)
	c.waitUntilPromoted(third)
	c.block(func(m *Message) bool { return m.To == partner.id && leader.core.members.voterCount == 3 })
	c.expectChange(ChangePromote, Member{ID: third.id}, nil)
	c.commitCommand()
	c.crash(third)
	c.erase(leader)
	c.heal()
	c.start(leader)
	c.expectNoLeader()
}

func TestTwoVoterExceptionWaitsForCommitOfThirdVotersRemoval(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	partner, third := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
	c.isolate(leader)
	if err := leader.core.ProposeChange(Change{Type: ChangeRemove, Member: Member{ID: third.id}}); err != nil {
		t.Fatal(err)
	}
	c.commitCommand()
	c.crash(third)
	c.erase(partner)
	c.heal()
	c.start(partner)
	c.expectNoLeader()
}

func TestAbandonedResizeIsWithdrawn(t *testing.T) {
	c, leader := newRunningCluster(t, 2, 1, Config{})
	if err := leader.core.ProposeChange(Change{Type: ChangeRemove, Member: Member{ID: leader.id}}); !errors.Is(err, ErrBusy) || !leader.core.members.getLatest().IsResizing {
		t.Fatalf("error=%v, expected ErrBusy and an announced resize", err)
	}
	c.runFor(3 * time.Second)
	c.cutPower(c.nodes...)
	c.start(c.nodes...)
	c.waitUntilPromoted(c.nodes...)
}

func TestValidateChange(t *testing.T) {
	configuration := NewConfiguration([]Member{newTestMember(2), newTestMember(1)})
	configuration.RemovedIDs = []uint64{7}
	for _, test := range []struct {
		change   Change
		expected error
	}{
		{Change{Type: ChangeAdd, Member: newTestMember(3)}, nil},
		{Change{Type: ChangeAdd, Member: newTestMember(1)}, ErrMemberExists},
		{Change{Type: ChangeAdd, Member: newTestMember(7)}, ErrMemberExists},
		{Change{Type: ChangeAdd, Member: newTestMember(0)}, ErrInvalidChange},
		{Change{Type: ChangeAdd, Member: Member{ID: 3}}, ErrInvalidChange},
		{Change{Type: ChangeAdd, Member: Member{ID: 3, PeerURLs: newTestMember(1).PeerURLs}}, ErrPeerURLExists},
		{Change{Type: ChangeUpdate, Member: Member{ID: 2, PeerURLs: newTestMember(1).PeerURLs}}, ErrPeerURLExists},
		{Change{Type: ChangeUpdate, Member: newTestMember(1)}, nil},
		{Change{Type: ChangePromote, Member: Member{ID: 1}}, ErrMemberNotLearner},
		{Change{Type: ChangeRemove, Member: Member{ID: 7}}, ErrMemberNotFound},
		{Change{Type: ChangeRemove + 1, Member: Member{ID: 1}}, ErrInvalidChange},
	} {
		if err := test.change.Validate(configuration); !errors.Is(err, test.expected) {
			t.Errorf("change=%+v: error=%v, expected %v", test.change, err, test.expected)
		}
	}
}

// An empty member starts from a peer's latest configuration, which may never commit.
func TestEmptyMemberReportsNoRemovalFromItsInitialConfiguration(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	config := leader.core.config
	others := c.getOtherNodes(leader)
	config.ID, config.IsInitialMember = others[0].id, false
	config.InitialConfiguration = Change{Type: ChangeRemove, Member: Member{ID: others[1].id}}.applyTo(leader.core.members.getLatest())
	empty := New(config, Restored{DiskStatus: DiskStale}, 0)
	for _, messageType := range []MessageType{MessagePreVoteRequest, MessageVoteRequest, MessageMembershipQuery} {
		empty.Step(0, Message{Type: messageType, From: others[1].id, To: config.ID, Incarnation: 1, Term: 1, Extension: supportedExtension})
		for _, message := range empty.TakeOutput().Messages {
			if message.Type == MessageRemoved {
				t.Errorf("message type %d was answered with MessageRemoved", messageType)
			}
		}
	}
}
