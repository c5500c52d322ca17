package load

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
)

// agentWatch checks the responses of one clientv3 watch, and outlives it.
type agentWatch interface {
	// skipIdleRevisions advances the start revision over revisions that are known
	// to have no event, as a starting agent does by reading its keys.
	skipIdleRevisions()
	buildCreateRequest() *pb.WatchCreateRequest
	// handleResponse returns a revision that must be compacted for the response to be correct, or 0.
	handleResponse(response clientv3.WatchResponse, receivedAt time.Time) (compactedRevision int64)
}

// runWatch creates the watch again whenever clientv3 ends it. It sends to created once.
func (a *agent) runWatch(watch agentWatch, created chan<- struct{}) {
	g := a.generator
	for ctx := a.client.Ctx(); ctx.Err() == nil; {
		request, delay := watch.buildCreateRequest(), retryDelay
		for response := range a.client.Watch(ctx, string(request.Key),
			clientv3.WithRange(string(request.RangeEnd)), clientv3.WithRev(request.StartRevision), clientv3.WithCreatedNotify()) {
			if response.Canceled && response.CompactRevision == 0 {
				if ctx.Err() == nil {
					g.requestErrors.add(fmt.Errorf("watch: %w", response.Err()))
				}
			} else if revision := watch.handleResponse(response, time.Now()); revision != 0 {
				g.checkCompacted(ctx, revision)
				delay = watchReopenDelay
			} else if response.Created && created != nil {
				created <- struct{}{}
				created = nil
			}
		}
		_ = wait.Sleep(ctx, delay) // The loop's condition checks ctx.
	}
}

// narrowWatch applies the checks of stream.watches[index] to a clientv3 watch.
type narrowWatch struct {
	stream *watchStream
	index  int
}

func (w narrowWatch) skipIdleRevisions() {
	w.stream.mutex.Lock()
	defer w.stream.mutex.Unlock()
	watch, model := &w.stream.watches[w.index], w.stream.generator.model
	if watch.nextRevision == 0 {
		return
	}
	// A write up to revision is either pending or part of its key's state.
	revision := model.observedRevision.Load()
	for i, delivered := range watch.versions {
		if state := model.getState(watch.firstIndex + i); state.hasPendingWrite() || state.keyVersion != delivered {
			return
		}
	}
	watch.nextRevision = max(watch.nextRevision, revision+1)
}

func (w narrowWatch) buildCreateRequest() *pb.WatchCreateRequest {
	w.stream.mutex.Lock()
	w.stream.setCreated(&w.stream.watches[w.index], false)
	w.stream.mutex.Unlock()
	return w.stream.buildCreateRequest(w.index)
}

func (w narrowWatch) handleResponse(response clientv3.WatchResponse, receivedAt time.Time) int64 {
	if response.Created {
		// clientv3 resumes a watch without events at the revision of its creation, not after it.
		response.Header = &pb.ResponseHeader{Revision: response.Header.GetRevision() - 1}
	}
	return w.stream.handleResponse(&pb.WatchResponse{
		WatchId: int64(w.index + 1), Header: response.Header, Events: response.Events,
		Created: response.Created, Canceled: response.Canceled, CompactRevision: response.CompactRevision,
	}, receivedAt)
}
