// Package watchrelay serves a client's watch or keepalive stream from a series of upstream streams.
// The client keeps its watch IDs, and sees no gap, duplicate or repeated "created" response.
// Relay and Renewals have no goroutine or clock; a Driver runs them.
package watchrelay

import (
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

const (
	// Progress requests advance idle watches and reveal an unresponsive member. All relays of a member send it about
	// progressRequestRate of them per second. See journal/proxy-streams.md.
	progressRequestRate = 2000
	minProgressInterval = time.Second
	maxProgressInterval = 10 * time.Second
	// From fleetStreamCount streams on a member, a relay whose owner probes idle connections uses maxProgressInterval.
	fleetStreamCount = 1000
	// A client waits while maxPendingRequests requests are queued, or create requests are unanswered.
	maxPendingRequests = 256
	// maxPendingCreations watches resume in one round trip.
	maxPendingCreations = 4096
	// maxProgressRequests bounds the client's unanswered progress requests.
	maxProgressRequests = 16
	// noWatchID is the watch ID of a rejection, and of progress for a whole stream.
	noWatchID = -1
	// reasonDuplicateID is etcd's text.
	reasonDuplicateID    = "mvcc: duplicate watch ID provided on the WatchStream"
	reasonTooManyWatches = "etcdserver: too many requests: watches fill their share of the proxy's memory"
	// unavailableReasonPrefix starts the cancel_reason of a member that could not confirm a denial.
	unavailableReasonPrefix = "rpc error: code = Unavailable "
)

// Budget limits the memory of watches.
type Budget interface {
	TryReserve(byteCount int64) bool
	Release(byteCount int64)
}

// Config holds the parameters of New.
type Config struct {
	// Send passes the concatenation of head and events to the client as one response. It must not retain events.
	Send     func(head, events []byte) error
	Handover resume.Handover
	// Budget, unless nil, pays for the watches that the client creates, until Relay.Close.
	Budget Budget
	// GetSeenRevision, unless nil, returns the highest revision that the client has seen in other calls.
	GetSeenRevision func() int64
	// SetIdleTimeout, unless nil, learns how often each stream of the upstream member may probe it.
	SetIdleTimeout func(time.Duration)
	// MayReportEarlyProgress, unless nil, reports whether the upstream's progress for the whole stream can precede events that it covers.
	// The client still gets the progress that it requests, but no watch advances by it.
	MayReportEarlyProgress func() bool
	// IsClientV3 has the effect of watch.Stream.MarkClientV3.
	IsClientV3 bool
	// ResumesAfterProgress has the effect of watch.Stream.MarkResumptionAfterProgress.
	ResumesAfterProgress bool
}

// Relay is the Protocol of a watch stream. It does not decode or copy events.
type Relay struct {
	upstreamState
	config Config
	// watches has the client's IDs as keys. A compacted watch remains until the client cancels it.
	watches map[int64]*watch
	nextID  int64
	// creating has the watches whose "created" responses the client awaits, in order.
	creating []*watch
	// fragmented is the watch whose last fragment the client awaits, or nil. It must get
	// no other response meanwhile, because clientv3 discards either that or the fragments.
	fragmented *watch
	// progressCount requests of the client are unanswered. A response below
	// minProgressRevision was sent before the last of them arrived.
	progressCount       int
	minProgressRevision int64
	// streamCount is the number of watch streams that the latest upstream member has reported.
	streamCount uint32
	// progressAge is the time since the last periodic progress request.
	progressAge time.Duration
	// header is that of the latest upstream response.
	header *pb.ResponseHeader
	// sentRevision is the highest revision that the client has seen on this stream. No progress may be below it.
	sentRevision int64
	// seenRevision is the one that it had seen elsewhere at its last request. After a restore it can be too high.
	seenRevision int64
	// isProgressSplit is set once clientv3 has received a cancellation.
	isProgressSplit bool
	// allowsEarlyProgress is set if the client is another Relay, and its requests satisfy AllowsEarlyProgress.
	allowsEarlyProgress bool
}

// upstreamState is the part of a Relay that Restart replaces.
type upstreamState struct {
	requestQueue
	// unsent and pending await their create requests and their "created" responses, in order.
	unsent, pending []*watch
	// deferred are created after the last fragment of Relay.fragmented.
	deferred []*watch
	// active has the upstream's IDs as keys. They differ from the client's, because no request can name ID 0.
	active map[int64]*watch
	// The upstream's IDs up to lastID were requested, and those up to createdID answered.
	lastID, createdID int64
	// The active watches with IDs up to progressID are complete up to progressRevision.
	progressID, progressRevision int64
	// pendingResponseCount progress requests have no response. earlyCount of them
	// precede the latest "created" response, which has createdRevision.
	pendingResponseCount, earlyCount int
	createdRevision                  int64
	// maxStartRevision is the largest upstreamStartRevision of the active watches, or only an
	// upper bound of it if the watch maxStartID is no longer active.
	maxStartID, maxStartRevision int64
}

// New returns a Relay that is ready for its first upstream.
func New(config Config) *Relay {
	handover := config.Handover
	config.Handover = resume.Handover{}
	r := &Relay{
		config: config, watches: make(map[int64]*watch), nextID: handover.NextID,
		header: &pb.ResponseHeader{Revision: handover.Revision}, sentRevision: handover.Revision, isProgressSplit: handover.IsProgressSplit,
		progressCount: handover.ProgressCount, minProgressRevision: handover.MinProgressRevision, seenRevision: handover.MinProgressRevision,
	}
	for _, w := range handover.Watches {
		r.watches[w.Request.WatchId] = &watch{
			request: w.Request, id: w.Request.WatchId, nextRevision: w.Request.StartRevision,
			isClientV3: w.IdleRevision != 0, idleRevision: w.IdleRevision, hasEarlierEvent: w.HasEarlierEvent,
		}
	}
	r.Restart()
	return r
}

// Close returns the memory of all watches to the Budget. No other method may follow.
func (r *Relay) Close() {
	for _, w := range slices.AppendSeq(r.creating, maps.Values(r.watches)) {
		r.releaseWatch(w)
	}
}

// SendFinalProgress sends clientv3 the progress that watch.Stream.Finish would.
func (r *Relay) SendFinalProgress() error {
	for _, w := range r.active {
		r.applyProgress(w)
	}
	for _, w := range r.watches {
		needsProgress := !w.isCompacted && (w.request.ProgressNotify || w.hasEarlierEvent && w.lastEventRevision == 0)
		if revision := w.nextRevision - 1; needsProgress && r.fragmented == nil && revision > w.lastEventRevision && revision >= w.request.StartRevision {
			header := proto.CloneOf(r.header)
			header.Revision = revision
			if err := r.sendResponse(&pb.WatchResponse{Header: header, WatchId: w.id}, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// Restart creates every watch again.
func (r *Relay) Restart() {
	for _, w := range r.active {
		r.applyProgress(w)
	}
	r.upstreamState = upstreamState{active: make(map[int64]*watch)}
	for _, id := range slices.Sorted(maps.Keys(r.watches)) {
		if w := r.watches[id]; !w.isCompacted {
			r.unsent = append(r.unsent, w)
		}
	}
	r.unsent = append(r.unsent, r.creating...)
	if r.fragmented != nil {
		r.unsent, r.deferred = []*watch{r.fragmented}, slices.DeleteFunc(r.unsent, func(w *watch) bool { return w == r.fragmented })
	}
	r.sendCreations()
}

func (r *Relay) sendRequest(request *pb.WatchRequest) {
	fields := appendVarintField(nil, minRevisionField, max(r.sentRevision, r.seenRevision))
	request.ProtoReflect().SetUnknown(appendVarintField(fields, earlyProgressField, 1))
	r.queueRequest(request)
}

// RequestProgress advances the idle watches. The client does not get the response.
func (r *Relay) RequestProgress() {
	if r.isProgressSplit && r.progressCount == 0 && r.streamCount > 0 {
		// A request that the member has dropped would count for ever. Only etcd needs the exact count.
		r.pendingResponseCount = 0
	}
	if len(r.active) > 0 && len(r.requests) < 2*maxPendingRequests {
		r.pendingResponseCount = min(r.pendingResponseCount+1, maxPendingRequests)
		r.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	}
}

// requestPeriodicProgress is called once in each getProgressInterval. An owner with
// Config.SetIdleTimeout finds an unresponsive member for less, because any data replaces its probe.
func (r *Relay) requestPeriodicProgress() {
	r.progressAge += r.getProgressInterval()
	if r.config.SetIdleTimeout == nil || r.streamCount < fleetStreamCount || r.progressCount > 0 || r.progressAge >= maxProgressInterval {
		r.progressAge = 0
		r.RequestProgress()
	}
}

// forwardProgressRequest sends one of the client's requests. A split answer takes one response for each watch, so
// only one is awaited at a time. If the upstream drops that request, the next periodic one replaces it.
func (r *Relay) forwardProgressRequest() {
	if r.progressCount > 0 && (!r.isProgressSplit || r.pendingResponseCount == 0) {
		r.RequestProgress()
	}
}

func (r *Relay) getProgressInterval() time.Duration {
	return min(max(r.getProbeInterval(), minProgressInterval), maxProgressInterval)
}

func (r *Relay) getProbeInterval() time.Duration {
	return time.Duration(r.streamCount) * time.Second / progressRequestRate
}

func (r *Relay) sendCreations() {
	for ; len(r.unsent) > 0 && len(r.pending) < maxPendingCreations; r.lastID++ {
		w := takeFirst(&r.unsent)
		r.pending = append(r.pending, w)
		r.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: w.restart(r.lastID + 1)}})
	}
}

func takeFirst(queue *[]*watch) (first *watch) {
	first, (*queue)[0], *queue = (*queue)[0], nil, (*queue)[1:]
	return first
}

// cancelUpstream ends the upstream's copy of w, whose later responses are dropped.
func (r *Relay) cancelUpstream(w *watch) {
	if r.active[w.upstreamID] == w {
		delete(r.active, w.upstreamID)
		r.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: w.upstreamID}}})
	}
}

