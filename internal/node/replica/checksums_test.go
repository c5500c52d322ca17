package replica

import (
	"encoding/binary"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

type sendCounter struct {
	discardNetwork
	partCount int
}

func (n *sendCounter) Send(_ uint64, parts ...[]byte) bool {
	n.partCount += len(parts)
	return true
}

// encodeBatchFrames returns a proposal and an append from member 2 with one batch.
func encodeBatchFrames(isCorrupted bool) (proposalFrame, appendFrame []byte) {
	data := state.AppendBatch(nil, state.BatchHeader{Member: 2, Incarnation: 2, Sequence: 1, HasChecksum: true}, []state.Command{state.NewCompactCommand(1)})
	if isCorrupted {
		data[len(data)-1] ^= 4
	}
	message := &raft.Message{
		Type: raft.MessageAppend, From: 2, To: 1, Term: 5, Flags: raft.FlagHasExtension, Extension: raft.Extension{MaxVersion: version.MaxCluster},
		Entries: []*raft.Entry{{Index: 1, Term: 5, Type: raft.EntryCommand, Data: data}},
	}
	return sealFrame(append(newFrame(frameProposal, 0), data...)), sealFrame(raft.AppendMessage(newFrame(frameRaft, 0), message))
}

func TestCorruptedBatchIsNotAppendedStoredOrRelayed(t *testing.T) {
	for isCorrupted, expected := range map[bool]int{false: 1, true: 0} {
		proposalFrame, appendFrame := encodeBatchFrames(isCorrupted)
		receive := func(r *Replica, frame []byte) {
			t.Helper()
			if err := r.dispatcher.receive(2, frame, frameRelayed); err != nil {
				t.Fatal(err)
			}
		}
		leader, follower := newFollower(t, discardNetwork{}), newFollower(t, discardNetwork{})
		leader.status.Role = raft.RoleLeader
		receive(leader, proposalFrame)
		receive(follower, appendFrame)
		counts := []int{len(leader.leader.backlog), int(follower.status.LastIndex)}
		for _, frame := range [][]byte{proposalFrame, appendFrame} {
			network := new(sendCounter)
			relay := newFollower(t, network)
			receive(relay, sealFrame(slices.Concat(binary.LittleEndian.AppendUint64(newFrame(frameRelayRequest, 0), 3), []byte{0}, frame)))
			relay.outbox.flush()
			counts = append(counts, network.partCount)
		}
		if slices.Min(counts) != expected || slices.Max(counts) != expected {
			t.Errorf("isDamaged=%t: the leader, the follower and the two relays took %v batches, expected %d each", isCorrupted, counts, expected)
		}
	}
}

func TestBatchHasAChecksum(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	header, err := state.DecodeBatchHeader(state.AppendBatch(nil, r.proposals.newBatchHeader(), nil))
	if err != nil || !header.HasChecksum {
		t.Errorf("header=%+v err=%v, expected a checksum", header, err)
	}
}
