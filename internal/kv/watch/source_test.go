package watch

import (
	"context"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// fakeSource is a list of revisions with the error behavior of mvcc.Store.
type fakeSource struct {
	// compactionMutex lets a client exclude compactions while it creates a watch.
	compactionMutex sync.RWMutex

	mutex     sync.RWMutex
	revisions [][]*mvccpb.Event // indexed by revision; 0 and 1 are empty
	current   map[string]*mvccpb.KeyValue
	// History below firstAvailable is missing, and below trimRevision it is gone.
	compactRevision, trimRevision, firstAvailable, retainedRevision int64
	readCount, seekCount                                            int
	readError                                                       error
	// requiresScan makes every range exceed ChangeQuery.MaxRangeKeys, as an unbounded one does.
	requiresScan bool
	// interruptProbe, unless nil, runs before and after the read of FindLastChanges.
	interruptProbe func()
}

func newFakeSource() *fakeSource {
	return &fakeSource{revisions: make([][]*mvccpb.Event, 2), current: map[string]*mvccpb.KeyValue{}}
}

// write adds one revision that puts value, or deletes if value is nil.
func (f *fakeSource) write(value []byte, keys ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	revision := int64(len(f.revisions))
	var events []*mvccpb.Event
	for _, key := range keys {
		event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(key), Value: value, ModRevision: revision}, PrevKv: f.current[key]}
		f.current[key] = event.Kv
		if value == nil {
			event.Type = mvccpb.Event_DELETE
			delete(f.current, key)
		}
		events = append(events, event)
	}
	f.revisions = append(f.revisions, events)
}

// compact compacts at revision and trims as soon as RetainHistory allows it.
func (f *fakeSource) compact(revision int64) {
	f.compactionMutex.Lock()
	defer f.compactionMutex.Unlock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.compactRevision = max(f.compactRevision, revision)
	if f.retainedRevision >= f.compactRevision {
		f.trimRevision = f.compactRevision
	}
}

func (f *fakeSource) Revision() int64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return int64(len(f.revisions) - 1)
}

func (f *fakeSource) CompactRevision() int64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.compactRevision
}

func (f *fakeSource) RevisionGaps() mvcc.RevisionGaps { return nil }

func (f *fakeSource) RetainHistory(fromRevision int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.retainedRevision = fromRevision
}

func (f *fakeSource) FindLastChanges(ranges []keyrange.Range) (revisions [mvcc.PrefetchGroupKeys]int64) {
	if f.interruptProbe != nil {
		f.interruptProbe()
		defer f.interruptProbe()
	}
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	for i, keys := range ranges {
		revisions[i] = mvcc.UnknownRevision
		if f.requiresScan || f.readError != nil || keys.IsUnbounded() || f.firstAvailable > f.compactRevision {
			continue
		}
		isMatch := func(event *mvccpb.Event) bool { return keys.Contains(event.Kv.Key) }
		revisions[i] = int64(len(f.revisions) - 1)
		for revisions[i] >= max(f.trimRevision, f.firstAvailable, 1) && !slices.ContainsFunc(f.revisions[revisions[i]], isMatch) {
			revisions[i]--
		}
	}
	return revisions
}

func (f *fakeSource) ReadChanges(query mvcc.ChangeQuery) (events []*mvccpb.Event, next int64, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if query.MaxRangeKeys > 0 {
		if f.requiresScan || query.Ranges[0].IsUnbounded() {
			return nil, query.FromRevision, nil
		}
		f.seekCount++
	}
	f.readCount++
	switch from := query.FromRevision; {
	case f.readError != nil:
		return nil, 0, f.readError
	case from < f.trimRevision, from < f.compactRevision && !query.IncludesCompacted:
		return nil, 0, rpctypes.ErrGRPCCompacted
	case from < f.firstAvailable:
		return nil, 0, mvcc.ErrHistoryUnavailable
	}
	isInRanges := func(key []byte) bool {
		return slices.ContainsFunc(query.Ranges, func(r keyrange.Range) bool { return r.Contains(key) })
	}
	changeCount, byteCount := 0, 0
	for next = query.FromRevision; next <= query.ToRevision && changeCount < query.MaxChanges && byteCount < query.MaxBytes; next++ {
		startCount, startBytes := len(events), byteCount
		for sequence, event := range f.revisions[next] {
			if query.Sequence != nil && next == query.FromRevision && uint32(sequence) < *query.Sequence {
				continue
			}
			if query.Sequence != nil && (changeCount >= query.MaxChanges || byteCount >= query.MaxBytes) {
				*query.Sequence = uint32(sequence)
				return events, next, nil
			}
			isSkipped := len(query.Ranges) > 0 && !isInRanges(event.Kv.Key)
			if !isSkipped || query.MaxRangeKeys == 0 {
				changeCount++
			}
			if isSkipped {
				continue
			}
			if isSelected, needsPrevious := query.Select(event.Kv.Key); isSelected {
				if !needsPrevious {
					event = &mvccpb.Event{Type: event.Type, Kv: event.Kv}
				}
				events, byteCount = append(events, event), byteCount+len(event.Kv.Value)
			}
		}
		if query.Sequence == nil && (len(events)-startCount > query.MaxRevisionEvents || byteCount-startBytes > query.MaxRevisionBytes) {
			if next == query.FromRevision {
				err = mvcc.ErrLargeRevision
			}
			return events[:startCount], next, err
		}
	}
	if query.Sequence != nil {
		*query.Sequence = 0
	}
	return events, next, nil
}

// completeSource is a peer's view of a fakeSource: it misses no history.
type completeSource struct{ *fakeSource }

func (completeSource) RetainHistory(int64) {}

func (c completeSource) ReadChanges(query mvcc.ChangeQuery) ([]*mvccpb.Event, int64, error) {
	c.mutex.RLock()
	peer := &fakeSource{revisions: c.revisions, compactRevision: c.compactRevision}
	c.mutex.RUnlock()
	return peer.ReadChanges(query)
}

func newRemoteFetcher(source *fakeSource) func(context.Context, []byte) ([]byte, error) {
	peer := NewHub(Config{Source: completeSource{source}, MaxStepChanges: 7})
	return func(_ context.Context, request []byte) ([]byte, error) { return peer.ServeRemote(request) }
}

// runSteps calls Dispatch and Replay until neither has work.
func runSteps(t testing.TB, hub *Hub) {
	t.Helper()
	for {
		didReplay, err := hub.Replay(context.Background())
		if err != nil {
			t.Fatal(err)
		}
		if !hub.Dispatch() && !didReplay {
			return
		}
	}
}

func receiveNext(t testing.TB, stream *Stream, response *pb.WatchResponse) bool {
	t.Helper()
	hasResponse, err := stream.Next(response)
	if err != nil {
		t.Error(err)
	}
	return hasResponse
}

// receiveAll runs the hub and takes responses until none remains.
func receiveAll(t testing.TB, stream *Stream) []*pb.WatchResponse {
	t.Helper()
	var responses []*pb.WatchResponse
	for {
		runSteps(t, stream.hub)
		response := &pb.WatchResponse{}
		if !receiveNext(t, stream, response) {
			return responses
		}
		responses = append(responses, response)
	}
}
