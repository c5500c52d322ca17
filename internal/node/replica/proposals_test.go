package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/state"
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
	r.serving.mode, r.status.Leader, r.status.Term, r.resendsAll = routing.ModeServe, 2, 1, false
	checkSent := func(expected ...uint64) {
		t.Helper()
		network.sequences = nil
		r.proposals.send(r.importState.isActive)
		r.outbox.flush()
		if !slices.Equal(network.sequences, expected) {
			t.Fatalf("sent the batches %v, expected %v", network.sequences, expected)
		}
	}
	for range 2 {
		r.proposals.accept([]proposal{{command: state.NewCompactCommand(1)}})
	}
	checkSent(1, 2)

	first := &raft.Entry{Term: 1, Type: raft.EntryCommand, Data: state.AppendBatch(nil, r.proposals.sent[0].header, nil)}
	mismatched := &raft.Entry{Term: 1, Type: raft.EntryCommand, Data: state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 3, Sequence: 2}, nil)}
	r.proposals.markAppended([]*raft.Entry{first, mismatched}, r.config.Raft.Incarnation)
	r.now += resendInterval
	checkSent(2)
	checkSent()

	r.status.Term, r.resendsAll = 2, true
	checkSent(1, 2)
}

// diskLoad describes writes to one member, and the disks that commit them in order.
type diskLoad struct {
	offeredBytesPerSecond, diskBytesPerSecond int
	// commitLatency applies from slowdownTime on.
	commitLatency, slowdownTime time.Duration
}

type diskLoadResult struct {
	committedBytesPerSecond, shedCount int
	maxLatency, lastShedTime           time.Duration
}

// runDiskLoad offers load for 20 s of simulated time, and waits for every outcome.
func runDiskLoad(t *testing.T, load diskLoad) (result diskLoadResult) {
	const durationSeconds, ticksPerSecond = 20, int(time.Second / TickInterval)
	r := newFollower(t, discardNetwork{})
	r.serving.mode, r.status.Leader, r.resendsAll = routing.ModeServe, 2, false
	p, command := &r.proposals, make(state.Command, load.offeredBytesPerSecond/ticksPerSecond)
	for writtenBytes := 0; r.now < durationSeconds*time.Second || len(p.sent) > 0; r.now += TickInterval {
		if startTime := r.now; startTime < durationSeconds*time.Second {
			r.proposals.accept([]proposal{{command: command, done: func(_ state.Result, err error) {
				result.maxLatency = max(result.maxLatency, r.now-startTime)
				if err == nil {
					result.committedBytesPerSecond += len(command) / durationSeconds
				} else if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
					result.shedCount++
					result.lastShedTime = r.now
				}
			}}})
		}
		writtenBytes = min(writtenBytes+load.diskBytesPerSecond/ticksPerSecond, p.sentBytes)
		for len(p.sent) > 0 && writtenBytes >= p.sent[0].frameBytes && (r.now < load.slowdownTime || r.now-p.sent[0].sentAt >= load.commitLatency) {
			writtenBytes -= p.sent[0].frameBytes
			p.complete(p.sent[0].header.Sequence, make([]state.Result, 1))
		}
		r.status.UnsyncedBytes = 5 * p.sentBytes // The log also has the batches of four peers.
		p.decayRecentBytes()
		r.proposals.failExpired()
		r.proposals.send(r.importState.isActive)
		r.outbox.flush()
	}
	return result
}

func TestDiskOverloadIsShedBeforeWritesTimeOut(t *testing.T) {
	const diskBytesPerSecond, maxLatency = 2 << 20, 3500 * time.Millisecond
	for _, factor := range []int{2, 10} {
		result := runDiskLoad(t, diskLoad{offeredBytesPerSecond: factor * diskBytesPerSecond, diskBytesPerSecond: diskBytesPerSecond})
		if result.shedCount == 0 || result.maxLatency > maxLatency || result.committedBytesPerSecond < diskBytesPerSecond {
			t.Errorf("factor=%d: result=%+v, expected shed writes, maxLatency<=%v and committedBytesPerSecond>=%d", factor, result, maxLatency, diskBytesPerSecond)
		}
	}
}

func TestSlowSyncsAloneShedNothing(t *testing.T) { requireNoShedding(t, 5*time.Second) }

func TestSyncsThatAreSlowFromTheStartShedNothing(t *testing.T) {
	requireNoShedding(t, 0)
}

