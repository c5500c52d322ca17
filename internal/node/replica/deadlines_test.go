package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

func encodeDeadlineProposal(incarnation uint64, deadline time.Duration, isCorrupted bool) []byte {
	proposalFrame, _ := encodeBatchFrames(isCorrupted)
	frame := binary.LittleEndian.AppendUint64(newFrame(frameDeadlineProposal, 0), incarnation)
	return sealFrame(slices.Concat(binary.LittleEndian.AppendUint64(frame, uint64(deadline)), proposalFrame[frameHeaderBytes:]))
}

func newSingleLeader(t *testing.T) *Replica {
	config := newFollower(t, discardNetwork{}).config
	config.Raft.InitialConfiguration = raft.NewConfiguration([]raft.Member{{ID: 1}})
	r := New(config, raft.Restored{}, 0)
	for ; !r.isLeader(); r.now += TickInterval {
		if r.now > time.Minute {
			t.Fatal("the sole voter did not become leader")
		}
		r.core.Tick(r.now)
		if writeID := r.core.TakeOutput().WriteID; writeID != 0 {
			r.core.ReportSynced(writeID)
		}
		r.refreshStatus()
	}
	return r
}

func TestLeaderAppendsBatchOnlyUntilItsDeadline(t *testing.T) {
	r := newSingleLeader(t)
	checkAppended := func(remaining, backlogDelay time.Duration, expectedCount uint64) {
		t.Helper()
		lastIndex := r.core.Status().LastIndex
		// frameConfiguration is the limit for a relayed frame.
		if err := r.dispatcher.receive(2, encodeDeadlineProposal(1, r.now+remaining, false), frameConfiguration); err != nil {
			t.Fatal(err)
		}
		r.now += backlogDelay
		r.leader.startRequests()
		if count := r.core.Status().LastIndex - lastIndex; count != expectedCount {
			t.Fatalf("remaining=%v backlogDelay=%v: %d entries were appended, expected %d", remaining, backlogDelay, count, expectedCount)
		}
	}
	checkAppended(-1, 0, 0)
	checkAppended(time.Second, time.Second+1, 0)
	checkAppended(time.Second, time.Second, 1)
}

func TestRestartedLeaderAppendsOnlyTheCopyWithItsOwnDeadline(t *testing.T) {
	r := newSingleLeader(t)
	lastIndex := r.core.Status().LastIndex
	for expectedCount, incarnation := range []uint64{r.config.Raft.Incarnation + 1, r.config.Raft.Incarnation} {
		if err := r.dispatcher.receive(2, encodeDeadlineProposal(incarnation, r.now+time.Second, false), frameConfiguration); err != nil {
			t.Fatal(err)
		}
		r.leader.startRequests()
		if count := int(r.core.Status().LastIndex - lastIndex); count != expectedCount {
			t.Fatalf("incarnation=%d: %d entries were appended, expected %d", incarnation, count, expectedCount)
		}
	}
}

func TestRelayVerifiesBatchWithDeadline(t *testing.T) {
	for _, expected := range []bool{false, true} {
		if actual := newFollower(t, discardNetwork{}).hasCorruptedBatch(2, encodeDeadlineProposal(1, 0, expected)); actual != expected {
			t.Errorf("hasDamagedBatch=%t, expected %t", actual, expected)
		}
	}
}

func TestProposalOfVersion3HasADeadlineOnlyAfterARecentProbe(t *testing.T) {
	const leaderTime, probeTime = time.Hour, time.Second
	for probeAge, expected := range map[time.Duration]time.Duration{
		DefaultRequestTimeout / 2:   leaderTime + DefaultRequestTimeout - DefaultRequestTimeout/maxDriftDivisor,
		DefaultRequestTimeout/2 + 1: noDeadline,
	} {
		r := newFollower(t, discardNetwork{})
		r.now, r.status.Leader = probeTime, 2
		leader := health.New(health.Config{ID: 2, Incarnation: r.config.Raft.Incarnation}, 0)
		leader.SetMembers(0, []health.Member{{ID: 1}, {ID: 2}})
		leader.Tick(leaderTime, health.Report{}, health.Slowness{}, func(_ uint64, probe []byte) {
			if err := r.dispatcher.receiveProbe(2, probe); err != nil {
				t.Fatal(err)
			}
		})
		r.now += probeAge
		r.clocks.update()
		frame := r.proposals.encodeProposal(&batch{createdAt: probeTime})
		if _, deadlines, err := r.decodeProposal(frameKind(frame[1]), frame[frameHeaderBytes:]); err != nil || deadlines.earliest != expected {
			t.Errorf("probeAge=%v: deadline=%v err=%v, expected %v", probeAge, deadlines.earliest, err, expected)
		}
	}
}

