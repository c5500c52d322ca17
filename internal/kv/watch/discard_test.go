package watch

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestFinishWithoutBacklogReplacesEventsByProgress(t *testing.T) {
	source, stream := newTestStream(Config{})
	for _, request := range []*pb.WatchCreateRequest{newRequest("a", 0), newRequest("b", 0), newRequest("idle", 0), newRequest("b", 4)} {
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
	// Watch 0 resumes after its event at revision 2, and watch 3 at its start revision.
	expectResponses(t, stream, "1@3", "2@6")
}

func TestFinishWithoutBacklogKeepsCompactedEvents(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("a", 0))
	stream.Create(newRequest("b", 0))
	receiveAll(t, stream)
	source.write(testValue, "a")
	source.write(testValue, "b")
	runSteps(t, stream.hub)
	source.compact(2)
	stream.FinishWithoutBacklog()
	expectResponses(t, stream, "0@2 PUT:a@2", "1@2", "0@3")
}

func TestFinishWithoutBacklogSendsNoProgressAtRevisionOfCreation(t *testing.T) {
	source, stream := newTestStream(Config{MaxResponseBytes: 1})
	source.write(testValue, "a")
	stream.Create(newRequest("a", 0))
	receiveAll(t, stream)
	for _, key := range []string{"a", "b", "a"} {
		source.write(testValue, key)
	}
	runSteps(t, stream.hub)
	stream.FinishWithoutBacklog()
	expectResponses(t, stream, "0@3 PUT:a@3", "0@4")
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

// checkResumption requires that no release of clientv3 gets a repeated or earlier event. Requested progress can repeat one, as on etcd.
func (c *resumingClient) checkResumption(t *testing.T, hasRequestedProgress bool) {
	for _, w := range c.watches {
		switch last := c.lastResponses[w]; {
		case w.isCompacted:
		case len(w.fragments) > 0:
			t.Errorf("watch %v ended inside a response", w.request)
		case last == kindCreated && w.request.StartRevision == 0:
			t.Errorf("watch %v would resume at the revision of its creation", w.request)
		case last == kindProgress && !hasRequestedProgress && (w.nextRevision-1 == c.eventRevisions[w] || w.nextRevision <= w.request.StartRevision):
			t.Errorf("watch %v got progress at revision %d, which clientv3 3.5.7 would repeat", w.request, w.nextRevision-1)
		}
	}
}

func TestWatchesResumeExactlyAfterRandomBacklogsAreDiscarded(t *testing.T) {
	discardCount := 0
	for seed := range uint64(4000) {
		random, source := rand.New(rand.NewPCG(seed, 0)), newFakeSource()
		hub, requestsProgress := newSmallHub(random, source, nil), seed%2 == 0
		client := resumingClient{newModelClient(source, hub, map[string]int{}), map[*modelWatch]responseKind{}, map[*modelWatch]int64{}}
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
			case requestsProgress:
				client.sendRandom(random)
			default:
				client.createRandom(random)
			}
		}
		eventCount := client.stream.queue.eventCount
		if client.stream.FinishWithoutBacklog(); client.stream.queue.eventCount < eventCount {
			discardCount++
		}
		for client.receiveResponse(t) {
		}
		client.checkResumption(t, requestsProgress)
		client.stream.Close()
		if checkEmpty(t, hub); t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	if discardCount < 500 {
		t.Errorf("discardCount=%d, expected at least 500", discardCount)
	}
}