// requireNoShedding offers an eighth of the disks' bandwidth, while commits take 600 ms from slowdownTime on.
func requireNoShedding(t *testing.T, slowdownTime time.Duration) {
	load := diskLoad{offeredBytesPerSecond: 12 << 20, diskBytesPerSecond: 100 << 20, commitLatency: 600 * time.Millisecond, slowdownTime: slowdownTime}
	if result := runDiskLoad(t, load); result.shedCount > 0 || result.maxLatency > 2*load.commitLatency {
		t.Errorf("result=%+v, expected no shed write and maxLatency<=%v", result, 2*load.commitLatency)
	}
}

func TestWindowOpensForLoadThatStartsDuringSlowSyncs(t *testing.T) {
	for commitLatency, maxShedTime := range map[time.Duration]time.Duration{300 * time.Millisecond: 0, 600 * time.Millisecond: 3 * time.Second} {
		result := runDiskLoad(t, diskLoad{offeredBytesPerSecond: 12 << 20, diskBytesPerSecond: 100 << 20, commitLatency: commitLatency})
		if maxLatency := maxQueueAge + commitLatency; result.lastShedTime > maxShedTime || result.maxLatency > maxLatency {
			t.Errorf("commitLatency=%v: result=%+v, expected lastShedTime<=%v and maxLatency<=%v", commitLatency, result, maxShedTime, maxLatency)
		}
	}
}

func TestWindowGrowthOnLongPathsShedsNothing(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{0: time.Second, 250 * time.Millisecond: 2500 * time.Millisecond, time.Second: 2500 * time.Millisecond} {
		r := newFollower(t, discardNetwork{})
		r.serving.mode, r.status.Leader, r.resendsAll, r.serving.signals.Delays.BestRoundTrip = routing.ModeServe, 2, false, roundTrip
		r.proposals.accept([]proposal{{command: make(state.Command, minSentBytes), done: func(state.Result, error) {}}})
		var firstError error
		for ; ; r.now += TickInterval {
			r.proposals.accept([]proposal{{command: state.NewCompactCommand(1), done: func(_ state.Result, err error) { firstError = err }}})
			r.proposals.send(r.importState.isActive)
			r.proposals.failExpired()
			if firstError != nil {
				break
			}
		}
		if !errors.Is(firstError, rpctypes.ErrGRPCRequestTooManyRequests) || r.now != expected+TickInterval {
			t.Errorf("roundTrip=%v: error %q at %v, expected the first shed write just after %v", roundTrip, firstError, r.now, expected)
		}
	}
}

func TestHungDisksAndTheirBacklogShedNothing(t *testing.T) {
	const hangDuration, drainDuration = 3 * time.Second, 2 * time.Second
	r := newFollower(t, discardNetwork{})
	r.serving.mode, r.status.Leader, r.resendsAll = routing.ModeServe, 2, false
	p := &r.proposals
	r.status.LastIndex = r.status.CommitIndex + 1000
	for ; r.now < hangDuration+drainDuration; r.now += TickInterval {
		p.accept([]proposal{{command: make(state.Command, maxBatchBytes), done: func(_ state.Result, err error) {
			if err != nil {
				t.Fatalf("a write ended with %q at %v", err, r.now)
			}
		}}})
		for i := 0; i < 2 && r.now >= hangDuration; i++ {
			r.status.CommitIndex++
			p.complete(p.sent[0].header.Sequence, make([]state.Result, 1))
		}
		p.send(r.importState.isActive)
		p.failExpired()
		r.outbox.flush()
	}
}

func TestExpiryPassesAnOverloadedQueue(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	r.serving.mode, r.status.Leader, r.resendsAll = routing.ModeServe, 2, false
	write := proposal{command: make(state.Command, minSentBytes), done: func(state.Result, error) {}}
	r.proposals.accept([]proposal{write, write})
	r.proposals.send(r.importState.isActive)
	r.now += maxQueueDelay + TickInterval
	r.proposals.accept([]proposal{write, {command: state.NewLeaseExpiryCommand(1, nil), done: func(_ state.Result, err error) {
		t.Errorf("the expiry ended with %v, expected it to be sent", err)
	}}})
	r.proposals.send(r.importState.isActive)
	if sent := r.proposals.sent; len(sent) != 2 || !sent[1].requests[0].command.IsLeaseExpiry() || len(r.proposals.unsent) != 1 {
		t.Errorf("%d batches are sent and %d unsent, expected the expiry beside the first write, and one unsent", len(sent), len(r.proposals.unsent))
	}
}

