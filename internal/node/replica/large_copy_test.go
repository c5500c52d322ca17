package replica

import (
	"crypto/rand"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// inactivityNetwork measures how many bytes its member copies between two heartbeats to member 2.
type inactivityNetwork struct {
	discardNetwork
	totalBytes, unresponsiveBytes, maxUnreportedBytes int
}

func (n *inactivityNetwork) Send(_ uint64, parts ...[]byte) bool {
	n.totalBytes, n.unresponsiveBytes = n.totalBytes+wire.CountBytes(parts), n.unresponsiveBytes+wire.CountBytes(parts)
	n.maxUnreportedBytes = max(n.maxUnreportedBytes, n.unresponsiveBytes)
	return true
}

func (n *inactivityNetwork) SendDatagram(to uint64, frame []byte) {
	if message, err := raft.DecodeMessage(frame[frameHeaderBytes:]); err == nil && to == 2 && message.Type == raft.MessageHeartbeat {
		n.unresponsiveBytes = 0
	}
}

func TestLeaderSendsHeartbeatsBetweenCopiesOfLargeEntry(t *testing.T) {
	c, network := newChangeCluster(t, 5), &inactivityNetwork{}
	leader := c.members[0]
	leader.config.Network = network
	if err := leader.core.Propose(make([]byte, largeCopyBytes)); err != nil {
		t.Fatal(err)
	}
	leader.Step(c.now)
	if network.totalBytes < 4*largeCopyBytes || network.maxUnreportedBytes >= 2*largeCopyBytes {
		t.Errorf("totalBytes=%d maxSilentBytes=%d, expected four copies with a heartbeat after each", network.totalBytes, network.maxUnreportedBytes)
	}
}

func TestExtraHeartbeatStartsNoConfirmationRound(t *testing.T) {
	core := newChangeCluster(t, 3).members[0].core
	round := core.RequestConfirmation()
	if heartbeats := core.ListExtraHeartbeats(); len(heartbeats) != 2 || heartbeats[0].Round >= round {
		t.Errorf("heartbeats=%+v, expected two without round %d", heartbeats, round)
	}
}

func TestOnlyThePauseOfLargeCopyIsReportedAsSuch(t *testing.T) {
	c := newChangeCluster(t, 3)
	leader := c.members[0]
	if err := leader.core.Propose(make([]byte, largeCopyBytes)); err != nil {
		t.Fatal(err)
	}
	leader.Step(c.now)
	for _, expected := range []bool{true, false} {
		c.now += 5 * TickInterval
		leader.Step(c.now)
		if leader.serving.signals.PauseHasLargeCopy != expected {
			t.Errorf("PauseHasLargeCopy=%t, expected %t", !expected, expected)
		}
	}
}

func TestFollowersWaitLongerForALeaderThatCopiesALargeWrite(t *testing.T) {
	for _, valueBytes := range []int{1, largeCopyBytes} {
		c, value := newChangeCluster(t, 3), make([]byte, valueBytes)
		leader, proposer, witness := c.members[0], c.members[1], c.members[2]
		term := witness.status.Term
		rand.Read(value)
		proposer.Propose(state.NewPutCommand(&pb.PutRequest{Key: []byte("key"), Value: value}), func(state.Result, error) {})
		c.runFor(largeBatchNotice)
		leader.isStopped = true
		c.runFor(450 * time.Millisecond)
		if hasKeptTerm, isLarge := witness.status.Term == term, valueBytes == largeCopyBytes; hasKeptTerm != isLarge {
			t.Errorf("valueBytes=%d: hasKeptTerm=%t, expected %t", valueBytes, hasKeptTerm, isLarge)
		}
	}
}
