package sim

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch"
)

const (
	watchClientCount = 3
	watchesPerClient = 2
)

// watchClient has one stream, which it reopens on another member as clientv3 does.
type watchClient struct {
	*simulation
	// watches is indexed by the watch ID minus 1.
	watches [watchesPerClient]clientWatch
	// server is nil while there is no stream.
	server *process
	stream *watch.Stream
	// relay is set for the client of a proxy, which then owns server and stream.
	relay *watchRelay
}

type clientWatch struct {
	start, end    []byte
	needsPrevious bool
	// isCreated is set once the current stream has confirmed the watch.
	isCreated bool
	// nextRevision is the first revision that is not received, or 0 for "from now" before the watch is created.
	nextRevision int64
	// compactedStart is the start revision if that was the member's compact revision at creation.
	compactedStart int64
}

// startWatchClient starts a client of x, or of the members if x is nil.
func (s *simulation) startWatchClient(x *proxy) {
	client := &watchClient{simulation: s}
	for i := range client.watches {
		client.watches[i] = s.drawWatch()
	}
	if x != nil {
		x.startWatchRelay(client)
	}
	s.workload.watchers = append(s.workload.watchers, client)
	s.repeat(choose[time.Duration](s, 10, 40, 200)*time.Millisecond, func() bool {
		client.poll()
		if s.faults.isStopped {
			// A slow client would make the time to catch up depend on itself.
			s.repeat(5*time.Millisecond, func() bool { client.poll(); client.pollBacklog(); return true })
		}
		return !s.faults.isStopped
	})
}

// pollBacklog adds polls for a lagging watch after the workload has ended. A poll empties one
// small queue, so the poll interval, not the member, would limit the rate of the catch-up.
func (c *watchClient) pollBacklog() {
	if !c.workload.isStopped || c.server == nil || !c.server.isRunning() || c.server.hub.Stats().LaggingWatchers == 0 {
		return
	}
	remainingCount := 4
	c.repeat(time.Millisecond, func() bool {
		c.poll()
		remainingCount--
		return remainingCount > 0
	})
}

// drawWatch starts now, within the retained history, just before it, or in the future.
func (s *simulation) drawWatch() clientWatch {
	m := &s.oracle.model
	drawn := clientWatch{needsPrevious: s.drawBool(0.6)}
	drawn.start, drawn.end = s.drawRange()
	oldest := max(1, m.compactRevision)
	drawn.nextRevision = choose(s, 0, oldest, max(1, oldest-1), s.drawRevisionBetween(oldest, m.revision), m.revision+5)
	return drawn
}

func (c *watchClient) poll() {
	if c.relay != nil {
		c.relay.poll()
		return
	}
	if c.server == nil || !c.server.isRunning() {
		c.connect()
		return
	}
	if c.now < c.server.pausedUntil {
		return
	}
	decision, _ := c.server.replica.GetDecision()
	// A member ends its streams some time after it stops serving.
	isEnding := decision.Mode >= routing.ModeForward && c.drawBool(0.2) || !c.workload.isStopped && c.drawBool(0.02)
	if isEnding {
		c.stream.Finish()
	} else if c.drawBool(0.2) {
		choose(c.simulation, c.stream.RequestProgress, c.stream.NotifyIdle)()
	}
	response := &pb.WatchResponse{}
	hasResponse, err := c.stream.Next(response)
	for ; hasResponse; hasResponse, err = c.stream.Next(response) {
		c.receive(response)
	}
	c.server.dispatcher.wake()
	if isEnding || err != nil {
		c.stream.Close()
		c.server = nil
		if c.drawBool(0.3) {
			c.watches[0] = c.drawWatch()
		}
	}
}

func (c *watchClient) connect() {
	c.server = c.chooseServer()
	if c.server == nil {
		return
	}
	c.count("watch stream opened")
	c.stream = c.server.hub.NewStream(nil)
	for i := range c.watches {
		if c.options.defect == defectResumeWatchFromNow {
			c.create(i, 0)
		} else {
			c.create(i, c.watches[i].nextRevision)
		}
	}
}

func (c *watchClient) create(index int, startRevision int64) {
	w := &c.watches[index]
	w.isCreated, w.compactedStart = false, 0
	request := &pb.WatchCreateRequest{
		WatchId: int64(index + 1), Key: w.start, RangeEnd: w.end, StartRevision: startRevision, PrevKv: w.needsPrevious, ProgressNotify: true,
	}
	if c.relay != nil {
		request.Fragment = c.drawBool(0.5)
		c.relay.submitRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
		return
	}
	if startRevision == c.server.machine.Store().CompactRevision() {
		w.compactedStart = startRevision
	}
	c.stream.Create(request)
	c.server.dispatcher.wake()
}

