package replica

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// The cluster of a feedFixture has the voters 1 to 3, and the learners 4 and 5.
const feedLeaderID = 2

// feedFixture is one member of that cluster, and records the payloads of its sequenced frames.
type feedFixture struct {
	discardNetwork
	t                 *testing.T
	replica           *Replica
	payloads          map[frameKind]map[uint64][][]byte
	unacknowledgedAge time.Duration
	hasPartialReceipt bool
}

func newFeedFixture(t *testing.T, id uint64) *feedFixture {
	machine := state.NewMachine(state.Config{})
	t.Cleanup(machine.Close)
	configuration := raft.NewConfiguration([]raft.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, IsLearner: true}, {ID: 5, IsLearner: true}})
	configuration.Version = version.Cluster4
	f := &feedFixture{t: t}
	f.replica = New(Config{
		Raft: raft.Config{
			ID: id, Incarnation: 1, IsInitialMember: true, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler), InitialConfiguration: configuration,
		},
		Log: discardLog{}, Machine: machine, Network: f,
	}, raft.Restored{}, 0)
	f.deliver(feedLeaderID, sealFrame(raft.AppendMessage(newFrame(frameRaft, 0), &raft.Message{
		Type: raft.MessageHeartbeat, From: feedLeaderID, To: id, Incarnation: 1, Term: 1, Flags: raft.FlagHasExtension, Extension: raft.Extension{MaxVersion: version.MaxCluster},
	})))
	f.step()
	return f
}

func (f *feedFixture) Send(to uint64, parts ...[]byte) bool {
	for reader := wire.NewReader(bytes.Join(parts, nil)); reader.Remaining() > 0; {
		_, kind := reader.Byte(), frameKind(reader.Byte())
		if f.payloads[kind] == nil {
			f.payloads[kind] = map[uint64][][]byte{}
		}
		f.payloads[kind][to] = append(f.payloads[kind][to], reader.Raw(int(reader.Uint32())))
	}
	return true
}

func (f *feedFixture) GetUnacknowledgedAge(uint64) time.Duration { return f.unacknowledgedAge }

func (f *feedFixture) HasPartialReceipt(uint64) bool { return f.hasPartialReceipt }

func (f *feedFixture) deliver(from uint64, frame []byte) {
	f.replica.HandleMessage(from, pool.Clone(frame))
}

func (f *feedFixture) deliverQuery(from uint64, request queryRequest) {
	f.deliver(from, sealFrame(appendQueryRequest(newFrame(frameQuery, 0), request)))
}

// step forgets the frames of earlier steps.
func (f *feedFixture) step() {
	f.payloads = map[frameKind]map[uint64][][]byte{}
	f.replica.Step(f.replica.now + TickInterval)
}

func (f *feedFixture) requireOneQuery(to uint64) queryRequest {
	f.t.Helper()
	if count := len(f.payloads[frameQuery][to]); count != 1 {
		f.t.Fatalf("member %d got %d queries, expected 1", to, count)
	}
	request, err := decodeQueryRequest(f.payloads[frameQuery][to][0])
	if err != nil {
		f.t.Fatal(err)
	}
	return request
}

func (f *feedFixture) listRelayedResponses(to uint64) (responses []queryResponse) {
	for _, payload := range f.payloads[frameRelayedResponse][to] {
		response, _ := decodeQueryResponse(payload[1:]) // Term 1 takes one byte.
		responses = append(responses, response)
	}
	return responses
}

func (f *feedFixture) deliverLeaderResponse(response queryResponse) {
	f.deliver(feedLeaderID, sealFrame(appendQueryResponse(newFrame(frameResponse, 0), response)))
	f.step()
}

// This is a test of bug 1279.
func TestLearnerKeepsASourceWhoseMessageIsStillArriving(t *testing.T) {
	for _, isArriving := range []bool{false, true} {
		f := newFeedFixture(t, 4)
		f.hasPartialReceipt = isArriving
		f.step()
		sourceID, hasLeft := f.replica.status.FeedSource, false
		for range 10 * time.Second / TickInterval {
			f.step()
			hasLeft = hasLeft || f.replica.status.FeedSource != sourceID
		}
		if sourceID == 0 || hasLeft == isArriving {
			t.Errorf("isArriving=%t: hasLeft=%t for source %d", isArriving, hasLeft, sourceID)
		}
	}
}

