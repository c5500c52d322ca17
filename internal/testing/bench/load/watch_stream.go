package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	watchReopenDelay = 5 * time.Millisecond
	// progressRequestInterval applies to wide watches, as in an API server's cache.
	progressRequestInterval = time.Second
	watchCreationTimeout    = 5 * time.Minute
	// watchIdleTimeout is how long incomplete watches may receive no event before
	// their events count as missing.
	watchIdleTimeout = 30 * time.Second
)

// watchStream runs many watches on one gRPC stream of a clientv3 connection.
// It resumes them as clientv3 does. Unlike clientv3's Watcher it needs no
// goroutine per watch and makes stream restarts visible.
type watchStream struct {
	generator *Generator
	client    pb.WatchClient
	// isWide streams request progress.
	isWide bool

	mutex sync.Mutex
	// The ID of watches[i] is i+1, because ID 0 asks the server to choose.
	watches []streamWatch
	// baseRevision is the latest revision that the initial state of the checkers
	// reflects. A lagging member may replay it to a watch that starts "now".
	baseRevision int64
	// hungMeasurement is the latest one that has counted this stream as hung.
	hungMeasurement *measurement
	// createdCount counts the watches with isCreated.
	createdCount int
	// endTime is the end of the last gRPC stream that had all watches, until another has them all.
	endTime time.Time
}

type streamWatch struct {
	watchChecker
	// isCreated refers to the current gRPC stream.
	isCreated bool
	// needsCancel is set from a 'compacted' response until the watch's cancellation
	// is confirmed. The server keeps the ID in use until then.
	needsCancel bool
}

// startWatches creates all watches and waits for their confirmation.
func (g *Generator) startWatches(ctx context.Context) error {
	keyCount, watchCount, wideCount := g.config.KeyCount, g.config.WatchCount, g.config.WideWatchCount
	addStream := func(clientIndex int, watches []streamWatch) {
		if g.config.UsesLeanClient {
			g.addWatchStream(nil, watches).runOnLeanClient(g.lean.streamClients[clientIndex])
		} else {
			g.startBackground(g.addWatchStream(pb.NewWatchClient(g.streamClients[clientIndex].ActiveConnection()), watches).run)
		}
	}
	for agentIndex := range min(g.config.AgentCount, watchCount) {
		addStream(agentIndex, g.newNarrowWatches(agentIndex, g.config.AgentCount, watchCount))
	}
	for i := range wideCount {
		length := max(ScaleCount(keyCount, g.config.WideWatchShare), 1)
		firstIndex := min(i*keyCount/wideCount, keyCount-length)
		addStream(g.config.AgentCount+i, []streamWatch{{watchChecker: g.model.newWatchChecker(firstIndex, firstIndex+length, true)}})
	}
	startTime, expectedCount := time.Now(), int64(watchCount+wideCount)
	if expectedCount == 0 {
		return nil
	}
	err := wait.Until(ctx, watchCreationTimeout, "all watches are created", func() bool {
		return g.counters.createdWatches.Load() == expectedCount || g.wrongResponses.getError() != nil
	})
	g.Logf("%d watches created in %s", g.counters.createdWatches.Load(), time.Since(startTime).Round(time.Millisecond))
	return err
}

func (g *Generator) addWatchStream(client pb.WatchClient, watches []streamWatch) *watchStream {
	stream := &watchStream{generator: g, client: client, watches: watches, baseRevision: g.model.observedRevision.Load()}
	stream.isWide = len(watches) > 0 && watches[0].needsPrevious
	g.watchStreams = append(g.watchStreams, stream)
	return stream
}

// newNarrowWatches returns one agent's share of watchCount watches that partition the keys.
func (g *Generator) newNarrowWatches(agentIndex, agentCount, watchCount int) (watches []streamWatch) {
	for i := agentIndex; i < watchCount; i += agentCount {
		firstIndex := i * g.config.KeyCount / watchCount
		endIndex := max((i+1)*g.config.KeyCount/watchCount, firstIndex+1)
		watches = append(watches, streamWatch{watchChecker: g.model.newWatchChecker(firstIndex, endIndex, false)})
	}
	return watches
}

