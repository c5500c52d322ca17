package watch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// modelWatch checks one watch's responses against a linear scan of history.
type modelWatch struct {
	request *pb.WatchCreateRequest
	// nextRevision is where clientv3 would resume.
	nextRevision int64
	fragments    []*mvccpb.Event
	isCompacted  bool
	// compactedStart is the start revision if that was the compact revision at creation.
	compactedStart int64
	isHeld         bool
	// acceptsProgressBeforeStart is true if progress just before the start revision cannot cause an earlier event.
	acceptsProgressBeforeStart bool
}

func (w *modelWatch) scanHistory(source *fakeSource, to int64) []*mvccpb.Event {
	source.mutex.RLock()
	defer source.mutex.RUnlock()
	var expected []*mvccpb.Event
	for revision := w.nextRevision; revision <= to; revision++ {
		for _, event := range source.revisions[revision] {
			filter := pb.WatchCreateRequest_NOPUT
			if event.Type == mvccpb.Event_DELETE {
				filter = pb.WatchCreateRequest_NODELETE
			}
			if GetRange(w.request).Contains(event.Kv.Key) && !slices.Contains(w.request.Filters, filter) {
				if !w.request.PrevKv || event.Type == mvccpb.Event_PUT && revision == w.compactedStart {
					event = &mvccpb.Event{Type: event.Type, Kv: event.Kv}
				}
				expected = append(expected, event)
			}
		}
	}
	return expected
}

// advance checks that events are exactly the watch's changes up to revision.
func (w *modelWatch) advance(source *fakeSource, events []*mvccpb.Event, revision int64) error {
	expected := w.scanHistory(source, revision)
	if revision < w.nextRevision-1 || !slices.EqualFunc(events, expected, func(a, b *mvccpb.Event) bool { return proto.Equal(a, b) }) {
		return fmt.Errorf("watch %v at nextRevision=%d: revision=%d, events=%v, expected %v", w.request, w.nextRevision, revision, events, expected)
	}
	w.nextRevision = revision + 1
	return nil
}

// modelClient is the client of one stream.
type modelClient struct {
	source   *fakeSource
	stream   *Stream
	creating []*modelWatch
	watches  map[int64]*modelWatch
	response pb.WatchResponse
	counts   map[string]int
	// isConcurrent means that a compaction can run between the head of a message and its events.
	isConcurrent bool
}

func newModelClient(source *fakeSource, hub *Hub, counts map[string]int) *modelClient {
	return &modelClient{source: source, stream: hub.NewStream(nil), watches: map[int64]*modelWatch{}, counts: counts}
}

func generateKey(random *rand.Rand) string { return string(rune('a' + random.IntN(12))) }

func writeRandom(random *rand.Rand, source *fakeSource) {
	keys := []string{generateKey(random), generateKey(random), generateKey(random)}[:1+random.IntN(3)]
	var value []byte
	if random.IntN(4) > 0 {
		value = make([]byte, 1+random.IntN(200))
	}
	slices.Sort(keys)
	source.write(value, slices.Compact(keys)...)
}

func (c *modelClient) createRandom(random *rand.Rand) {
	request := &pb.WatchCreateRequest{
		Key: []byte(generateKey(random)), RangeEnd: []byte([]string{"", "", "\x00", generateKey(random)}[random.IntN(4)]),
		PrevKv: random.IntN(2) == 0, Fragment: random.IntN(2) == 0, ProgressNotify: random.IntN(2) == 0,
	}
	if random.IntN(2) == 0 {
		request.StartRevision = max(c.source.Revision()+5-random.Int64N(40), 1)
	}
	if random.IntN(4) == 0 {
		request.WatchId = random.Int64N(20)
	}
	if random.IntN(4) == 0 {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_FilterType(random.IntN(2)))
	}
	w := &modelWatch{request: request, nextRevision: request.StartRevision, isHeld: c.stream.isHolding}
	c.creating = append(c.creating, w)
	c.source.compactionMutex.RLock()
	defer c.source.compactionMutex.RUnlock()
	if request.StartRevision == c.source.CompactRevision() {
		w.compactedStart = request.StartRevision
	}
	c.sendCreation(w)
}