// startGrant proposes the lease with id on member 2, and returns the variable that receives the result.
func (c *changeCluster) startGrant(id int64, caller Caller) *error {
	result := errNoResponse
	c.members[1].ProposeFor(caller, state.NewLeaseGrantCommand(id, 600), func(_ state.Result, err error) { result = err })
	return &result
}

func (c *changeCluster) requireLeases(expected ...int64) {
	c.t.Helper()
	var actual []int64
	for _, granted := range c.members[0].config.Machine.Leases().List() {
		actual = append(actual, granted.ID)
	}
	slices.Sort(actual)
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("the leases are %v, expected %v", actual, expected)
	}
}

// holdProposals makes the links hold each proposal until the result is called.
func (c *changeCluster) holdProposals() (deliver func()) {
	var held []func()
	c.interceptFrame = func(kind frameKind, deliver func()) {
		if kind.isProposal() {
			held = append(held, deliver)
		} else {
			deliver()
		}
	}
	return func() {
		c.interceptFrame = nil
		for _, deliver := range held {
			deliver()
		}
	}
}

func TestDelayedBatchLosesOnlyItsExpiredCommands(t *testing.T) {
	c := newChangeCluster(t, 3)
	deliver := c.holdProposals()
	expired := c.startGrant(1, Caller{Deadline: c.now + 100*time.Millisecond})
	live := c.startGrant(2, Caller{Deadline: c.now + 300*time.Millisecond})
	c.runFor(101 * time.Millisecond)
	deliver()
	c.requireResult(live, nil)
	c.requireResult(expired, rpctypes.ErrGRPCTimeout)
	c.requireLeases(2)
}

func TestCanceledCommandIsNotSentAgain(t *testing.T) {
	c := newChangeCluster(t, 3)
	cancellation := make(chan struct{})
	c.holdProposals()
	canceled, live := c.startGrant(1, Caller{Canceled: cancellation}), c.startGrant(2, Caller{})
	c.runFor(TickInterval)
	close(cancellation)
	c.interceptFrame = nil
	c.moveLeader(3)
	c.requireResult(live, nil)
	c.requireResult(canceled, rpctypes.ErrGRPCTimeout)
	c.requireLeases(2)
}

// The leader's process pauses after it has read the time for a Step, and the batch arrives meanwhile.
func TestPauseWithinAStepDoesNotExtendADeadline(t *testing.T) {
	c := newChangeCluster(t, 3)
	deliver := c.holdProposals()
	result := c.startGrant(1, Caller{Deadline: c.now + 100*time.Millisecond})
	c.runFor(TickInterval)
	c.members[0].config.GetTime = func() time.Duration { return c.now + 100*time.Millisecond }
	deliver()
	c.requireResult(result, rpctypes.ErrGRPCTimeout)
	c.requireLeases()
}

func TestFollowerWithoutAUsableClockSampleWritesPromptly(t *testing.T) {
	for name, sample := range map[string]clockSample{"none": {}, "earlier incarnation": {incarnation: 99, receivedAt: time.Hour}} {
		c := newChangeCluster(t, 3)
		c.interceptFrame = func(kind frameKind, deliver func()) {
			if kind != frameProbe {
				deliver()
			}
		}
		c.runFor(TickInterval)
		c.members[1].clocks.samples[1] = sample
		result := c.startGrant(1, Caller{Deadline: c.now + time.Second})
		c.runFor(5 * TickInterval)
		if *result != nil {
			t.Fatalf("sample=%s: the grant has the result %v after %v", name, *result, 5*TickInterval)
		}
		c.requireLeases(1)
	}
}

// This is a test of bug 1280.
func TestWriteOfAFollowerThatGetsNoClockSampleAppendsNothing(t *testing.T) {
	c := newChangeCluster(t, 3)
	c.interceptFrame = func(kind frameKind, deliver func()) {
		if kind != frameProbe && kind != frameResponse {
			deliver()
		}
	}
	c.runFor(TickInterval)
	clear(c.members[1].clocks.samples)
	lastIndex := c.members[0].status.LastIndex
	c.startGrant(1, Caller{Deadline: c.now + time.Second})
	c.runFor(10 * TickInterval)
	if count := c.members[0].status.LastIndex - lastIndex; count != 0 {
		t.Errorf("the leader appended %d entries, expected 0", count)
	}
}

func TestDelayedChangeIsNotAppliedAfterTheDeadlineOfItsCaller(t *testing.T) {
	c := newChangeCluster(t, 3)
	c.requests, c.delaysRequests = nil, true
	c.members[1].ChangeMembershipFor(Caller{Deadline: c.now + 100*time.Millisecond}, lateRemoval, func(Response, error) {})
	c.runFor(101 * time.Millisecond)
	c.delaysRequests = false
	for _, deliver := range c.requests {
		deliver()
	}
	c.requireNoLateRemoval()
}
