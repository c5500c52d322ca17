package replica

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/state"
)

// In these tests member 2 leads term 5, and member 3 forwards.
const (
	testLeader, testForwarder       = 2, 3
	testTerm, testLeaderIncarnation = 5, 22
)

// frameRecorder keeps the payloads of the sequenced frames of one kind.
type frameRecorder struct {
	discardNetwork
	kind     frameKind
	payloads map[uint64][][]byte
}

func newFrameRecorder(kind frameKind) *frameRecorder {
	return &frameRecorder{kind: kind, payloads: map[uint64][][]byte{}}
}

func (n *frameRecorder) Send(to uint64, parts ...[]byte) bool {
	for reader := wire.NewReader(slices.Concat(parts...)); reader.Remaining() > 0; {
		_, kind, payload := reader.Byte(), frameKind(reader.Byte()), reader.Raw(int(reader.Uint32()))
		if kind == n.kind {
			n.payloads[to] = append(n.payloads[to], payload)
		}
	}
	return true
}

func newTestKey(index uint64) entryKey { return entryKey{testLeaderIncarnation, testTerm, index} }

func newTestBatch(sequence uint64) []byte {
	header := state.BatchHeader{Member: testForwarder, Incarnation: 33, Sequence: sequence, HasChecksum: true}
	return state.AppendBatch(nil, header, []state.Command{state.NewCompactCommand(1)})
}

func newReferenceTo(batch []byte) []byte {
	return encodeReference(entryReference{testForwarder, state.GetBatchChecksum(batch)})
}

func newAppendFrame(term, index uint64, data []byte) []byte {
	message := &raft.Message{
		Type: raft.MessageAppend, From: testLeader, To: 1, Incarnation: testLeaderIncarnation, Term: term, Index: index - 1,
		Flags: raft.FlagHasExtension, Extension: raft.Extension{MaxVersion: version.MaxCluster},
		Entries: []*raft.Entry{{Index: index, Term: term, Type: raft.EntryCommand, Data: data}},
	}
	if index > 1 {
		message.LogTerm = term
	}
	return sealFrame(raft.AppendMessage(newFrame(frameRaft, 0), message))
}

func newCopyFrame(key entryKey, batch []byte) []byte {
	return sealFrame(append(appendEntryKey(newFrame(frameEntryCopy, 0), key), batch...))
}

func newOrderFrame(order forwardOrder) []byte {
	return sealFrame(append(appendOrderHeader(newFrame(frameForwardOrder, 0), &order), order.data...))
}

func deliverFrame(r *Replica, from uint64, frame []byte) {
	r.HandleMessage(from, pool.Clone(frame))
	r.Step(r.now)
}

func stepFor(r *Replica, duration time.Duration) {
	for end := r.now + duration; r.now < end; {
		r.Step(r.now + time.Millisecond)
	}
}

func checkLastIndex(t *testing.T, r *Replica, expected uint64) {
	t.Helper()
	if r.status.LastIndex != expected {
		t.Fatalf("LastIndex=%d, expected %d", r.status.LastIndex, expected)
	}
}

func TestReferenceIsReplacedOnlyByTheCopyOfItsEntry(t *testing.T) {
	batch, corrupted := newTestBatch(1), newTestBatch(1)
	corrupted[len(corrupted)-1] ^= 4
	for name, test := range map[string]struct {
		key               entryKey
		data              []byte
		expectedLastIndex uint64
	}{
		"its copy":        {newTestKey(1), batch, 2},
		"another index":   {newTestKey(2), batch, 0},
		"another term":    {entryKey{testLeaderIncarnation, testTerm - 1, 1}, batch, 0},
		"another process": {entryKey{testLeaderIncarnation + 1, testTerm, 1}, batch, 0},
		"another batch":   {newTestKey(1), newTestBatch(9), 0},
		"damaged batch":   {newTestKey(1), corrupted, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newFollower(t, discardNetwork{})
			deliverFrame(r, testLeader, newAppendFrame(testTerm, 1, newReferenceTo(batch)))
			deliverFrame(r, testLeader, newAppendFrame(testTerm, 2, newTestBatch(2)))
			checkLastIndex(t, r, 0)
			deliverFrame(r, testForwarder, newCopyFrame(test.key, test.data))
			checkLastIndex(t, r, test.expectedLastIndex)
		})
	}
}

func TestLateCopyIsRequestedAndThenAbandoned(t *testing.T) {
	network := newFrameRecorder(frameCopyRequest)
	r := newFollower(t, network)
	stepFor(r, time.Second)
	deliverFrame(r, testLeader, newAppendFrame(testTerm, 1, newReferenceTo(newTestBatch(1))))
	stepFor(r, minCopyWait-time.Millisecond)
	if len(network.payloads) > 0 {
		t.Fatalf("requests before minCopyWait: %v", network.payloads)
	}
	stepFor(r, time.Millisecond)
	if requests := network.payloads[testLeader]; len(requests) != 1 || readEntryKey(wire.NewReader(requests[0])) != newTestKey(1) {
		t.Fatalf("requests=%v, expected one for index 1", requests)
	}
	stepFor(r, copyTimeout+time.Millisecond)
	deliverFrame(r, testLeader, newAppendFrame(testTerm, 1, newTestBatch(1)))
	checkLastIndex(t, r, 1)
}