func (s *watchStream) run(ctx context.Context) {
	for {
		err := s.serveStream(ctx)
		if ctx.Err() != nil {
			return
		}
		s.recordRestart(err)
		_ = wait.Sleep(ctx, watchReopenDelay) // serveStream checks ctx.
	}
}

func (s *watchStream) recordRestart(cause error) {
	s.generator.counters.watchStreamRestarts.Add(1)
	s.generator.requestErrors.add(fmt.Errorf("watch stream: %w", cause))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.endTime.IsZero() {
		s.endTime = time.Now()
	}
	for i := range s.watches {
		s.setCreated(&s.watches[i], false)
	}
}

func (s *watchStream) setCreated(watch *streamWatch, isCreated bool) {
	if isCreated && !watch.isCreated {
		s.generator.counters.createdWatches.Add(1)
		s.createdCount++
	} else if !isCreated && watch.isCreated {
		s.generator.counters.createdWatches.Add(-1)
		s.createdCount--
	}
	watch.isCreated = isCreated
	if s.createdCount == len(s.watches) && !s.endTime.IsZero() {
		if current := s.generator.getMeasurement(s.endTime); current != nil {
			current.outage.recordResumption(s.endTime.Sub(current.startTime), time.Since(s.endTime))
		}
		s.endTime = time.Time{}
	}
}

// serveStream returns when the gRPC stream fails.
func (s *watchStream) serveStream(ctx context.Context) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.client.Watch(ctx, GetStreamOptions()...)
	if err != nil {
		return err
	}
	// Each watch is in creations at most once, so a send never blocks.
	creations := make(chan int, len(s.watches))
	for i := range s.watches {
		s.watches[i].needsCancel = false
		creations <- i
	}
	sender.Go(func() { s.sendRequests(stream, creations) })
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		compactedRevision := s.handleResponse(response, time.Now())
		if compactedRevision == 0 {
			continue
		}
		s.generator.checkCompacted(ctx, compactedRevision)
		if response.CompactRevision != 0 {
			creations <- int(response.WatchId - 1)
		}
	}
}

// sendRequests leaves errors to the receiver, which sees the same failure.
func (s *watchStream) sendRequests(stream pb.Watch_WatchClient, creations <-chan int) {
	var progressTicks <-chan time.Time
	if s.isWide {
		progressTicks = time.Tick(progressRequestInterval)
	}
	for {
		var request pb.WatchRequest
		select {
		case <-stream.Context().Done():
			return
		case i := <-creations:
			if cancellation := s.buildCancelRequest(i); cancellation != nil && stream.Send(cancellation) != nil {
				return
			}
			request.RequestUnion = &pb.WatchRequest_CreateRequest{CreateRequest: s.buildCreateRequest(i)}
		case <-progressTicks:
			request.RequestUnion = &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
		}
		if stream.Send(&request) != nil {
			return
		}
	}
}

// buildCancelRequest returns nil unless the ID of watch i must be released.
func (s *watchStream) buildCancelRequest(i int) *pb.WatchRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.watches[i].needsCancel {
		return nil
	}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: int64(i + 1)}}}
}

// buildCreateRequest starts a new watch "now", because etcd takes a minute to
// synchronize 300,000 watches that start at a past revision.
func (s *watchStream) buildCreateRequest(i int) *pb.WatchCreateRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	watch := &s.watches[i]
	request := s.generator.model.buildWatchRequest(watch.firstIndex, watch.endIndex, watch.nextRevision)
	request.WatchId, request.PrevKv, request.ProgressNotify = int64(i+1), watch.needsPrevious, watch.needsPrevious
	watch.startRevision = watch.nextRevision
	return request
}

func (m *model) buildWatchRequest(firstIndex, endIndex int, startRevision int64) *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{Key: []byte(m.formatKey(firstIndex)), StartRevision: startRevision}
	if endIndex > firstIndex+1 {
		request.RangeEnd = []byte(m.formatKey(endIndex))
	}
	return request
}

