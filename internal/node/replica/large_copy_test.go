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

// silenceNetwork measures how many bytes its member copies between two heartbeats to member 2.
type silenceNetwork struct {
	discardNetwork
	totalBytes, silentBytes, maxSilentBytes int
}

func (n *silenceNetwork) Send(_ uint64, parts ...[]byte) bool {
	n.totalBytes, n.silentBytes = n.totalBytes+wire.CountBytes(parts), n.silentBytes+wire.CountBytes(parts)
	n.maxSilentBytes = max(n.maxSilentBytes, n.silentBytes)
	return true
}

func (n *silenceNetwork) SendDatagram(to uint64, frame []byte) {
	if message, err := raft.DecodeMessage(frame[frameHeaderBytes:]); err == nil && to == 2 && message.Type == raft.MessageHeartbeat {
		n.silentBytes = 0
	}
}

func TestLeaderSendsHeartbeatsBetweenCopiesOfLargeEntry(t *testing.T) {
	c, network := newChangeCluster(t, 5), &silenceNetwork{}
	leader := c.members[0]
	leader.config.Network = network
	if err := leader.core.Propose(make([]byte, largeCopyBytes)); err != nil {
		t.Fatal(err)
	}
	leader.Step(c.now)
	if network.totalBytes < 4*largeCopyBytes || network.maxSilentBytes >= 2*largeCopyBytes {
		t.Errorf("totalBytes=%d maxSilentBytes=%d, expected four copies with a heartbeat after each", network.totalBytes, network.maxSilentBytes)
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