func (c *modelClient) sendCreation(w *modelWatch) {
	// A member examines only the revision that is current at the creation, and ignores filters.
	revision := c.source.Revision()
	unfiltered := &modelWatch{request: &pb.WatchCreateRequest{Key: w.request.Key, RangeEnd: w.request.RangeEnd}, nextRevision: revision}
	w.acceptsProgressBeforeStart = c.stream.progress.resumesAfterProgress ||
		c.stream.progress.isClientV3 && w.request.StartRevision == revision+1 && len(unfiltered.scanHistory(c.source, revision)) == 0
	c.stream.Create(w.request)
}

// sendRandom sends one random request.
func (c *modelClient) sendRandom(random *rand.Rand) {
	switch random.IntN(6) {
	case 0, 1:
		c.createRandom(random)
	case 2:
		if ids := slices.Sorted(maps.Keys(c.watches)); len(ids) > 0 {
			c.stream.Cancel(ids[random.IntN(len(ids))])
		}
	case 3:
		c.stream.NotifyIdle()
	default:
		c.stream.RequestProgress()
	}
}

// receive checks one response and reports whether there was one.
func (c *modelClient) receive(t *testing.T) bool {
	hasResponse, err := c.stream.Next(&c.response)
	if err != nil {
		c.reopen(t, err)
	}
	if !hasResponse {
		return false
	}
	if err := c.checkResponse(&c.response); err != nil {
		t.Errorf("%v\nresponse: %v", err, &c.response)
		return false
	}
	return true
}

// reopen replaces a stream that has failed, which requires that the store lacks its first response.
func (c *modelClient) reopen(t *testing.T, cause error) {
	c.stream.mutex.Lock()
	revision := c.stream.queue.getResponses()[0].firstRevision
	c.stream.mutex.Unlock()
	reader := c.stream.reader
	isTrimmedInside := (reader.position.offset > 0 || c.isConcurrent && reader.Len() > 0) && revision < c.source.CompactRevision()
	if !isTrimmedInside && revision >= c.source.firstAvailable {
		t.Errorf("the stream failed at the available revision %d: %v", revision, cause)
	}
	c.stream.Close()
	c.stream, c.creating, c.watches = c.stream.hub.NewStream(nil), nil, map[int64]*modelWatch{}
}

func (c *modelClient) checkResponse(response *pb.WatchResponse) error {
	w, revision := c.watches[response.WatchId], response.Header.Revision
	switch {
	case response.Created:
		created, request := c.creating[0], c.creating[0].request
		c.creating = c.creating[1:]
		isValid := !GetRange(request).IsEmpty() && (request.WatchId == 0 || c.watches[request.WatchId] == nil)
		if response.Canceled == isValid || w != nil {
			return fmt.Errorf("wrong answer to %v", request)
		}
		if isValid {
			w = created
			if w.nextRevision == 0 {
				w.nextRevision = revision + 1
			}
			c.watches[response.WatchId] = w
		}
	case response.WatchId == noWatchID:
		c.counts["progress"]++
		for _, w := range c.watches {
			if !w.isCompacted {
				if err := w.advance(c.source, nil, revision); err != nil {
					return err
				}
			}
		}
	case w != nil && response.Canceled && response.CompactRevision == 0:
		delete(c.watches, response.WatchId)
	case w == nil || w.isCompacted:
		return errors.New("response for an inactive watch")
	case response.Canceled:
		c.counts["compacted"]++
		w.isCompacted = true
		if w.nextRevision >= response.CompactRevision || response.CompactRevision > c.source.CompactRevision() {
			return fmt.Errorf("false compaction at nextRevision=%d", w.nextRevision)
		}
	case w.isHeld && len(response.Events) > 0:
		return errors.New("events for a held watch")
	case response.Fragment:
		c.counts["fragment"]++
		w.fragments = append(w.fragments, response.Events...)
		if !w.request.Fragment {
			return errors.New("fragment was not requested")
		}
	default:
		c.counts["events"] += len(response.Events)
		events := append(w.fragments, response.Events...)
		w.fragments = nil
		return w.advance(c.source, events, revision)
	}
	return nil
}