// handleResponse returns a revision that must be compacted for the response to be
// correct, or 0: the one that a canceled watch needed, or that of a missing prev_kv.
func (s *watchStream) handleResponse(response *pb.WatchResponse, receivedAt time.Time) (compactedRevision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	g, revision := s.generator, response.Header.GetRevision()
	if response.WatchId == clientv3.InvalidWatchID && !response.Created && !response.Canceled {
		for i := range s.watches {
			if watch := &s.watches[i]; watch.isCreated {
				g.wrongResponses.add(watch.checkProgress(revision))
			}
		}
		return 0
	}
	isKnownID := response.WatchId >= 1 && response.WatchId <= int64(len(s.watches))
	if isKnownID && response.Canceled && response.CompactRevision == 0 && s.watches[response.WatchId-1].needsCancel {
		s.watches[response.WatchId-1].needsCancel = false
		return 0
	}
	if !isKnownID || s.watches[response.WatchId-1].isCreated == response.Created {
		g.wrongResponses.add(fmt.Errorf("unexpected watch response: watch_id=%d, created=%t, cancel_reason=%q", response.WatchId, response.Created, response.CancelReason))
		return 0
	}
	switch watch := &s.watches[response.WatchId-1]; {
	case response.CompactRevision != 0:
		g.counters.watchResyncs.Add(1)
		compactedRevision = max(watch.nextRevision, 1)
		watch.resynchronize()
		watch.needsCancel = true
		s.setCreated(watch, false)
	case response.Canceled:
		g.wrongResponses.add(fmt.Errorf("the server canceled watch_id=%d: %q", response.WatchId, response.CancelReason))
	case response.Created:
		if watch.startRevision == 0 {
			watch.nextRevision = max(revision, s.baseRevision) + 1
		}
		s.setCreated(watch, true)
	case len(response.Events) == 0:
		g.wrongResponses.add(watch.checkProgress(revision))
	default:
		s.handleEvents(watch, response, receivedAt)
		if watch.omitsCompactedPrevious(response.Events[0]) {
			compactedRevision = watch.startRevision - 1
		}
	}
	return compactedRevision
}

func (s *watchStream) handleEvents(watch *streamWatch, response *pb.WatchResponse, receivedAt time.Time) {
	g := s.generator
	g.counters.watchEvents.Add(int64(len(response.Events)))
	for _, event := range response.Events {
		if watch.startRevision == 0 && event.Kv.GetModRevision() <= s.baseRevision {
			continue
		}
		scheduledUnixNanos, err := watch.checkEvent(g.model, event)
		g.wrongResponses.add(err)
		if scheduledAt := time.Unix(0, scheduledUnixNanos); scheduledUnixNanos != 0 {
			if current := g.getMeasurement(scheduledAt); current != nil {
				current.watchDelivery.Record(scheduledAt.Sub(current.startTime), receivedAt.Sub(scheduledAt), nil)
				current.sampler.addWatchEvent(event.Kv.GetModRevision(), receivedAt)
				s.countIfHung(current, event.Kv.GetModRevision())
			}
		}
	}
}

func (s *watchStream) checkComplete() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range s.watches {
		if err := s.watches[i].checkComplete(s.generator.model); err != nil {
			return err
		}
	}
	return nil
}

// verifyWatches waits until every watch has delivered every acknowledged write.
func (g *Generator) verifyWatches(ctx context.Context) error {
	return g.waitForEvents(ctx, len(g.watchStreams), func(i int) error { return g.watchStreams[i].checkComplete() })
}

// waitForEvents waits until checkComplete passes for each index below checkCount.
// A check that still fails when events have stopped arriving is a wrong response.
func (g *Generator) waitForEvents(ctx context.Context, checkCount int, checkComplete func(index int) error) error {
	const pollInterval = 100 * time.Millisecond
	eventCount, lastEventAt := g.counters.watchEvents.Load(), time.Now()
	for i := range checkCount {
		for err := checkComplete(i); err != nil; err = checkComplete(i) {
			if count := g.counters.watchEvents.Load(); count != eventCount {
				eventCount, lastEventAt = count, time.Now()
			}
			if time.Since(lastEventAt) > watchIdleTimeout {
				g.wrongResponses.add(fmt.Errorf("after %s without any event: %w", watchIdleTimeout, err))
				break
			}
			if err := wait.Sleep(ctx, pollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}