func TestCompletionRequestsStepOnlyIfBatchesWait(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	r.serving.mode, r.status.Leader, r.resendsAll = routing.ModeServe, 2, false
	request := proposal{command: make(state.Command, minSentBytes), done: func(state.Result, error) {}}
	r.proposals.accept([]proposal{request, request})
	for _, expected := range []int{1, 0} {
		r.proposals.send(r.importState.isActive)
		for len(r.StepNeeded()) > 0 {
			<-r.StepNeeded()
		}
		r.proposals.complete(r.proposals.sent[0].header.Sequence, make([]state.Result, 1))
		if actual := len(r.StepNeeded()); actual != expected {
			t.Errorf("signalCount=%d with %d unsent batches, expected %d", actual, len(r.proposals.unsent), expected)
		}
	}
}

func TestWaitingWriteIsRedirectedByAnImport(t *testing.T) {
	requireRedirectAtImport(t, 0, 0)
}

func TestWaitingWriteIsRedirectedByAnImportAfterADelayedMessage(t *testing.T) {
	requireRedirectAtImport(t, 90, minOutageDuration)
}

func TestWaitingWriteIsRedirectedByAnImportAfterAShortCut(t *testing.T) {
	requireRedirectAtImport(t, 90, 0)
}

// requireRedirectAtImport ends the isolation of a follower that has an unsent write and is 90 entries behind a trimmed log.
// The commit index in the leader's first message is staleEntryCount entries old.
func requireRedirectAtImport(t *testing.T, staleEntryCount uint64, isolationDuration time.Duration) {
	const commitIndex, leaderCommitIndex = 525, 615
	r := newFollower(t, discardNetwork{})
	r.serving.mode, r.status.CommitIndex, r.status.LeaderCommitIndex = routing.ModeServe, commitIndex, commitIndex
	var writeError error
	r.proposals.accept([]proposal{{command: state.NewCompactCommand(1), done: func(_ state.Result, err error) { writeError = err }}})
	r.proposals.send(r.importState.isActive)

	r.proposals.leaderSeenAt, r.now = TickInterval, TickInterval+isolationDuration
	r.status.Leader, r.status.Term, r.status.LeaderCommitIndex = 2, 1, leaderCommitIndex-staleEntryCount
	r.proposals.send(r.importState.isActive)

	r.status.LeaderCommitIndex, r.status.NeedsSnapshot = leaderCommitIndex, true
	r.updateImport()
	r.proposals.send(r.importState.isActive)
	if !errors.Is(writeError, apierror.ErrRedirect) {
		t.Fatalf("staleEntryCount=%d: the write ended with %v, expected ErrRedirect", staleEntryCount, writeError)
	}
}

func TestWriteAfterAnOutageWaitsForAReadIndex(t *testing.T) {
	const readIndex = 615
	for _, hasResponse := range []bool{true, false} {
		r := newFollower(t, discardNetwork{})
		r.serving.mode, r.status.Leader = routing.ModeServe, 2
		r.proposals.leaderSeenAt, r.now = TickInterval, TickInterval+minOutageDuration
		r.proposals.accept([]proposal{{command: state.NewCompactCommand(1)}})
		checkSent := func(step string, expected bool) {
			r.proposals.send(r.importState.isActive)
			if (r.proposals.countSent() > 0) != expected {
				t.Fatalf("isAnswered=%v, %s: hasSent=%v, expected %v", hasResponse, step, !expected, expected)
			}
		}
		checkSent("before the answer", false)
		if hasResponse {
			if err := r.dispatcher.receiveResponse(2, appendQueryResponse(nil, queryResponse{id: r.route.lastQueryID, index: readIndex})); err != nil {
				t.Fatal(err)
			}
			checkSent("before the commit of the read index", false)
			r.status.CommitIndex, r.status.LeaderCommitIndex = readIndex, readIndex+1
		} else {
			r.now += resumeQueryTimeout
		}
		checkSent("at the end", true)
	}
}

func TestWriteAfterHandoffWaitsForNoReadIndex(t *testing.T) {
	// In the same term, the reason is that of an earlier change.
	for term, expected := range map[uint64]bool{1: false, 2: true} {
		r := newFollower(t, discardNetwork{})
		r.proposals.leaderSeenAt, r.proposals.leaderSeenTerm, r.now = TickInterval, 1, 2*TickInterval
		r.serving.mode, r.status.Leader, r.status.Term, r.status.LeaderChangeReason = routing.ModeServe, 2, term, raft.ReasonHandoff
		r.proposals.accept([]proposal{{command: state.NewCompactCommand(1)}})
		r.proposals.send(r.importState.isActive)
		if (r.proposals.countSent() > 0) != expected {
			t.Errorf("term=%d: hasSent=%v, expected %v", term, !expected, expected)
		}
	}
}