// removeWatch precedes each cancellation that the client gets.
func (r *Relay) removeWatch(w *watch) {
	r.isProgressSplit = r.config.IsClientV3
	delete(r.watches, w.id)
	r.releaseWatch(w)
}

func (r *Relay) releaseWatch(w *watch) {
	if w.isReserved {
		r.config.Budget.Release(w.getByteCount())
	}
}

func (r *Relay) sendResponse(response *pb.WatchResponse, events []byte) error {
	if r.fragmented != nil && !response.Fragment {
		r.fragmented, r.unsent, r.deferred = nil, append(r.unsent, r.deferred...), nil
		r.sendCreations()
	}
	head, err := proto.Marshal(response)
	if err != nil {
		return err
	}
	return r.config.Send(head, events)
}

func (r *Relay) sendRejection(reason string) error {
	return r.sendResponse(&pb.WatchResponse{Header: r.header, WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason}, nil)
}

// HandleRequest implements Protocol.
func (r *Relay) HandleRequest(data []byte) (bool, error) {
	if len(r.pending) >= maxPendingRequests || len(r.requests) >= maxPendingRequests || r.fragmented != nil {
		return false, nil
	}
	var request pb.WatchRequest
	if err := decodeMessage(data, &request); err != nil {
		return false, err
	}
	r.seenRevision, _ = ReadMinRevision(data)
	if r.config.GetSeenRevision != nil {
		r.seenRevision = max(r.seenRevision, r.config.GetSeenRevision())
	}
	r.allowsEarlyProgress = AllowsEarlyProgress(data)
	switch cancel := request.GetCancelRequest(); {
	case request.GetCreateRequest() != nil:
		// The client may be another Relay, whose extensions decodeMessage has discarded.
		if wire.FindField(data, createRequestField, resume.MarkField).Varint != 0 {
			resume.Mark(request.GetCreateRequest())
		}
		idle := wire.FindField(data, createRequestField, resume.IdleRevisionField)
		return r.createWatch(&watch{request: request.GetCreateRequest(), isClientV3: r.config.IsClientV3 || idle.Number != 0, idleRevision: int64(idle.Varint)})
	case len(r.pending) > 0:
		// The request may concern a watch that an earlier one creates.
		return false, nil
	case cancel != nil && r.watches[cancel.WatchId] != nil:
		return true, r.cancelWatch(r.watches[cancel.WatchId])
	case request.GetProgressRequest() != nil && len(r.active) > 0:
		r.progressCount, r.minProgressRevision = min(r.progressCount+1, maxProgressRequests), r.seenRevision
		r.forwardProgressRequest()
	}
	return true, nil
}

