package replica

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

type discardLog struct{}

func (discardLog) GetAppendBudget() int64 { return 1 << 40 }

func (discardLog) Append(*raft.HardState, []*raft.Entry, uint64) {}

func (discardLog) LogApplied() {}

type discardNetwork struct{}

func (discardNetwork) Send(uint64, ...[]byte) bool               { return true }
func (discardNetwork) SendDatagram(uint64, []byte)               {}
func (discardNetwork) GetUnacknowledgedAge(uint64) time.Duration { return 0 }
func (discardNetwork) SetTopology(_, _ []uint64)                 {}
func (discardNetwork) DiscardUnsent(uint64)                      {}
func (discardNetwork) SetConfiguration(*raft.Configuration)      {}

func newFrame(kind frameKind, payloadBytes int) []byte {
	return new(outbox).newFrame(kind, payloadBytes)
}

// newFollower returns member 1 of a new cluster of three.
func newFollower(t *testing.T, network Network) *Replica {
	machine := state.NewMachine(state.Config{})
	t.Cleanup(machine.Close)
	return New(Config{
		Raft: raft.Config{
			ID: 1, Incarnation: 1, IsInitialMember: true, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
			InitialConfiguration: raft.NewConfiguration([]raft.Member{{ID: 1}, {ID: 2}, {ID: 3}}),
		},
		Log: discardLog{}, Machine: machine, Network: network,
	}, raft.Restored{}, 0)
}

// Arbitrary bytes from a peer never crash a follower or reach its state machine without a commit.
func FuzzHandleMessage(f *testing.F) {
	f.Add(sealFrame(raft.AppendMessage(newFrame(frameRaft, 0), &raft.Message{
		Type: raft.MessageHeartbeat, From: 2, To: 1, Term: 1, Flags: raft.FlagHasExtension, Extension: raft.Extension{MaxVersion: version.MaxCluster},
	})))
	f.Add(sealFrame(appendQueryRequest(newFrame(frameQuery, 0), queryRequest{kind: queryRenewLease, leaseIDs: []int64{1}})))
	f.Add(sealFrame(appendQueryRequest(newFrame(frameQuery, 0), queryRequest{kind: queryRenewLease, leaseIDs: []int64{1}, authStamp: 3})))
	f.Add(sealFrame(appendQueryResponse(newFrame(frameResponse, 0), queryResponse{responses: []Response{{TTL: 1}}})))
	f.Add(sealFrame(state.AppendBatch(newFrame(frameProposal, 0), state.BatchHeader{Member: 2, Incarnation: 1, Sequence: 1}, nil)))
	f.Add(sealFrame(state.AppendBatch(append(newFrame(frameDeadlineProposal, 0), make([]byte, deadlineBytes)...), state.BatchHeader{Member: 2, Incarnation: 1, Sequence: 1}, nil)))
	f.Add(sealFrame(state.AppendBatch(append(newFrame(frameCommandDeadlines, 0), 1, 0, 0, 0, 0, 0, 0, 0, 1, 9, 0, 0, 0, 0, 0, 0, 0), state.BatchHeader{Member: 2, Incarnation: 1, Sequence: 1}, []state.Command{state.SkippedCommand})))
	f.Add(sealFrame(raft.AppendConfiguration(newFrame(frameConfiguration, 0), raft.NewConfiguration([]raft.Member{{ID: 2}}))))
	f.Add(sealFrame(append(newFrame(frameRelayRequest, 0), 3, 0, 0, 0, 0, 0, 0, 0, 1, frameVersion, byte(frameResponse), 0, 0, 0, 0)))
	f.Add(sealFrame(appendQueryResponse(append(newFrame(frameRelayedResponse, 0), 1), queryResponse{id: 1, index: 2})))
	f.Add(sealFrame(append(newFrame(frameRenewals, 0), make([]byte, renewalNoticeBytes)...)))
	f.Add(sealFrame(append(newFrame(frameRelayed, 0), 3, 0, 0, 0, 0, 0, 0, 0, frameVersion, byte(frameRelayed), 0, 0, 0, 0)))
	f.Add(slices.Concat(newAppendFrame(testTerm, 1, newReferenceTo(newTestBatch(1))), newCopyFrame(newTestKey(1), newTestBatch(1))))
	f.Add(newOrderFrame(forwardOrder{key: newTestKey(1), targets: []uint64{3}, data: newTestBatch(1)}))
	f.Add(new(outbox).newCopyRequestFrame(copyRequest{key: newTestKey(1), receiver: 2, cause: copyLost}))
	f.Fuzz(func(t *testing.T, message []byte) {
		r := newFollower(t, discardNetwork{})
		r.HandleMessage(2, pool.Clone(message))
		r.Step(TickInterval)
		if status := r.GetRaftStatus(); status.Role == raft.RoleLeader || status.CommitIndex > status.LastIndex {
			t.Fatalf("status after one message: %+v", status)
		}
	})
}

func FuzzQueryEncodings(f *testing.F) {
	f.Add(appendQueryRequest(nil, queryRequest{kind: queryRenewLease, leaseIDs: []int64{1, 2}, carriers: []leaseCarrier{{3, 1}, {4, 1}}}))
	f.Add(appendQueryRequest(nil, queryRequest{id: 1, kind: queryChange, change: &raft.Change{Type: raft.ChangeRemove}}))
	f.Add(appendQueryRequest(nil, queryRequest{kind: queryChange, change: &raft.Change{Type: raft.ChangeRemove}, scope: changeScope{1, 2}, deadline: PeerDeadline{3, 4}}))
	f.Add(appendQueryResponse(nil, queryResponse{id: 1, index: 2, responses: []Response{{3, 4}}, rejection: raft.ErrQuorumLoss}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := decodeQueryRequest(data); err == nil {
			encoded := appendQueryRequest(nil, request)
			if again, err := decodeQueryRequest(encoded); err != nil || !bytes.Equal(appendQueryRequest(nil, again), encoded) {
				t.Fatalf("round trip of %+v: %+v, %v", request, again, err)
			}
		}
		if response, err := decodeQueryResponse(data); err == nil {
			encoded := appendQueryResponse(nil, response)
			if again, err := decodeQueryResponse(encoded); err != nil || !bytes.Equal(appendQueryResponse(nil, again), encoded) {
				t.Fatalf("round trip of %+v: %+v, %v", response, again, err)
			}
		}
	})
}

func TestRejectionKeepsCauseAndText(t *testing.T) {
	for _, cause := range rejectionCauses {
		rejection := fmt.Errorf("%w: 2 of 5 voters", cause)
		response, err := decodeQueryResponse(appendQueryResponse(nil, queryResponse{rejection: rejection}))
		if err != nil || !errors.Is(response.rejection, cause) || response.rejection.Error() != rejection.Error() {
			t.Errorf("refusal=%v err=%v, expected %v", response.rejection, err, rejection)
		}
	}
}