func TestCopyThatTheLeaderHasTrimmedEndsTheWait(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	deliverFrame(r, testLeader, newAppendFrame(testTerm, 1, newReferenceTo(newTestBatch(1))))
	deliverFrame(r, testLeader, newCopyFrame(newTestKey(1), nil))
	deliverFrame(r, testLeader, newAppendFrame(testTerm, 1, newTestBatch(1)))
	checkLastIndex(t, r, 1)
}

func TestAppendOfANewLeaderDoesNotWaitForACopy(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	deliverFrame(r, testLeader, newAppendFrame(testTerm, 1, newReferenceTo(newTestBatch(1))))
	deliverFrame(r, testLeader, newAppendFrame(testTerm+1, 1, newTestBatch(2)))
	checkLastIndex(t, r, 1)
}

func TestCopiesAreBoundedInSizeAndAge(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	r.config.Raft.MaxInflightBytes = 2 << 10
	for index := range uint64(1000) {
		deliverFrame(r, testForwarder, newCopyFrame(newTestKey(index+2), newTestBatch(index+2)))
	}
	if maxBytes := r.resolver.getMaxBytes() + len(newTestBatch(1)) + copyOverheadBytes; r.resolver.copyBytes > maxBytes {
		t.Errorf("copyBytes=%d, expected at most %d", r.resolver.copyBytes, maxBytes)
	}
	deliverFrame(r, testLeader, newAppendFrame(testTerm, 1, newReferenceTo(newTestBatch(1))))
	deliverFrame(r, testForwarder, newCopyFrame(newTestKey(1), newTestBatch(1)))
	checkLastIndex(t, r, 1)
	stepFor(r, 2*copyTimeout)
	if r.resolver.copyBytes != 0 || len(r.resolver.copies) != 0 {
		t.Errorf("%d copies of %d bytes remain, expected none", len(r.resolver.copies), r.resolver.copyBytes)
	}
}

func TestProposerForwardsOnlyItsPendingBatch(t *testing.T) {
	network := newFrameRecorder(frameEntryCopy)
	r := newFollower(t, network)
	r.serving.mode, r.status.Leader, r.status.Term = routing.ModeServe, testLeader, testTerm
	command := state.NewCompactCommand(7)
	r.proposals.accept([]proposal{{command: command}})
	r.proposals.send(false)
	for _, order := range []forwardOrder{{incarnation: 1, sequence: 2}, {incarnation: 2, sequence: 1}, {incarnation: 1, sequence: 1}} {
		order.key, order.targets = newTestKey(1), []uint64{3}
		if err := r.dispatcher.receive(testLeader, newOrderFrame(order), frameRelayed); err != nil {
			t.Fatal(err)
		}
	}
	r.outbox.flush()
	expected := newCopyFrame(newTestKey(1), state.AppendBatch(nil, r.proposals.sent[0].header, []state.Command{command}))[frameHeaderBytes:]
	if copies := network.payloads[3]; len(copies) != 1 || !bytes.Equal(copies[0], expected) {
		t.Errorf("copies=%x, expected only %x", copies, expected)
	}
}

// newTestPlanner returns a leader that delegates every entry to the followers 2 to 5.
func newTestPlanner(t *testing.T, network Network) *forwardingPlanner {
	p := &newFollower(t, network).planner
	p.status.Term, p.egress = testTerm, egressMonitor{holdDeadline: time.Hour}
	for id := uint64(2); id <= 5; id++ {
		p.followers.members = append(p.followers.members, plannedFollower{id: id, isReachable: true})
	}
	return p
}

func planBatch(p *forwardingPlanner, proposer uint64, commands ...state.Command) {
	p.status.LastIndex++
	data := state.AppendBatch(nil, state.BatchHeader{Member: proposer, HasChecksum: true}, append(commands, make([]byte, 4000)))
	entries := []*raft.Entry{{Index: p.status.LastIndex, Term: testTerm, Data: data}}
	output := raft.Output{Entries: entries}
	for _, follower := range p.followers.members {
		output.Messages = append(output.Messages, raft.Message{Type: raft.MessageAppend, To: follower.id, Index: p.status.LastIndex - 1, Entries: entries})
	}
	p.delegateEntries(&output)
	p.outbox.flush()
}

func TestProposerGetsTheDataOfABatchWithASkippedCommand(t *testing.T) {
	network := newFrameRecorder(frameForwardOrder)
	p := newTestPlanner(t, network)
	p.leaderLoadBytes = 1 << 30
	planBatch(p, 2, state.SkippedCommand)
	if len(network.payloads) != 1 {
		t.Fatalf("%d members got an order, expected 1", len(network.payloads))
	}
	for _, orders := range network.payloads {
		if order, err := decodeForwardOrder(orders[0]); err != nil || len(order.data) == 0 || len(order.targets) != 3 {
			t.Errorf("the order has %d bytes of data, targets=%v and err=%v, expected data and three targets", len(order.data), order.targets, err)
		}
	}
}