func (r *Relay) createWatch(w *watch) (isHandled bool, err error) {
	if budget := r.config.Budget; budget != nil {
		w.isReserved = budget.TryReserve(w.getByteCount())
		if !w.isReserved && len(r.creating) > 0 {
			return false, nil
		} else if !w.isReserved {
			return true, r.sendRejection(reasonTooManyWatches)
		}
	}
	r.creating, r.unsent = append(r.creating, w), append(r.unsent, w)
	r.sendCreations()
	return true, nil
}

func (r *Relay) cancelWatch(w *watch) error {
	r.cancelUpstream(w)
	r.removeWatch(w)
	header := proto.CloneOf(r.header)
	header.Revision = max(header.Revision, r.seenRevision)
	return r.sendResponse(&pb.WatchResponse{Header: header, WatchId: w.id, Canceled: true}, nil)
}

// HandleResponse implements Protocol.
func (r *Relay) HandleResponse(data []byte) error {
	head, events := splitEvents(data)
	response := &pb.WatchResponse{}
	if err := decodeMessage(head, response); err != nil || response.Header == nil {
		return errUnexpectedResponse
	}
	r.header = response.Header
	if len(events) == 0 {
		r.streamCount = uint32(wire.FindField(head, streamCountField).Varint)
		if r.streamCount > 0 && r.config.SetIdleTimeout != nil {
			r.config.SetIdleTimeout(r.getProbeInterval())
		}
	}
	switch w := r.active[response.WatchId]; {
	case response.Created:
		return r.handleCreation(response, wire.FindField(head, resume.IdleCreationField).Varint != 0)
	case response.WatchId == noWatchID:
		return r.handleProgress(response)
	case w != nil:
		return r.handleWatchResponse(w, response, events)
	}
	return nil
}

