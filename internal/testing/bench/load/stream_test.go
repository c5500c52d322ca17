package load

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// watchFixture has one prev_kv watch on keys 0 to 2, and the events of four
// acknowledged writes: put 0, put 0, delete 1, create 1.
type watchFixture struct {
	fixture
	stream *watchStream
	events []*mvccpb.Event
}

func newWatchFixture(f fixture) watchFixture {
	w := watchFixture{fixture: f, stream: &watchStream{
		generator: f.Generator, baseRevision: startRevision, watches: []streamWatch{{watchChecker: f.model.newWatchChecker(0, 3, true)}},
	}}
	w.stream.buildCreateRequest(0)
	w.respond(&pb.WatchResponse{WatchId: 1, Created: true, Header: &pb.ResponseHeader{Revision: startRevision}})
	first, second := f.commitWrite(0, writePut, 11), f.commitWrite(0, writePut, 12)
	f.commitWrite(1, writeDelete, 13)
	w.events = []*mvccpb.Event{
		{Kv: f.buildKeyValue(0, first), PrevKv: f.buildKeyValue(0, preloadedVersion)},
		{Kv: f.buildKeyValue(0, second), PrevKv: f.buildKeyValue(0, first)},
		{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(f.model.formatKey(1)), ModRevision: 13}, PrevKv: f.buildKeyValue(1, preloadedVersion)},
		{Kv: f.buildKeyValue(1, f.commitWrite(1, writePut, 14))},
	}
	return w
}

func (w watchFixture) respond(response *pb.WatchResponse) int64 {
	return w.stream.handleResponse(response, time.Now())
}

func (w watchFixture) deliver(eventIndexes ...int) {
	for _, index := range eventIndexes {
		w.respond(&pb.WatchResponse{WatchId: 1, Events: w.events[index : index+1]})
	}
}

func (w watchFixture) sendProgress(revision int64) {
	w.respond(&pb.WatchResponse{WatchId: clientv3.InvalidWatchID, Header: &pb.ResponseHeader{Revision: revision}})
}

func TestWatchChecks(t *testing.T) {
	checkStream := func(send func(watchFixture)) func(fixture) error {
		return func(f fixture) error {
			w := newWatchFixture(f)
			send(w)
			return errors.Join(f.GetWrongResponses(), w.stream.checkComplete())
		}
	}
	runCheckCases(t, []checkCase{
		{"correct", "", checkStream(func(w watchFixture) { w.deliver(0, 1); w.sendProgress(12); w.deliver(2, 3) })},
		{"duplicate", "duplicate or reordered", checkStream(func(w watchFixture) { w.deliver(0, 1, 1, 2, 3) })},
		{"reordered keys", "duplicate or reordered", checkStream(func(w watchFixture) { w.deliver(0, 2, 1, 3) })},
		{"missing put", "gap", checkStream(func(w watchFixture) { w.deliver(1, 2, 3) })},
		{"missing delete", "gap", checkStream(func(w watchFixture) { w.deliver(0, 1, 3) })},
		{"missing last event of a key", "missing events", checkStream(func(w watchFixture) { w.deliver(0, 2, 3) })},
		{"event after progress", "duplicate or reordered", checkStream(func(w watchFixture) { w.sendProgress(11); w.deliver(0, 1, 2, 3) })},
		{"progress below an event", "below the delivered", checkStream(func(w watchFixture) { w.deliver(0, 1, 2, 3); w.sendProgress(13) })},
		{"missing prev_kv", "presence of prev_kv is false", checkStream(func(w watchFixture) { w.events[2].PrevKv = nil; w.deliver(0, 1, 2, 3) })},
		{"wrong prev_kv", "prev_kv is", checkStream(func(w watchFixture) { w.events[1].PrevKv = w.events[0].PrevKv; w.deliver(0, 1, 2, 3) })},
		{"corrupt value", "invalid header", checkStream(func(w watchFixture) { w.events[3].Kv.Value[0]++; w.deliver(0, 1, 2, 3) })},
		{"key outside the watch", "outside the expected range", checkStream(func(w watchFixture) {
			w.events[3].Kv = w.buildKeyValue(3, preloadedVersion.getSuccessor(14))
			w.deliver(0, 1, 2, 3)
		})},
		{"unknown watch ID", "unexpected watch response", checkStream(func(w watchFixture) { w.respond(&pb.WatchResponse{WatchId: 2}) })},
		{"canceled", "canceled", checkStream(func(w watchFixture) { w.respond(&pb.WatchResponse{WatchId: 1, Canceled: true}) })},
	})
}

func TestWatchResumesAfterLastEventAndResynchronizesWhenCompacted(t *testing.T) {
	w := newWatchFixture(newFixture(t))
	w.deliver(0)
	if revision := w.stream.buildCreateRequest(0).StartRevision; revision != 12 {
		t.Errorf("start_revision=%d, expected 12", revision)
	}
	if revision := w.respond(&pb.WatchResponse{WatchId: 1, Canceled: true, CompactRevision: 13}); revision != 12 || w.counters.watchResyncs.Load() != 1 {
		t.Errorf("compacted revision=%d, resyncs=%d, expected 12 and 1", revision, w.counters.watchResyncs.Load())
	}
	if id := w.stream.buildCancelRequest(0).GetCancelRequest().GetWatchId(); id != 1 {
		t.Errorf("canceled watch_id=%d before its reuse, expected 1", id)
	}
	w.respond(&pb.WatchResponse{WatchId: 1, Canceled: true})
	w.stream.buildCreateRequest(0)
	w.respond(&pb.WatchResponse{WatchId: 1, Created: true, Header: &pb.ResponseHeader{Revision: 13}})
	w.deliver(3)
	requireHealthStatus(t, errors.Join(w.GetWrongResponses(), w.stream.checkComplete()), "")
}