func TestNoMemberSendsMuchMoreThanOneCopyOfTheLog(t *testing.T) {
	const entryCount, entryBytes = 2000, 4000
	for name, test := range map[string]struct {
		proposers []uint64
		maxCopies float64
	}{
		"all members": {[]uint64{1, 2, 3, 4, 5}, 0.85}, "the leader": {[]uint64{1}, 1.05}, "one follower": {[]uint64{2}, 1.05}, "a learner": {[]uint64{9}, 1.05},
	} {
		p := newTestPlanner(t, discardNetwork{})
		for index := range entryCount {
			planBatch(p, test.proposers[index%len(test.proposers)])
		}
		maxLoadBytes := p.leaderLoadBytes
		for _, follower := range p.followers.members {
			maxLoadBytes = max(maxLoadBytes, follower.loadBytes)
		}
		if copies := float64(maxLoadBytes) / (entryCount * entryBytes); copies > test.maxCopies {
			t.Errorf("writes through %s: a member sends %.2f copies, expected at most %.2f", name, copies, test.maxCopies)
		}
	}
}

func TestEntriesAreDelegatedOnlyAfterAQueueUnderLoad(t *testing.T) {
	m := egressMonitor{minBytesPerSecond: defaultMinForwardingRate}
	var now time.Duration
	checkShare := func(duration time.Duration, hasQueue bool, bytesPerSecond int, expected float64) {
		t.Helper()
		for end := now + duration; now < end; {
			now += TickInterval
			m.addDemand(now, bytesPerSecond/int(time.Second/TickInterval))
			m.update(now, hasQueue)
		}
		if m.delegatedShare != expected {
			t.Fatalf("at %v the share is %v, expected %v", now, m.delegatedShare, expected)
		}
	}
	const lowRate, highRate = defaultMinForwardingRate / 2, 100 * defaultMinForwardingRate
	checkShare(time.Second, true, lowRate, 0)
	checkShare(time.Second, false, highRate, 0)
	checkShare(TickInterval, true, highRate, 0)
	checkShare(TickInterval, true, highRate, 1)
	checkShare(minHoldPeriod+rampPeriod/2, false, highRate, 0.5)
	checkShare(2*TickInterval, true, highRate, 1)
	checkShare(2*minHoldPeriod-time.Second, false, highRate, 1)
	checkShare(time.Second, false, lowRate, 0)
	checkShare(rampPeriod, false, highRate, 0)
}

func TestOnlyAnOutlierIsExcludedForLateCopies(t *testing.T) {
	for name, test := range map[string]struct {
		lateForwarders        []uint64
		expectedExcludedCount int
	}{"one": {[]uint64{2}, 1}, "two": {[]uint64{2, 3}, 1}, "all": {[]uint64{2, 3, 4, 5}, 0}} {
		followers := &newTestPlanner(t, discardNetwork{}).followers
		for range 100 {
			for _, id := range test.lateForwarders {
				followers.recordLateCopy(followers.find(id), copyLate)
			}
		}
		if count := len(followers.members) - followers.count(followers.mayForward); count != test.expectedExcludedCount {
			t.Errorf("%s late: %d followers are excluded, expected %d", name, count, test.expectedExcludedCount)
		}
	}
}

func TestWindowOfAnExcludedFollowerYieldsUnlessCommitsNeedIt(t *testing.T) {
	p := newTestPlanner(t, discardNetwork{})
	followers := &p.followers
	followers.exclude(followers.find(2), exclusionPeriod)
	for _, phase := range []struct {
		queueAge      time.Duration
		expectedBytes int
	}{{2 * maxForwarderQueueAge, minWindowBytes}, {0, minWindowLimitBytes}} {
		followers.find(3).queueAge = phase.queueAge
		for range 100 {
			followers.adjustWindows(1 << 20)
		}
		if limit, otherLimit := followers.getWindowLimit(2), followers.getWindowLimit(3); limit != phase.expectedBytes || otherLimit != math.MaxInt {
			t.Errorf("queueAge=%v: the limits are %d and %d, expected %d and none", phase.queueAge, limit, otherLimit, phase.expectedBytes)
		}
	}
	p.egress.addDemand(0, 1)
	if successors := p.preferForwarders([]uint64{2, 3}); !slices.Equal(successors, []uint64{3, 2}) {
		t.Errorf("successors=%v, expected the excluded follower last", successors)
	}
	followers.find(4).isReachable, followers.find(5).isReachable = false, false
	if limit := followers.getWindowLimit(2); limit != math.MaxInt {
		t.Errorf("the limit is %d although the quorum needs the follower, expected none", limit)
	}
}