func (r *Relay) handleWatchResponse(w *watch, response *pb.WatchResponse, events []byte) error {
	switch r.applyProgress(w); {
	case response.Canceled && w.startsEarly && response.CompactRevision <= w.nextRevision:
		// The revision by which the watch resumed early may be the only one that is compacted or has a lost value.
		w.minStartRevision = w.nextRevision
		r.cancelUpstream(w)
		r.unsent = append(r.unsent, w)
		r.sendCreations()
		return nil
	case response.CompactRevision != 0:
		w.isCompacted = true
	case response.Canceled:
		delete(r.active, w.upstreamID)
		r.removeWatch(w)
	case len(events) > 0:
		events = w.filterEvents(events)
		if len(events) == 0 {
			return nil
		}
		r.sentRevision, w.lastEventRevision = max(r.sentRevision, w.nextRevision), w.nextRevision
		if response.Fragment {
			r.fragmented = w
		} else {
			w.recordProgress(w.nextRevision)
		}
	case !w.recordProgress(response.Header.Revision) || r.fragmented != nil:
		return nil
	}
	response.WatchId = w.id
	return r.sendResponse(response, events)
}

func (r *Relay) handleCreation(response *pb.WatchResponse, isIdleCreation bool) error {
	if len(r.pending) == 0 {
		return errUnexpectedResponse
	}
	if response.Canceled && strings.HasPrefix(response.CancelReason, unavailableReasonPrefix) {
		return errUnconfirmedRejection
	}
	w := takeFirst(&r.pending)
	r.earlyCount, r.createdRevision = r.pendingResponseCount, response.Header.Revision
	r.createdID = w.upstreamID
	if !response.Canceled {
		r.active[w.upstreamID] = w
		r.recordStartRevision(w)
	}
	r.sendCreations()
	if len(r.pending) == 0 {
		for range r.progressCount {
			r.forwardProgressRequest()
		}
	}
	switch {
	case len(r.creating) > 0 && r.creating[0] == w:
		return r.finishCreation(takeFirst(&r.creating), response, isIdleCreation)
	case !response.Canceled:
		return nil
	case response.CancelReason == rpctypes.ErrGRPCInvalidAuthToken.Error(), r.config.IsClientV3:
		// The client cannot replace the token of an open stream, and clientv3 hides the reason of a cancellation.
		// After this error it logs in and resumes its watches itself, and reports a rejection that remains.
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	r.removeWatch(w)
	return r.sendResponse(&pb.WatchResponse{Header: response.Header, WatchId: w.id, Canceled: true, CancelReason: response.CancelReason}, nil)
}

// finishCreation assigns the ID that etcd would to w, and answers the client.
func (r *Relay) finishCreation(w *watch, response *pb.WatchResponse, isIdleCreation bool) error {
	switch w.id = w.request.WatchId; {
	case response.Canceled:
		r.releaseWatch(w)
		return r.sendResponse(response, nil)
	case w.id == 0:
		for r.watches[r.nextID] != nil {
			r.nextID++
		}
		w.id = r.nextID
		r.nextID++
	case r.watches[w.id] != nil:
		r.cancelUpstream(w)
		r.releaseWatch(w)
		return r.sendRejection(reasonDuplicateID)
	}
	w.recordCreation(response.Header.Revision, isIdleCreation)
	r.watches[w.id], r.sentRevision, response.WatchId = w, max(r.sentRevision, response.Header.Revision), w.id
	return r.sendResponse(response, nil)
}

// handleProgress takes constant time unless isProgressSplit, because kube-apiserver requests progress ten times a second.
func (r *Relay) handleProgress(response *pb.WatchResponse) error {
	revision := response.Header.Revision
	// etcd, which reports no stream count, lets a "created" response overtake progress that does not cover its watch.
	r.pendingResponseCount = max(r.pendingResponseCount-1, 0)
	if r.streamCount == 0 && r.earlyCount > 0 && revision <= r.createdRevision {
		r.earlyCount--
		if r.progressCount > 0 {
			r.RequestProgress()
		}
		return nil
	}
	// Only steadykv reports a stream count.
	if r.streamCount > 0 || r.config.MayReportEarlyProgress == nil || !r.config.MayReportEarlyProgress() {
		r.progressID, r.progressRevision = r.createdID, revision
	}
	// The progress does not cover a watch that is being resumed.
	if r.progressCount == 0 || len(r.pending)+len(r.unsent) > len(r.creating) || r.fragmented != nil || revision < r.sentRevision {
		return nil
	}
	// clientv3 would resume a watch after the progress, and get events that precede its start revision.
	resumeRevision := revision
	if r.config.ResumesAfterProgress {
		resumeRevision++
	}
	if !r.allowsEarlyProgress && r.hasStartAfter(resumeRevision) {
		return nil
	}
	if revision < r.minProgressRevision {
		r.minProgressRevision = 0
		r.RequestProgress()
		return nil
	}
	r.progressCount, r.sentRevision = r.progressCount-1, revision
	if r.isProgressSplit {
		r.forwardProgressRequest()
		return r.sendSplitProgress(response.Header)
	}
	return r.sendResponse(response, nil)
}

// sendSplitProgress replaces progress for the whole stream by one response for each watch.
func (r *Relay) sendSplitProgress(header *pb.ResponseHeader) error {
	for _, id := range slices.Sorted(maps.Keys(r.watches)) {
		if r.watches[id].isCompacted {
			continue
		}
		if err := r.sendResponse(&pb.WatchResponse{Header: header, WatchId: id}, nil); err != nil {
			return err
		}
	}
	return nil
}

// applyProgress passes the stream's progress on to w, which is active.
func (r *Relay) applyProgress(w *watch) {
	if w.upstreamID <= r.progressID {
		w.recordProgress(r.progressRevision)
	}
}
