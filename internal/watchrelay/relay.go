// Package watchrelay serves a client's watch stream from a series of upstream streams.
// The client keeps its watch IDs, and sees no gap, duplicate or repeated "created" response.
package watchrelay

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// progressInterval keeps the resume revisions of idle watches ahead of compactions.
	progressInterval = time.Second
	// maxPendingCreations bounds the create requests that an upstream has not answered.
	maxPendingCreations = 64
	// maxProgressRequests bounds the client's unanswered progress requests.
	maxProgressRequests = 16
	// noWatchID is the watch ID of a rejection, and of progress for a whole stream.
	noWatchID = -1
	// reasonDuplicateID is etcd's text.
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
)

var (
	// ErrRestart is returned by Run if the same upstream can serve the next call of Run.
	ErrRestart            = errors.New("a watch must resume at the compact revision")
	errUnexpectedCreation = errors.New("the upstream answered a create request that was not sent")
)

// Relay is the state of one client stream. Only Submit may be concurrent with Run.
type Relay struct {
	send     func(*pb.WatchResponse) error
	requests chan *pb.WatchRequest
	// watches has the client's IDs as keys. A compacted watch remains until the client cancels it.
	watches map[int64]*watch
	nextID  int64
	// creating, unless nil, is the watch whose "created" response the client awaits.
	creating      *watch
	progressCount int
	// header is that of the latest upstream response.
	header *pb.ResponseHeader
	// sentRevision is the highest revision that the client has seen. No progress may be below it.
	sentRevision int64
}

// Handover describes the watches that a client has created before a Relay takes its stream.
type Handover struct {
	// Watches have the client's IDs, and start at their first undelivered revisions.
	Watches []*pb.WatchCreateRequest
	// NextID is the lowest ID that a new watch may be assigned.
	NextID int64
	// Revision is the highest revision of the events that were delivered.
	Revision int64
}

// New returns a Relay that passes the client's responses to send.
func New(handover Handover, send func(*pb.WatchResponse) error) *Relay {
	r := &Relay{
		send: send, requests: make(chan *pb.WatchRequest), watches: make(map[int64]*watch), nextID: handover.NextID,
		header: &pb.ResponseHeader{Revision: handover.Revision}, sentRevision: handover.Revision,
	}
	for _, request := range handover.Watches {
		r.watches[request.WatchId] = &watch{request: request, id: request.WatchId, nextRevision: request.StartRevision}
	}
	return r
}

// Submit waits until Run takes the client's request, or ctx ends.
func (r *Relay) Submit(ctx context.Context, request *pb.WatchRequest) error {
	select {
	case r.requests <- request:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// upstream is the state of one call of Run.
type upstream struct {
	*Relay
	stream pb.Watch_WatchClient
	// unsent and pending await their create requests and their "created" responses, in order.
	unsent, pending []*watch
	// active has the upstream's IDs as keys. They differ from the client's, because no request can name ID 0.
	active map[int64]*watch
	lastID int64
}

// Run serves the client from a new stream of client, until that fails, send fails or ctx ends.
func (r *Relay) Run(ctx context.Context, client pb.WatchClient) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := client.Watch(ctx)
	if err != nil {
		return err
	}
	u := &upstream{Relay: r, stream: stream, active: make(map[int64]*watch)}
	u.unsent = slices.DeleteFunc(slices.Collect(maps.Values(r.watches)), func(w *watch) bool { return w.isCompacted })
	if r.creating != nil {
		u.unsent = append(u.unsent, r.creating)
	}
	responses := make(chan *pb.WatchResponse)
	go func() { cancel(receiveResponses(ctx, stream, responses)) }()
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for err == nil {
		u.sendCreations()
		// A request may name the watch that the previous one creates.
		var requests <-chan *pb.WatchRequest
		if len(u.pending) == 0 {
			requests = r.requests
		}
		select {
		case request := <-requests:
			err = u.handleRequest(request)
		case response := <-responses:
			err = u.handleResponse(response)
		case <-ticker.C:
			u.requestProgress()
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

func receiveResponses(ctx context.Context, stream pb.Watch_WatchClient, responses chan<- *pb.WatchResponse) error {
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case responses <- response:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendRequest ignores a failure, which Recv reports with its status.
func (u *upstream) sendRequest(request *pb.WatchRequest) { _ = u.stream.Send(request) }

func (u *upstream) requestProgress() {
	u.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

func (u *upstream) sendCreations() {
	for ; len(u.unsent) > 0 && len(u.pending) < maxPendingCreations; u.unsent = u.unsent[1:] {
		u.lastID++
		u.pending = append(u.pending, u.unsent[0])
		u.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: u.unsent[0].restart(u.lastID)}})
	}
}

func (u *upstream) handleRequest(request *pb.WatchRequest) error {
	switch create, cancel := request.GetCreateRequest(), request.GetCancelRequest(); {
	case create != nil && create.WatchId != 0 && u.watches[create.WatchId] != nil:
		return u.send(&pb.WatchResponse{Header: u.header, WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reasonDuplicateID})
	case create != nil:
		u.creating = &watch{request: create}
		u.unsent = append(u.unsent, u.creating)
	case cancel != nil && u.watches[cancel.WatchId] != nil:
		w := u.watches[cancel.WatchId]
		if delete(u.watches, w.id); u.active[w.upstreamID] == w {
			delete(u.active, w.upstreamID)
			u.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: w.upstreamID}}})
		}
		return u.send(&pb.WatchResponse{Header: u.header, WatchId: w.id, Canceled: true})
	case request.GetProgressRequest() != nil && len(u.active) > 0:
		u.progressCount = min(u.progressCount+1, maxProgressRequests)
		u.requestProgress()
	}
	return nil
}

