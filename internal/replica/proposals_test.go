package replica

import (
	"slices"
	"testing"

	"steadykv/internal/raft"
	"steadykv/internal/state"
)

// proposalRecorder keeps the sequence numbers of the batches that are sent.
type proposalRecorder struct {
	discardNetwork
	sequences []uint64
}

func (n *proposalRecorder) Send(_ uint64, frames ...[]byte) bool {
	for _, frame := range frames {
		header, _ := state.DecodeBatchHeader(frame[frameHeaderBytes:])
		n.sequences = append(n.sequences, header.Sequence)
	}
	return true
}

func TestBatchInTheLogIsSentAgainOnlyInANewTerm(t *testing.T) {
	network := new(proposalRecorder)
	r := newFollower(t, network)
	r.serving.mode, r.status.Leader, r.status.Term, r.resendsAll = ModeServe, 2, 1, false
	checkSent := func(expected ...uint64) {
		t.Helper()
		network.sequences = nil
		r.sendProposals()
		if r.outbox.flush(r); !slices.Equal(network.sequences, expected) {
			t.Fatalf("sent the batches %v, expected %v", network.sequences, expected)
		}
	}
	for range 2 {
		r.acceptProposals([]proposal{{command: state.NewCompactCommand(1)}})
	}
	checkSent(1, 2)

	first := &raft.Entry{Term: 1, Type: raft.EntryCommand, Data: r.proposals.sent[0].frame[frameHeaderBytes:]}
	foreign := &raft.Entry{Term: 1, Type: raft.EntryCommand, Data: state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 3, Sequence: 2}, nil)}
	r.proposals.markAppended([]*raft.Entry{first, foreign}, r.config.Raft.Incarnation)
	r.now += resendInterval
	checkSent(2)
	checkSent()

	r.status.Term, r.resendsAll = 2, true
	checkSent(1, 2)
}