// checkComplete requires that every watch has all its events, and then that a
// progress request is answered.
func (c *modelClient) checkComplete(t *testing.T) {
	// A call that only drops discarded responses returns none, but makes room and thereby schedules a replay.
	for runSteps(t, c.stream.hub); c.receive(t) || c.stream.hub.replays.hasStreams(); runSteps(t, c.stream.hub) {
	}
	revision, activeCount, hasFutureStart, hasExemptStart := c.source.Revision(), 0, false, false
	for _, w := range c.watches {
		if w.isCompacted {
			continue
		}
		activeCount++
		isExempt := w.request.StartRevision == revision+1 && w.acceptsProgressBeforeStart
		hasFutureStart, hasExemptStart = hasFutureStart || w.request.StartRevision > revision && !isExempt, hasExemptStart || isExempt
		if missing := w.scanHistory(c.source, revision); len(missing) > 0 {
			t.Errorf("watch %v misses %v", w.request, missing)
		}
	}
	c.stream.RequestProgress()
	if hasResponse, expected := c.receive(t), activeCount > 0 && !hasFutureStart; hasResponse != expected {
		t.Errorf("progress answered=%t, expected %t", hasResponse, expected)
	} else if hasResponse && hasExemptStart {
		c.counts["progress before a start"]++
	}
}

func checkEmpty(t *testing.T, hub *Hub) {
	t.Helper()
	if stats := hub.Stats(); stats.Streams+stats.Watchers != 0 || stats.LaggingWatchers != 0 || stats.QueuedBytes != 0 || hub.watcherBytes.Load() != 0 || !hub.live.isEmpty() {
		t.Errorf("hub is not empty after every stream was closed: %+v", stats)
	}
	runSteps(t, hub) // A scan drops its ended readers at its next step.
	if count := hub.probes.backlogCount.Load(); count != 0 {
		t.Errorf("backlogCount=%d after every stream was closed", count)
	}
	buckets := &hub.buckets
	rowCounts := []int{countRows(&hub.watchers), countRows(&buckets.rows), countRows(&buckets.small), countRows(&buckets.medium), countRows(&buckets.large), countRows(&buckets.oversized)}
	if slices.Min(rowCounts) != 0 || slices.Max(rowCounts) != 0 {
		t.Errorf("rowCounts=%v after every stream was closed", rowCounts)
	}
}

func countRows[ID ~uint32, Row any](rows *table[ID, Row]) int {
	return int(rows.lastID) - len(rows.freeIDs)
}

func newSmallHub(random *rand.Rand, source *fakeSource, fetch func(context.Context, []byte) ([]byte, error)) *Hub {
	return NewHub(Config{
		Source: source, FetchRemote: fetch, MaxStreamBytes: 500 << random.IntN(8), MaxTotalBytes: 5000 << random.IntN(10),
		MaxResponseBytes: 300 << random.IntN(5), MaxFragmentBytes: 400, MaxStepChanges: 1 + random.IntN(20), MaxStepBytes: 100 << random.IntN(5),
	})
}

// modelOptions adds behavior to runModel.
type modelOptions struct {
	causesEvictions bool
	// interruptsProbes runs random operations, other probes included, during a probe, and delays the probes after the insertions.
	interruptsProbes bool
	// holdsWatches creates some watches as held, and releases them later.
	holdsWatches bool
}