func TestOnlyPutAtStartRevisionMayOmitPreviousValue(t *testing.T) {
	// The watch resumes after resumeIndex events, and the event at omittedIndex has no prev_kv.
	checkOmission := func(resumeIndex, omittedIndex int, expectedCompactedRevision int64) func(fixture) error {
		return func(f fixture) error {
			w := newWatchFixture(f)
			w.events[omittedIndex].PrevKv = nil
			w.respond(&pb.WatchResponse{WatchId: 1, Events: w.events[:resumeIndex]})
			w.stream.buildCreateRequest(0)
			if revision := w.respond(&pb.WatchResponse{WatchId: 1, Events: w.events[resumeIndex:]}); revision != expectedCompactedRevision {
				f.t.Errorf("compacted revision=%d, expected %d", revision, expectedCompactedRevision)
			}
			return errors.Join(f.GetWrongResponses(), w.stream.checkComplete())
		}
	}
	runCheckCases(t, []checkCase{
		{"put at the start revision", "", checkOmission(1, 1, 11)},
		{"creation at the start revision", "", checkOmission(3, 3, 0)},
		{"delete at the start revision", "presence of prev_kv is false", checkOmission(2, 2, 0)},
		{"put of a watch from now", "presence of prev_kv is false", checkOmission(1, 0, 0)},
		{"event after the start revision", "presence of prev_kv is false", checkOmission(1, 2, 0)},
	})
}

// fixedKV answers every Get with the same keys.
type fixedKV struct {
	clientv3.KV
	keyValues []*mvccpb.KeyValue
}

func (kv fixedKV) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return buildRange(startRevision, kv.keyValues...), nil
}

func (f fixture) setStoredKeys(keyValues ...*mvccpb.KeyValue) {
	f.clients = []*clientv3.Client{{KV: fixedKV{keyValues: keyValues}}}
}

func TestCompactedChecks(t *testing.T) {
	checkCompacted := func(requestedRevision int64) func(fixture) error {
		return func(f fixture) error {
			f.setStoredKeys(&mvccpb.KeyValue{Value: []byte("0000000000000000007")})
			f.checkCompacted(t.Context(), requestedRevision)
			return f.GetWrongResponses()
		}
	}
	runCheckCases(t, []checkCase{
		{"below the compaction", "", checkCompacted(6)},
		{"at the compaction", "false 'compacted'", checkCompacted(7)},
	})
}

func TestReadBackRejectsLostWrite(t *testing.T) {
	f := newFixture(t)
	f.config.KeyCount = 1
	f.setStoredKeys(f.buildKeyValue(0, preloadedVersion))
	requireHealthStatus(t, f.VerifyKeys(t.Context()), "")
	f.model.updateState(0, func(state *keyState) { state.keyVersion = preloadedVersion.getSuccessor(5) })
	requireHealthStatus(t, f.VerifyKeys(t.Context()), "stale read")
}

func TestLeaseChecks(t *testing.T) {
	const leaseID = 1
	// The lease is renewed at startTime, and the response takes 1 s.
	startTime := time.Now()
	checkLease := func(expectedLostCount int64, proceed func(fixture, *leaseRenewer)) func(fixture) error {
		return func(f fixture) error {
			renewer := &leaseRenewer{generator: f.Generator, leasesByID: map[int64]*leaseState{}}
			f.leaseRenewers = []*leaseRenewer{renewer}
			renewer.addLease(&leaseState{id: leaseID, dueAt: startTime})
			renewer.takeDueRenewals(startTime)
			renewer.handleResponse(&pb.LeaseKeepAliveResponse{ID: leaseID, TTL: 30}, startTime.Add(time.Second))
			proceed(f, renewer)
			if lostCount := f.counters.lostLeases.Load(); lostCount != expectedLostCount {
				f.t.Errorf("lostCount=%d, expected %d", lostCount, expectedLostCount)
			}
			return f.GetWrongResponses()
		}
	}
	expireAfter := func(age time.Duration) func(fixture, *leaseRenewer) {
		return func(_ fixture, renewer *leaseRenewer) {
			renewer.takeDueRenewals(startTime.Add(age))
			renewer.handleResponse(&pb.LeaseKeepAliveResponse{ID: leaseID}, startTime.Add(age))
		}
	}
	runCheckCases(t, []checkCase{
		{"expired within its TTL", "before the end of its TTL", checkLease(1, expireAfter(29*time.Second))},
		{"expired after its TTL", "", checkLease(1, expireAfter(30*time.Second))},
		{"unrequested response", "without a request", checkLease(0, expireAfter(2*time.Second))},
		{"key attached", "", checkLease(0, func(f fixture, _ *leaseRenewer) {
			f.setStoredKeys(&mvccpb.KeyValue{Key: []byte(f.formatLeaseKey(leaseID)), Lease: leaseID})
			requireHealthStatus(f.t, f.verifyLeases(t.Context()), "")
		})},
		{"key deleted", "before the end of its TTL", checkLease(1, func(f fixture, renewer *leaseRenewer) {
			renewer.leases[0].validUntil = time.Now().Add(time.Hour)
			f.setStoredKeys()
			requireHealthStatus(f.t, f.verifyLeases(t.Context()), "")
		})},
	})
}
