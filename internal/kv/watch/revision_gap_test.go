package watch

import (
	"context"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// The tests' gap skips the revisions from 4 to testGapEnd-1.
const testGapEnd = 30_000_000_000_000

func putKey(t *testing.T, store *mvcc.Store) {
	if _, err := store.ApplyTxn(mvcc.AppendPut(nil, &pb.PutRequest{Key: []byte("a")}), 0, mvcc.ApplyOptions{}); err != nil {
		t.Fatal(err)
	}
}

// newHubBeforeGap returns a hub whose store has the revisions 2 and 3.
func newHubBeforeGap(t *testing.T) (*mvcc.Store, *Hub) {
	store := mvcc.New(mvcc.Config{})
	t.Cleanup(store.Close)
	putKey(t, store)
	putKey(t, store)
	return store, NewHub(Config{Source: store})
}

func TestOnlyWatchesThatHaveSeenSkippedRevisionsEnd(t *testing.T) {
	event, ending := fmt.Sprintf(" PUT:a@%d", testGapEnd+1), fmt.Sprintf(" canceled() compacted=%d", testGapEnd)
	for _, test := range []struct {
		startRevision int64
		isRelayed     bool
		expected      string
	}{
		{3, false, " PUT:a@3" + event}, {3, true, " PUT:a@3" + event},
		{4, false, event}, {4, true, ending},
		{5, false, ending}, {testGapEnd - 1, false, ending},
		{testGapEnd, false, event}, {testGapEnd, true, event}, {testGapEnd + 1, false, event},
	} {
		for _, order := range []string{"before the gap", "before its dispatch", "after its dispatch"} {
			store, hub := newHubBeforeGap(t)
			stream, request := hub.NewStream(nil), newRequest("a", test.startRevision)
			if test.isRelayed {
				resume.Mark(request)
			}
			createIf := func(currentOrder string) {
				if order == currentOrder {
					stream.Create(request)
				}
			}
			createIf("before the gap")
			store.SkipRevisions(testGapEnd)
			putKey(t, store)
			createIf("before its dispatch")
			runSteps(t, hub)
			createIf("after its dispatch")
			actual := ""
			for _, response := range receiveAll(t, stream)[1:] {
				response.Header.Revision = 0
				actual += describeResponse(response)[len("0@0"):]
			}
			if actual != test.expected {
				t.Errorf("a watch from revision %d (relayed: %t) that is created %s got %q, expected %q", test.startRevision, test.isRelayed, order, actual, test.expected)
			}
		}
	}
}

func TestWatchesCrossGapInOneStep(t *testing.T) {
	store, hub := newHubBeforeGap(t)
	stream := hub.NewStream(nil)
	stream.Create(newRequest("idle", 0))
	store.SkipRevisions(testGapEnd)
	if !hub.Dispatch() || hub.Dispatch() {
		t.Fatalf("the dispatcher is at revision %d after two steps, expected %d after one", hub.revision.Load(), testGapEnd)
	}
	stream.Create(&pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte{0}, StartRevision: 2})
	stream.Create(newRequest("idle", 4))
	if _, err := hub.Replay(context.Background()); err != nil || hub.Stats().LaggingWatchers != 0 {
		t.Fatalf("one step of replay leaves %d lagging watchers and error %v", hub.Stats().LaggingWatchers, err)
	}
	stream.RequestProgress()
	expectResponses(t, stream, "0@3 created", fmt.Sprintf("1@%d created", testGapEnd), fmt.Sprintf("2@%d created", testGapEnd), fmt.Sprintf("-1@%d", testGapEnd))
}

func TestCompactionBeforeDispatchOfGapEndsNoLiveWatch(t *testing.T) {
	store, hub := newHubBeforeGap(t)
	stream := hub.NewStream(nil)
	stream.Create(newRequest("a", 4))
	store.SkipRevisions(testGapEnd)
	putKey(t, store)
	if err := store.Compact(testGapEnd + 1); err != nil {
		t.Fatal(err)
	}
	expectResponses(t, stream, "0@3 created", fmt.Sprintf("0@%d PUT:a@%[1]d", testGapEnd+1))
}