func (u *upstream) handleResponse(response *pb.WatchResponse) error {
	u.header = response.Header
	w := u.active[response.WatchId]
	switch {
	case response.Created:
		return u.handleCreation(response)
	case response.WatchId == noWatchID:
		return u.handleProgress(response)
	case w == nil:
		return nil
	case response.CompactRevision > w.minStartRevision && response.CompactRevision <= w.nextRevision:
		w.minStartRevision = response.CompactRevision
		return ErrRestart
	case response.CompactRevision != 0:
		w.isCompacted = true
	case response.Canceled:
		delete(u.watches, w.id)
		delete(u.active, w.upstreamID)
	case len(response.Events) > 0:
		if !w.filterEvents(response) {
			return nil
		}
		u.sentRevision = max(u.sentRevision, response.Events[len(response.Events)-1].Kv.ModRevision)
	case !w.recordProgress(response.Header.GetRevision()):
		return nil
	}
	response.WatchId = w.id
	return u.send(response)
}

func (u *upstream) handleCreation(response *pb.WatchResponse) error {
	if len(u.pending) == 0 {
		return errUnexpectedCreation
	}
	w := u.pending[0]
	if u.pending = u.pending[1:]; !response.Canceled {
		u.active[w.upstreamID] = w
	}
	if w != u.creating {
		if !response.Canceled {
			return nil
		}
		delete(u.watches, w.id)
		return u.send(&pb.WatchResponse{Header: response.Header, WatchId: w.id, Canceled: true, CancelReason: response.CancelReason})
	}
	if u.creating = nil; !response.Canceled {
		u.addWatch(w, response.Header.GetRevision())
		response.WatchId = w.id
	}
	return u.send(response)
}

// addWatch assigns the ID that etcd would to w, which was created at revision.
func (r *Relay) addWatch(w *watch, revision int64) {
	if w.id = w.request.WatchId; w.id == 0 {
		for r.watches[r.nextID] != nil {
			r.nextID++
		}
		w.id = r.nextID
		r.nextID++
	}
	if w.nextRevision = w.request.StartRevision; w.nextRevision == 0 {
		w.nextRevision = revision + 1
	}
	r.watches[w.id], r.sentRevision = w, max(r.sentRevision, revision)
}

func (u *upstream) handleProgress(response *pb.WatchResponse) error {
	revision := response.Header.GetRevision()
	for _, w := range u.active {
		w.recordProgress(revision)
	}
	if u.progressCount == 0 || len(u.pending) > 0 || revision < u.sentRevision {
		return nil
	}
	u.progressCount, u.sentRevision = u.progressCount-1, revision
	return u.send(response)
}
