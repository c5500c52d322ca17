package watch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestFinishWithoutBacklogSendsNoProgressAfterDiscardedEvents(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	for _, request := range []*pb.WatchCreateRequest{newRequest("a", 0), newNotifiedRequest("b", 0), newNotifiedRequest("idle", 0), newRequest("b", 4)} {
		stream.Create(request)
	}
	source.write(testValue, "a")
	runSteps(t, stream.hub)
	receiveAll(t, stream)
	for _, key := range []string{"a", "b", "a", "b"} {
		source.write(testValue, key)
		runSteps(t, stream.hub)
		stream.RequestProgress()
	}
	stream.FinishWithoutBacklog()
	expectResponses(t, stream, "2@6")
}

func TestFinishWithoutBacklogKeepsCompactedEvents(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	stream.Create(newRequest("a", 0))
	stream.Create(newRequest("b", 0))
	receiveAll(t, stream)
	source.write(testValue, "a")
	source.write(testValue, "b")
	runSteps(t, stream.hub)
	source.compact(2)
	stream.FinishWithoutBacklog()
	expectResponses(t, stream, "0@2 PUT:a@2")
	resumed := newClientV3StreamOf(stream.hub)
	resumed.Create(newRequest("b", 1))
	expectResponses(t, resumed, "0@3 created", "0@3 PUT:b@3")
}

func TestFinishWithoutBacklogKeepsTheResponseThatPreventsAnEarlierEvent(t *testing.T) {
	source, stream := newTestStream(Config{MaxResponseBytes: 1})
	stream.MarkClientV3()
	source.write(testValue, "a")
	stream.Create(newRequest("a", 0))
	receiveAll(t, stream)
	for _, key := range []string{"a", "b", "a"} {
		source.write(testValue, key)
	}
	runSteps(t, stream.hub)
	stream.FinishWithoutBacklog()
	expectResponses(t, stream, "0@3 PUT:a@3")
}

// resumingClient records the last response of each watch, from which clientv3 computes where it resumes.
type resumingClient struct {
	*modelClient
	lastResponses map[*modelWatch]responseKind
	// eventRevisions has the revision of each watch's last event.
	eventRevisions map[*modelWatch]int64
}

func (c *resumingClient) receiveResponse(t *testing.T) bool {
	if !c.receive(t) {
		return false
	}
	switch w := c.watches[c.response.WatchId]; {
	case c.response.Created:
		c.lastResponses[w] = kindCreated
	case len(c.response.Events) > 0:
		c.lastResponses[w], c.eventRevisions[w] = kindEvents, c.response.Events[len(c.response.Events)-1].Kv.ModRevision
	case c.response.WatchId == noWatchID:
		for _, w := range c.watches {
			c.lastResponses[w] = kindProgress
		}
	default:
		c.lastResponses[w] = kindProgress
	}
	return true
}

func (c *resumingClient) hasEventAt(w *modelWatch, revision int64) bool {
	return len((&modelWatch{request: w.request, nextRevision: revision}).scanHistory(c.source, revision)) > 0
}

// resumeWatches continues the watches on a new stream, whose events must again match the history.
func (c *resumingClient) resumeWatches(t *testing.T) {
	resumed := newModelClient(c.source, c.stream.hub, c.counts)
	resumed.stream.MarkClientV3()
	for _, id := range slices.Sorted(maps.Keys(c.watches)) {
		w := c.watches[id]
		if w.isCompacted {
			continue
		}
		request := proto.CloneOf(w.request)
		request.WatchId, request.StartRevision = 0, w.nextRevision
		continued := &modelWatch{request: request, nextRevision: w.nextRevision}
		if w.nextRevision == c.source.CompactRevision() {
			continued.compactedStart = w.nextRevision
		}
		resumed.creating = append(resumed.creating, continued)
		resumed.sendCreation(continued)
	}
	resumed.checkComplete(t)
	for _, w := range resumed.watches {
		if !w.isCompacted && w.request.StartRevision < c.source.CompactRevision() {
			c.counts["resumed from a record"]++
		}
	}
	resumed.stream.Close()
}

// checkResumption requires that no release of clientv3 gets a repeated or earlier event. Requested progress can repeat one, as on etcd.
func (c *resumingClient) checkResumption(t *testing.T, hasRequestedProgress bool) {
	for _, w := range c.watches {
		switch last := c.lastResponses[w]; {
		case w.isCompacted:
		case len(w.fragments) > 0:
			t.Errorf("watch %v ended inside a response", w.request)
		case last == kindCreated && w.request.StartRevision == 0 && c.hasEventAt(w, w.nextRevision-1):
			t.Errorf("watch %v would get the event at the revision of its creation", w.request)
		case last == kindProgress && !hasRequestedProgress && !w.request.ProgressNotify && (w.request.StartRevision != 0 || c.eventRevisions[w] != 0):
			t.Errorf("watch %v got progress that it did not request", w.request)
		case last == kindProgress && !hasRequestedProgress && (w.nextRevision-1 == c.eventRevisions[w] || w.nextRevision <= w.request.StartRevision):
			t.Errorf("watch %v got progress at revision %d, which clientv3 3.5.7 would repeat", w.request, w.nextRevision-1)
		}
	}
}

func TestWatchesResumeExactlyAfterRandomBacklogsAreDiscarded(t *testing.T) {
	discardCount, counts := 0, map[string]int{}
	for seed := range uint64(4000) {
		random, source := rand.New(rand.NewPCG(seed, 0)), newFakeSource()
		hub, requestsProgress := newSmallHub(random, source, nil), seed%2 == 0
		client := resumingClient{newModelClient(source, hub, counts), map[*modelWatch]responseKind{}, map[*modelWatch]int64{}}
		client.stream.MarkClientV3()
		for range 20 + random.IntN(150) {
			switch choice := random.IntN(100); {
			case choice < 40:
				writeRandom(random, source)
			case choice < 50:
				hub.Dispatch()
			case choice < 60:
				runSteps(t, hub)
			case choice < 90:
				client.receiveResponse(t)
			case choice < 91:
				source.compact(source.Revision() - random.Int64N(10))
			case choice < 92:
				hub.RecordIdleWatches()
			case requestsProgress:
				client.sendRandom(random)
			default:
				client.createRandom(random)
			}
		}
		eventCount := client.stream.queue.eventCount
		client.stream.FinishWithoutBacklog()
		if client.stream.queue.eventCount < eventCount {
			discardCount++
		}
		for client.receiveResponse(t) {
		}
		client.checkResumption(t, requestsProgress)
		client.stream.Close()
		client.resumeWatches(t)
		checkEmpty(t, hub)
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	if discardCount < 500 || counts["resumed from a record"] < 300 {
		t.Errorf("discardCount=%d and counts=%v, expected at least 500 discards and 300 resumptions from a record", discardCount, counts)
	}
}