func TestSourceMergesOnlyReadsThatPrecedeItsQuery(t *testing.T) {
	f := newFeedFixture(t, 1)
	f.deliverQuery(4, queryRequest{id: 41})
	f.deliverQuery(5, queryRequest{id: 51})
	f.step()
	first := f.requireOneQuery(feedLeaderID)
	f.deliverQuery(4, queryRequest{id: 42})
	f.step()
	f.requireOneQuery(feedLeaderID)
	f.deliverLeaderResponse(queryResponse{id: first.id, index: 7})
	for learnerID, queryID := range map[uint64]uint64{4: 41, 5: 51} {
		if responses := f.listRelayedResponses(learnerID); len(responses) != 1 || responses[0].id != queryID || responses[0].index != 7 {
			t.Errorf("learner %d got %+v, expected index 7 for query %d alone", learnerID, responses, queryID)
		}
	}
}

func TestSourceMergesRenewalsAndKeepsTheirCarriers(t *testing.T) {
	f := newFeedFixture(t, 1)
	f.deliverQuery(4, queryRequest{id: 41, kind: queryRenewLease, leaseIDs: []int64{10, 11}, carriers: []leaseCarrier{{4, 1}, {9, 1}}})
	f.deliverQuery(5, queryRequest{id: 51, kind: queryRenewLease, leaseIDs: []int64{12}})
	f.step()
	merged := f.requireOneQuery(feedLeaderID)
	for index, expected := range []uint64{4, 9, 5} {
		if carrier := takeCarrier(&merged.carriers); merged.leaseIDs[index] != int64(10+index) || carrier != expected {
			t.Errorf("renewal %d has lease %d and carrier %d, expected carrier %d", index, merged.leaseIDs[index], carrier, expected)
		}
	}
	responses := []Response{{TTL: 1}, {TTL: 2}, {TTL: 3}}
	f.deliverLeaderResponse(queryResponse{id: merged.id, responses: responses})
	for learnerID, expected := range map[uint64][]Response{4: responses[:2], 5: responses[2:]} {
		if actual := f.listRelayedResponses(learnerID); len(actual) != 1 || !reflect.DeepEqual(actual[0].responses, expected) {
			t.Errorf("learner %d got %+v, expected %+v", learnerID, actual, expected)
		}
	}
}

func TestSourceRelaysProposalWithItsDeadlines(t *testing.T) {
	f := newFeedFixture(t, 1)
	header := append(newFrame(frameCommandDeadlines, 0), 7, 0, 0, 0, 0, 0, 0, 0, 1, 9, 0, 0, 0, 0, 0, 0, 0)
	frame := sealFrame(state.AppendBatch(header, state.BatchHeader{Member: 4, Incarnation: 1, Sequence: 1}, []state.Command{state.SkippedCommand}))
	f.deliver(4, frame)
	f.deliver(3, frame) // A voter's proposal could circulate between members that disagree about the leader.
	f.step()
	if actual := f.payloads[frameCommandDeadlines][feedLeaderID]; len(actual) != 1 || !bytes.Equal(actual[0], frame[frameHeaderBytes:]) {
		t.Errorf("the leader got %x, expected the learner's payload once", actual)
	}
	f.unacknowledgedAge = resendInterval
	f.deliver(4, frame)
	f.step()
	if len(f.payloads[frameCommandDeadlines]) > 0 {
		t.Error("the source added a proposal to a link with a backlog")
	}
}

func TestLearnerRejectsReadIndexFromBeyondARecovery(t *testing.T) {
	f, hasResponse := newFeedFixture(t, 4), false
	f.replica.Read(func(Response, error) { hasResponse = true })
	f.step()
	sourceID := f.replica.status.FeedSource
	request := f.requireOneQuery(sourceID)
	for _, sourceTerm := range []uint64{1 << 50, 2} {
		f.deliver(sourceID, sealFrame(appendQueryResponse(binary.AppendUvarint(newFrame(frameRelayedResponse, 0), sourceTerm), queryResponse{id: request.id})))
		f.step()
		if hasResponse == raft.MaySpanRecovery(1, sourceTerm) {
			t.Fatalf("isAnswered=%t after an answer from term %d", hasResponse, sourceTerm)
		}
	}
}

func TestLearnerBatchesOnlyWritesThatOverlap(t *testing.T) {
	f := newFeedFixture(t, 4)
	r := f.replica
	r.config.MaxBatchDelay, r.inbox.timer.schedule = time.Millisecond, func(time.Duration) {}
	for index, expected := range []int{1, 2, 2, 2} {
		r.Propose(state.NewCompactCommand(1), func(state.Result, error) {})
		r.Step(r.now)
		if r.proposals.countSent() != expected {
			t.Fatalf("%d batches are sent after %d writes, expected %d", r.proposals.countSent(), index+1, expected)
		}
	}
	r.Step(r.now + time.Millisecond)
	if r.proposals.countSent() != 3 || len(f.payloads[frameCommandDeadlines][r.status.FeedSource]) != 3 {
		t.Errorf("%d batches are sent after the delay, expected 3", r.proposals.countSent())
	}
}
