package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
)

func encodeDeadlineProposal(incarnation uint64, deadline time.Duration, isDamaged bool) []byte {
	proposalFrame, _ := encodeBatchFrames(isDamaged)
	frame := binary.LittleEndian.AppendUint64(newFrame(frameDeadlineProposal, 0), incarnation)
	return sealFrame(slices.Concat(binary.LittleEndian.AppendUint64(frame, uint64(deadline)), proposalFrame[frameHeaderBytes:]))
}

func newSoleLeader(t *testing.T) *Replica {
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
	r := newSoleLeader(t)
	checkAppended := func(remaining, backlogDelay time.Duration, expectedCount uint64) {
		t.Helper()
		lastIndex := r.core.Status().LastIndex
		// frameConfiguration is the limit for a relayed frame.
		if err := r.receive(2, encodeDeadlineProposal(1, r.now+remaining, false), frameConfiguration); err != nil {
			t.Fatal(err)
		}
		r.now += backlogDelay
		r.startRequests()
		if count := r.core.Status().LastIndex - lastIndex; count != expectedCount {
			t.Fatalf("remaining=%v backlogDelay=%v: %d entries were appended, expected %d", remaining, backlogDelay, count, expectedCount)
		}
	}
	checkAppended(-1, 0, 0)
	checkAppended(time.Second, time.Second+1, 0)
	checkAppended(time.Second, time.Second, 1)
}

func TestRestartedLeaderAppendsOnlyTheCopyWithItsOwnDeadline(t *testing.T) {
	r := newSoleLeader(t)
	lastIndex := r.core.Status().LastIndex
	for expectedCount, incarnation := range []uint64{r.config.Raft.Incarnation + 1, r.config.Raft.Incarnation} {
		if err := r.receive(2, encodeDeadlineProposal(incarnation, r.now+time.Second, false), frameConfiguration); err != nil {
			t.Fatal(err)
		}
		r.startRequests()
		if count := int(r.core.Status().LastIndex - lastIndex); count != expectedCount {
			t.Fatalf("incarnation=%d: %d entries were appended, expected %d", incarnation, count, expectedCount)
		}
	}
}

func TestRelayVerifiesBatchWithDeadline(t *testing.T) {
	for _, expected := range []bool{false, true} {
		if actual := newFollower(t, discardNetwork{}).hasDamagedBatch(2, encodeDeadlineProposal(1, 0, expected)); actual != expected {
			t.Errorf("hasDamagedBatch=%t, expected %t", actual, expected)
		}
	}
}

func TestProposalHasDeadlineOnlyInVersion3AfterARecentProbe(t *testing.T) {
	const leaderTime, probeTime = time.Hour, time.Second
	for _, c := range []struct {
		clusterVersion     version.Cluster
		probeAge, expected time.Duration
		acceptsDeadlines   bool
	}{
		{version.Cluster3, defaultRequestTimeout / 2, leaderTime + defaultRequestTimeout, true},
		{version.Cluster3, defaultRequestTimeout/2 + 1, noDeadline, true},
		{version.Cluster2, 0, noDeadline, true},
		{version.Cluster3, 0, noDeadline, false},
	} {
		r := newFollower(t, discardNetwork{})
		r.now, r.status.Leader, r.peers.Version = probeTime, 2, c.clusterVersion
		leader := health.New(health.Config{ID: 2, Incarnation: r.config.Raft.Incarnation}, 0)
		leader.SetMembers(0, []health.Member{{ID: 1}, {ID: 2}})
		leader.Tick(leaderTime, health.Report{AcceptsDeadlines: c.acceptsDeadlines, Clients: health.ClientReport{IsKnown: true}}, health.Slowness{}, func(_ uint64, probe []byte) {
			if err := r.receiveProbe(2, probe); err != nil {
				t.Fatal(err)
			}
		})
		r.now += c.probeAge
		frame := r.newProposalFrame(&batch{createdAt: probeTime}, 0)
		if _, deadline, err := r.decodeProposal(frameKind(frame[1]), frame[frameHeaderBytes:]); err != nil || deadline != c.expected {
			t.Errorf("clusterVersion=%d probeAge=%v: deadline=%v err=%v, expected %v", c.clusterVersion, c.probeAge, deadline, err, c.expected)
		}
	}
}