func runModel(t *testing.T, seed uint64, options modelOptions, counts map[string]int) {
	random, source := rand.New(rand.NewPCG(seed, 0)), newFakeSource()
	fetch, isPeerDown := newRemoteFetcher(source), false
	hub := newSmallHub(random, source, func(ctx context.Context, request []byte) ([]byte, error) {
		if isPeerDown {
			return nil, errors.New("peer is down")
		}
		counts["remote"]++
		return fetch(ctx, request)
	})
	clients := []*modelClient{newModelClient(source, hub, counts), newModelClient(source, hub, counts), newModelClient(source, hub, counts)}
	if options.causesEvictions {
		hub.config.MaxExcessCost = -1 // Every step above its budget evicts.
		for i := range 90 {
			clients[i%len(clients)].createRandom(random)
		}
	}
	runOperation := func() {
		clientIndex := random.IntN(len(clients))
		client := clients[clientIndex]
		if options.holdsWatches {
			client.holdOrRelease(random)
		}
		if seed%3 != 0 { // The log is only a hint, and would hide the mistakes of probes.
			hub.probes.changeLog = changeLog{}
		}
		switch choice := random.IntN(200); {
		case choice < 40:
			writeRandom(random, source)
		case choice < 70:
			unverifiedCount := countUnverified(hub)
			hub.Dispatch()
			counts["dispatched to unverified"] += unverifiedCount - countUnverified(hub)
		case choice < 90 && options.interruptsProbes:
			hub.runInsertionStep()
		case choice < 110:
			if _, err := hub.Replay(t.Context()); err != nil && !isPeerDown {
				t.Fatal(err)
			}
		case choice < 155:
			for i := random.IntN(12); i >= 0 && client.receive(t); i-- {
			}
		case choice < 193:
			unverifiedCount := countUnverified(hub)
			client.sendRandom(random)
			counts["canceled unverified"] += unverifiedCount - countUnverified(hub)
		case choice < 195:
			source.compact(source.Revision() - random.Int64N(30))
		case choice < 197: // a catch-up skips history
			for range random.IntN(20) {
				writeRandom(random, source)
			}
			source.firstAvailable, source.trimRevision = source.Revision()+1, source.compactRevision
		case choice < 199:
			isPeerDown, source.requiresScan = random.IntN(3) == 0, random.IntN(3) == 0
		default:
			for client.stream.Finish(); client.receive(t); {
			}
			client.stream.Close()
			clients[clientIndex] = newModelClient(source, hub, counts)
		}
	}
	if depth := 0; options.interruptsProbes {
		source.interruptProbe = func() {
			depth++
			for i := random.IntN(12); i > 0 && depth <= 2; i-- {
				runOperation()
			}
			depth--
		}
	}
	for range 600 {
		runOperation()
	}
	isPeerDown, source.interruptProbe = false, nil
	if options.causesEvictions {
		endEviction(t, hub)
	}
	for _, client := range clients {
		client.releaseHeld()
		client.checkComplete(t)
		client.stream.Close()
	}
	counts["evictions"] += int(hub.Stats().Evictions)
	counts["seeks"] += source.seekCount
	counts["unloads"] += int(hub.Stats().Unloads)
	counts["demotions"] += int(hub.Stats().Demotions)
	checkEmpty(t, hub)
}

func TestRandomOperationsMatchLinearScan(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(400) {
		runModel(t, seed, modelOptions{}, counts)
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	t.Log(counts)
	for _, name := range []string{"events", "progress", "compacted", "fragment", "remote", "seeks", "demotions", "unloads"} {
		if counts[name] < 100 {
			t.Errorf("only %d cases of %q were checked", counts[name], name)
		}
	}
}

// The writer, the dispatcher, the replay workers and the clients run at once, so
// this also checks progress under heavy writes (etcd-io/etcd#15220) and compaction
// past a saturated stream (etcd-io/etcd#17529).
func TestConcurrentOperationsMatchLinearScan(t *testing.T) {
	for seed := range uint64(8) {
		random, source := rand.New(rand.NewPCG(seed, 0)), newFakeSource()
		hub := newSmallHub(random, source, nil)
		ctx, cancel := context.WithCancel(t.Context())
		var background, foreground sync.WaitGroup
		background.Go(func() { hub.RunReplay(ctx) })
		writes := make(chan struct{})
		background.Go(func() {
			for range writes {
				writeRandom(random, source)
				hub.Dispatch()
				if random.IntN(200) == 0 {
					source.compact(source.Revision() - 20)
				}
			}
		})
		var clients []*modelClient
		for i := range uint64(4) {
			client, random := newModelClient(source, hub, map[string]int{}), rand.New(rand.NewPCG(seed, i+1))
			client.isConcurrent = true
			clients = append(clients, client)
			foreground.Go(func() {
				for range 200 {
					writes <- struct{}{}
					client.sendRandom(random)
					for i := random.IntN(60); i > 0 && client.receive(t); i-- {
					}
				}
			})
		}
		foreground.Wait()
		close(writes)
		cancel()
		background.Wait()
		for _, client := range clients {
			client.checkComplete(t)
			client.stream.Close()
		}
		checkEmpty(t, hub)
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
}

func TestProgressBeforeAStartMatchesTheModel(t *testing.T) {
	for name, markStream := range map[string]func(*Stream){"3.5": (*Stream).MarkClientV3, "3.7": (*Stream).MarkResumptionAfterProgress} {
		counts := map[string]int{}
		for seed := range uint64(500) {
			random := rand.New(rand.NewPCG(seed, 0))
			source, stream := newTestStream(Config{})
			markStream(stream)
			client := &modelClient{source: source, stream: stream, watches: map[int64]*modelWatch{}, counts: counts}
			for range 4 {
				writeRandom(random, source)
				client.createRandom(random)
				client.checkComplete(t)
			}
		}
		if counts["progress before a start"] == 0 {
			t.Errorf("%s: no seed has progress before a start", name)
		}
	}
}