func (c *watchClient) receive(response *pb.WatchResponse) {
	if response.WatchId < 0 {
		for i := range c.watches {
			if w := &c.watches[i]; w.isCreated {
				c.advance(w, response.Header.Revision, nil)
			}
		}
		return
	}
	w := &c.watches[response.WatchId-1]
	switch {
	case response.CancelReason != "":
		c.advanceOverFragments(w, response.Events)
		c.skipLostValue(w, response.CancelReason)
		c.create(int(response.WatchId-1), w.nextRevision)
	case response.Canceled && response.CompactRevision == 0:
		// As after a list, the client continues from a retained revision.
		w.nextRevision = max(c.oracle.model.compactRevision, 1)
		c.create(int(response.WatchId-1), w.nextRevision)
	case response.Canceled:
		if response.CompactRevision == c.findLostStart(w).next {
			c.count("watch from a skipped revision ended")
		} else if response.CompactRevision <= w.nextRevision || response.CompactRevision > c.oracle.model.compactRevision {
			c.fail("no false compaction", "member %d ends a watch at revision %d with %v, but the compact revision is %d",
				c.server.id, w.nextRevision, response, c.oracle.model.compactRevision)
		}
		c.count("watch compacted")
		w.isCreated = false
		if c.relay != nil {
			c.relay.submitRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: response.WatchId}}})
		} else {
			c.stream.Cancel(response.WatchId)
		}
	case response.Created:
		w.isCreated = true
		if w.nextRevision == 0 {
			w.nextRevision = response.Header.Revision + 1
		}
	case len(response.Events) == 0:
		c.advance(w, response.Header.Revision, nil)
	default:
		c.counters["watch event"] += len(response.Events)
		c.advance(w, response.Events[len(response.Events)-1].Kv.ModRevision, response.Events)
	}
}

// advance checks that events are exactly w's changes up to revision.
func (c *watchClient) advance(w *clientWatch, revision int64, events []*mvccpb.Event) {
	c.checkAdvance(w, revision)
	expected := c.oracle.model.listEvents(w.start, w.end, w.nextRevision, revision)
	for i, event := range expected {
		if event.Type == mvccpb.Event_PUT && event.Kv.ModRevision == w.compactedStart {
			expected[i] = &mvccpb.Event{Kv: event.Kv} // See docs/differences.md.
		}
	}
	if revision < w.nextRevision-1 || revision > c.oracle.model.revision || !areSameEvents(events, expected, w.needsPrevious) {
		c.fail("complete watches", "member %d sends %v for the keys from %q up to %q and revisions %d to %d, expected %v",
			c.server.id, events, w.start, w.end, w.nextRevision, revision, expected)
	}
	w.nextRevision = revision + 1
}

func areSameEvents(actual, expected []*mvccpb.Event, needsPrevious bool) bool {
	return slices.EqualFunc(actual, expected, func(a, e *mvccpb.Event) bool {
		return a.Type == e.Type && isSameKeyValue(a.Kv, e.Kv) && (needsPrevious && isSameKeyValue(a.PrevKv, e.PrevKv) || !needsPrevious && a.PrevKv == nil)
	})
}

func (c *watchClient) isCurrent() bool {
	return !slices.ContainsFunc(c.watches[:], func(w clientWatch) bool {
		return w.nextRevision == 0 || len(c.oracle.model.listEvents(w.start, w.end, w.nextRevision, c.oracle.model.revision)) > 0
	})
}

// checkHistory compares all of p's retained history with the model.
func (p *process) checkHistory() {
	p.disk.SetReadHook(nil) // The check itself is exempt from transient errors.
	defer p.disk.SetReadHook(p.drawTransientError)
	store := p.machine.Store()
	query := mvcc.ChangeQuery{FromRevision: max(store.CompactRevision(), 1), Select: func([]byte) (bool, bool) { return true, true }}
	query.OnLostValue = func(keyValue *mvccpb.KeyValue, cause *mvcc.ValueError) {
		p.checkValueIsLost(cause)
		keyValue.Value = p.oracle.model.getVersion(string(cause.Key), cause.Revision).Value
	}
	for query.FromRevision <= store.Revision() {
		events, nextRevision, err := store.ReadChanges(query)
		if errors.Is(err, mvcc.ErrCorrupted) && !p.workload.isStopped {
			return // The peers that have the value may be unreachable.
		}
		if p.isLostValueError(err) && !p.canConfirmLostValues() {
			return // checkConvergence repeats the check when p can.
		}
		expected := p.oracle.model.listEvents(nil, []byte{0xff}, query.FromRevision, nextRevision-1)
		if err != nil || !areSameEvents(events, expected, true) {
			p.fail("equal history", "member %d has %v and error %v from revision %d, expected %v", p.id, events, err, query.FromRevision, expected)
		}
		query.FromRevision = nextRevision
	}
	if p.machine.Applied().Index == p.oracle.getLastIndex() {
		actual, err := store.HashKV(0)
		if expected, _ := p.oracle.reference.Store().HashKV(0); err != nil || actual != expected {
			p.fail("equal history", "member %d has HashKV %+v and error %v, expected %+v", p.id, actual, err, expected)
		}
	}
}
