package load

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

var createdResponse = clientv3.WatchResponse{Created: true, Header: &pb.ResponseHeader{Revision: startRevision}}

func deliverEvents(watch agentWatch, events []*mvccpb.Event, eventIndexes []int) {
	for _, index := range eventIndexes {
		watch.handleResponse(clientv3.WatchResponse{Events: events[index : index+1]}, time.Now())
	}
}

func (f fixture) createNarrowWatch() narrowWatch {
	watch := narrowWatch{stream: f.addWatchStream(nil, []streamWatch{{watchChecker: f.model.newWatchChecker(0, 2, false)}})}
	watch.buildCreateRequest()
	watch.handleResponse(createdResponse, time.Now())
	return watch
}

func TestAgentWatchChecks(t *testing.T) {
	checkEvents := func(eventIndexes ...int) func(fixture) error {
		return func(f fixture) error {
			watch := f.createNarrowWatch()
			var events []*mvccpb.Event
			for i, keyIndex := range []int{0, 0, 1} {
				events = append(events, &mvccpb.Event{Kv: f.buildKeyValue(keyIndex, f.commitWrite(keyIndex, writePut, int64(startRevision+1+i)))})
			}
			deliverEvents(watch, events, eventIndexes)
			return errors.Join(f.GetWrongResponses(), watch.stream.checkComplete())
		}
	}
	runCheckCases(t, []checkCase{
		{"correct", "", checkEvents(0, 1, 2)},
		{"duplicate", "duplicate or reordered", checkEvents(0, 1, 1, 2)},
		{"reordered", "duplicate or reordered", checkEvents(0, 2, 1)},
		{"gap", "gap", checkEvents(1, 2)},
		{"missing last event", "missing events", checkEvents(0, 1)},
	})
}

func TestReconnectingAgentSkipsOnlyRevisionsWithoutEvents(t *testing.T) {
	for name, c := range map[string]struct {
		write            func(fixture)
		expectedRevision int64
	}{
		"no write":          {func(fixture) {}, 21},
		"undelivered write": {func(f fixture) { f.commitWrite(1, writePut, 15) }, 11},
		"pending write":     {func(f fixture) { f.beginWrite(1, writePut) }, 11},
	} {
		f := newFixture(t)
		watch := f.createNarrowWatch()
		c.write(f)
		f.commitWrite(3, writePut, 20) // Key 3 is outside the watch.
		watch.skipIdleRevisions()
		if revision := watch.buildCreateRequest().StartRevision; revision != c.expectedRevision {
			t.Errorf("%s: start_revision=%d, expected %d", name, revision, c.expectedRevision)
		}
	}
}

func TestBroadcastChecks(t *testing.T) {
	// Event 0 is an initial value, and events 1 to 3 are updates.
	checkEvents := func(change func([]*mvccpb.Event), eventIndexes ...int) func(fixture) error {
		return func(f fixture) error {
			broadcast, err := NewBroadcast("/shared/", 2, 100, 0)
			requireHealthStatus(f.t, err, "")
			watch := broadcast.addWatch(f.Generator)
			watch.handleResponse(createdResponse, time.Now())
			var events []*mvccpb.Event
			for i := range 4 {
				broadcast.sequence = uint32(i)
				put := broadcast.buildPut(i % 2)
				events = append(events, &mvccpb.Event{Kv: &mvccpb.KeyValue{
					Key: put.KeyBytes(), Value: put.ValueBytes(), CreateRevision: preloadRevision, ModRevision: int64(startRevision + i), Version: 2,
				}})
			}
			if change != nil {
				change(events)
			}
			deliverEvents(watch, events, eventIndexes)
			synctest.Test(f.t, func(t *testing.T) {
				_, err := f.VerifyBroadcast(t.Context(), broadcast, 3, &Result{})
				requireHealthStatus(t, err, "")
			})
			return f.GetWrongResponses()
		}
	}
	runCheckCases(t, []checkCase{
		{"correct", "", checkEvents(nil, 1, 2, 3)},
		{"replayed initial value", "", checkEvents(nil, 0, 1, 2, 3)},
		{"initial value after an update", "duplicate or reordered", checkEvents(nil, 1, 0, 2, 3)},
		{"duplicate", "duplicate or reordered", checkEvents(nil, 1, 2, 2, 3)},
		{"missing first update", "gap", checkEvents(nil, 2, 3)},
		{"missing last update", "missing events", checkEvents(nil, 1, 2)},
		{"corrupt value", "differs", checkEvents(func(events []*mvccpb.Event) { events[3].Kv.Value[50]++ }, 1, 2, 3)},
		{"value of another key", "belongs to key", checkEvents(func(events []*mvccpb.Event) { events[3].Kv.Key = events[2].Kv.Key }, 1, 2, 3)},
	})
}

const testLeaseID = 7

// fixedTTLStream answers every renewal with ttl.
type fixedTTLStream struct {
	grpc.ClientStream
	ttl int64
}

func (fixedTTLStream) SendMsg(any) error { return nil }

func (s fixedTTLStream) RecvMsg(message any) error {
	response := message.(*pb.LeaseKeepAliveResponse)
	response.ID, response.TTL = testLeaseID, s.ttl
	return nil
}

func TestAgentLeaseChecks(t *testing.T) {
	checkExpiryAfter := func(delay time.Duration) func(fixture) error {
		return func(f fixture) error {
			renewer := &agentRenewer{leaseRenewer: f.addLeaseRenewer(nil)}
			renewer.addLease(&leaseState{id: testLeaseID})
			synctest.Test(f.t, func(t *testing.T) {
				for _, ttl := range []int64{30, 0} {
					stream := renewer.observeStream(fixedTTLStream{ttl: ttl})
					requireHealthStatus(t, errors.Join(stream.SendMsg(&pb.LeaseKeepAliveRequest{ID: testLeaseID}), stream.RecvMsg(&pb.LeaseKeepAliveResponse{})), "")
					time.Sleep(delay)
				}
			})
			if lostCount := f.counters.lostLeases.Load(); lostCount != 1 || renewer.getLiveLease() != nil {
				f.t.Errorf("lost leases=%d, live lease=%v, expected 1 and none", lostCount, renewer.getLiveLease())
			}
			return f.GetWrongResponses()
		}
	}
	runCheckCases(t, []checkCase{
		{"expiry after the TTL", "", checkExpiryAfter(30 * time.Second)},
		{"expiry before the TTL", "before the end of its TTL", checkExpiryAfter(29 * time.Second)},
	})
}
