package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/client/watchrelay"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// minWatchProgressInterval is the shortest period of progress_notify, as in etcd.
	minWatchProgressInterval = 100 * time.Millisecond
	// maxWatchRequestRate, per second, keeps a mass creation of watches to about one
	// processor. A stream pays for watchRequestGroupSize requests after it has made them.
	maxWatchRequestRate   = 200_000
	watchRequestGroupSize = 64
	// maxResumptionProcessors may create watches with a start revision, whose events are late until then.
	maxResumptionProcessors = 3
	// watchRequestBurst is the work of a few milliseconds.
	watchRequestBurst = 16 * watchRequestGroupSize
	// denialDelay, divided by the number of earlier denials, precedes each further one. A thousand take under a second.
	denialDelay = 100 * time.Millisecond
)

// watchAuthorizer is implemented by a watch stream whose caller has permissions
// to check. The text of an error becomes the cancel_reason of the watch.
type watchAuthorizer interface {
	// checkWatch checks a new watch, and recheckWatch an existing one.
	checkWatch(keys keyrange.Range) error
	recheckWatch(keys keyrange.Range) error
	// hasAuthChanged reports whether permissions may differ from its last call.
	hasAuthChanged() bool
	// getUserName returns the user of the last checkWatch, or "" without auth.
	getUserName() string
}

// watchService has what all watch sessions share.
type watchService struct {
	fillHeader       func(*pb.ResponseHeader)
	progressInterval time.Duration
	// A token of requestLimiter pays for a watch with a start revision. Other requests take resumptionProcessors tokens.
	requestLimiter       *rate.Limiter
	resumptionProcessors int
	resumptions          resumptionTracker
}

func newWatchService(fillHeader func(*pb.ResponseHeader), progressInterval time.Duration) *watchService {
	processorCount := min(max(processors.GetSizingCount()/2, 1), maxResumptionProcessors)
	return &watchService{
		fillHeader: fillHeader, progressInterval: max(progressInterval, minWatchProgressInterval),
		requestLimiter:       rate.NewLimiter(rate.Limit(processorCount*maxWatchRequestRate), processorCount*watchRequestBurst),
		resumptionProcessors: processorCount,
	}
}

// watchSession connects a gRPC stream to a watch.Stream.
type watchSession struct {
	service    *watchService
	call       sessionCall
	stream     *watch.Stream
	authorizer watchAuthorizer

	// authMutex makes the check and the creation of a watch atomic with respect to
	// a recheck, which could otherwise miss that watch.
	authMutex sync.Mutex

	// response belongs to SendResponses.
	response borrowedMessage

	// requestCount requests have cost unpaidTokens since the last payment.
	requestCount, unpaidTokens int
	series                     watchSeries
	// denialCount and hasPermittedWatch are the results of checkWatch so far.
	denialCount       int
	hasPermittedWatch bool
	// releaseMutex guards isReleasing, which is set while releaseHeldWatches runs.
	releaseMutex sync.Mutex
	isReleasing  bool
	// failedLookupDuration is the time that the stream has waited for idle records that it did not get.
	failedLookupDuration time.Duration
	// hasSent wakes a HandleRequest that waits for a backlog to shrink.
	hasSent      sync.Cond
	backlogMutex sync.Mutex

	// needsIdleTimer is set by the first watch with progress_notify.
	needsIdleTimer, isIdleDue atomic.Bool
	idleTimer                 *time.Timer
}

func (s *watchService) newSession(hub *watch.Hub, call sessionCall, authorizer watchAuthorizer) *watchSession {
	w := &watchSession{service: s, call: call, stream: hub.NewStream(call), authorizer: authorizer}
	w.hasSent.L = &w.backlogMutex
	if serving.IsClientV3(call.Context()) {
		w.stream.MarkClientV3()
	}
	if serving.ResumesAfterProgress(call.Context()) {
		w.stream.MarkResumptionAfterProgress()
	}
	return w
}

func (w *watchSession) SendResponses() (bool, error) {
	w.stream.SetSenderIdle(false)
	if err := w.sendQueued(); err != nil {
		w.close()
		return true, err
	}
	w.call.Flush()
	w.stream.SetSenderIdle(true)
	return false, nil
}

// sendQueued returns nil once the queue is empty, or the result of the call.
func (w *watchSession) sendQueued() error {
	for w.call.GetCause() == nil {
		w.notifyIdleWatches()
		if didSend, err := w.sendInTurn(); err != nil || !didSend {
			return err
		}
	}
	// A proxy ends its clientv3's stream after errNeedsLogin.
	needsLogin := errors.Is(w.call.GetCause(), rpctypes.ErrGRPCInvalidAuthToken)
	if serving.IsClientV3(w.call.Context()) || needsLogin {
		// After the reconnection, clientv3 could deadlock on two rejections in a row.
		if needsLogin && w.authorizer.hasAuthChanged() {
			if err := w.revokeWatches(); err != nil {
				return err
			}
		}
		if c, isMemberCall := w.call.(*call); isMemberCall && c.isMovedByDrain() {
			w.stream.FinishWithoutBacklog()
		} else {
			w.waitForCompactions()
			w.stream.Finish()
		}
		_ = w.sendRemaining()
	}
	return w.call.GetCause()
}

// waitForCompactions precedes the idle records of a stream that moves. They cover only the compactions that this member
// has applied, and its next member may have applied more. A member that is far behind would wait in vain.
func (w *watchSession) waitForCompactions() {
	c, isMemberCall := w.call.(*call)
	if !isMemberCall || !errors.Is(c.GetCause(), errStreamMoved) {
		return
	}
	if decision, _ := c.server.member.GetDecision(); decision.Mode <= routing.ModeRedirectCalls {
		ctx, cancel := context.WithTimeout(context.Background(), forwardProgressTimeout/2)
		defer cancel()
		_ = c.server.reader.WaitLinearizable(ctx) // The stream ends in any case.
	}
}

// isMovedByDrain reports whether the client resumes the interrupted stream on a member that delivers its events sooner.
func (c *call) isMovedByDrain() bool {
	decision, _ := c.server.member.GetDecision()
	return decision.IsDrained && decision.MayRedirect && errors.Is(c.GetCause(), errStreamMoved)
}

// sendRemaining sends the responses of a stream that queues no more.
func (w *watchSession) sendRemaining() error {
	for {
		if didSend, err := w.sendResponse(); err != nil || !didSend {
			return err
		}
	}
}

func (w *watchSession) close() {
	if w.idleTimer != nil {
		w.idleTimer.Stop()
	}
	w.stream.Close()
	w.signalSent()
}

func (w *watchSession) notifyIdleWatches() {
	// The jitter keeps streams that were opened together from notifying together.
	getInterval := func() time.Duration { return w.service.progressInterval + rand.N(w.service.progressInterval/10) }
	if w.idleTimer == nil && w.needsIdleTimer.Load() {
		w.idleTimer = time.AfterFunc(getInterval(), w.markIdleDue)
	}
	if w.isIdleDue.Load() {
		w.isIdleDue.Store(false)
		w.stream.NotifyIdle()
		w.idleTimer.Reset(getInterval())
	}
}

func (w *watchSession) markIdleDue() {
	w.isIdleDue.Store(true)
	w.call.Wake()
}

func (w *watchSession) signalSent() {
	w.backlogMutex.Lock()
	defer w.backlogMutex.Unlock()
	w.hasSent.Signal()
}

// sendResponse sends the next response, and reports whether there was one.
func (w *watchSession) sendResponse() (bool, error) {
	message, err := w.takeResponse()
	// Skipping discarded responses shrinks the backlog too.
	w.signalSent()
	if err != nil {
		return false, err
	}
	switch {
	case message.Head == nil:
		return false, nil
	case message.Rest == nil:
		w.response.data = message.Head.Data
		err = w.call.SendMsg(&w.response)
	default:
		err = w.call.SendFrom(io.MultiReader(bytes.NewReader(message.Head.Data), message.Rest), len(message.Head.Data)+message.Rest.Len())
		if errors.Is(err, watch.ErrUnreadable) {
			err = newUnreadableError(err)
		}
	}
	// After an error, net/http may still read the buffer.
	w.response.data = nil
	if err == nil {
		message.Head.Release()
	}
	return true, err
}

// newUnreadableError ends a stream whose queued events cannot be read. Its client resumes before them.
func newUnreadableError(cause error) error { return status.Error(codes.Unavailable, cause.Error()) }

// takeResponse dequeues the next response, after it has canceled the watches that
// lost their permission. No change after a revocation reaches the client.
func (w *watchSession) takeResponse() (watch.Message, error) {
	for {
		hasChanged := false
		message, err := w.stream.NextMessage(w.service.fillHeader, func() bool {
			hasChanged = w.authorizer.hasAuthChanged()
			return hasChanged
		})
		if err != nil {
			return message, newUnreadableError(err)
		}
		if !hasChanged {
			return message, nil
		}
		if err := w.revokeWatches(); err != nil {
			return message, err
		}
	}
}

// revokeWatches has the result of recheckWatches.
func (w *watchSession) revokeWatches() error {
	w.authMutex.Lock()
	defer w.authMutex.Unlock()
	return w.recheckWatches(w.stream.Revoke)
}

// recheckWatches passes cancelDenied the check of an existing watch. After an error, the stream must end without another event of those
// watches. clientv3 then logs in and resumes them, or reports their rejection. It would hide a cancellation from the program.
func (w *watchSession) recheckWatches(cancelDenied func(check func(keyrange.Range) error)) (streamError error) {
	cancelDenied(func(keys keyrange.Range) error {
		err := w.authorizer.recheckWatch(keys)
		if errors.Is(err, errNeedsLogin) {
			streamError = rpctypes.ErrGRPCInvalidAuthToken
			return nil
		}
		return err
	})
	return streamError
}

func (w *watchSession) HandleRequest(data []byte) error {
	decoder := watchRequestDecoders.Get().(*watchRequestDecoder)
	defer decoder.release()
	request, err := decoder.decode(data)
	if err != nil {
		return err
	}
	if watchrelay.AllowsEarlyProgress(data) {
		w.stream.AllowEarlyProgress()
	}
	// Like etcd, it ignores a request of an unknown type.
	switch {
	case request.GetCreateRequest() != nil:
		if err := w.handleCreation(request.GetCreateRequest()); err != nil {
			return err
		}
	case request.GetCancelRequest() != nil:
		w.stream.Cancel(request.GetCancelRequest().WatchId)
	case request.GetProgressRequest() != nil:
		w.stream.RequestProgress()
	}
	if w.payForRequest(request) != nil {
		return w.call.GetCause()
	}
	w.backlogMutex.Lock()
	defer w.backlogMutex.Unlock()
	for w.stream.IsBacklogged() {
		w.hasSent.Wait()
	}
	return nil
}

// payForRequest waits for the requestLimiter after each group of requests. It fails if the call ends meanwhile.
func (w *watchSession) payForRequest(request *pb.WatchRequest) error {
	tokenCount := w.service.resumptionProcessors
	if request.GetCreateRequest().GetStartRevision() > 0 {
		tokenCount = 1
	}
	w.requestCount++
	w.unpaidTokens += tokenCount
	if w.requestCount < watchRequestGroupSize {
		return nil
	}
	now := time.Now()
	delay := w.service.requestLimiter.ReserveN(now, w.unpaidTokens).DelayFrom(now)
	w.requestCount, w.unpaidTokens = 0, 0
	if delay == 0 {
		return nil
	}
	return wait.Sleep(w.call.Context(), delay)
}

// HandleEOF lets the watches outlive the client's half of the stream, but not a forwarding member's.
func (w *watchSession) HandleEOF() {
	if _, endsOnClose := grpcserver.GetMetadata(w.call.Context()).Lookup(endsOnCloseKey); endsOnClose {
		w.call.Interrupt(errStreamMoved)
	}
}

// shouldMoveAfterCheck reports whether err, a result of checkWatch, must end the stream instead of rejecting the watch.
func (w *watchSession) shouldMoveAfterCheck(err error) bool {
	if status.Code(err) != codes.Unavailable {
		return false
	}
	// A caller that cannot resume the stream would lose its other watches too.
	canResume := serving.IsClientV3(w.call.Context())
	if c, isMemberCall := w.call.(*call); isMemberCall {
		canResume = c.isResumedByCaller() && !c.hasExpiredStaticToken()
	}
	return canResume || w.call.GetCause() != nil || errors.Is(err, apierror.ErrRedirect)
}

// createWatch returns false only with mayWait, instead of rejecting the watch for a lack of memory.
func (w *watchSession) createWatch(request *pb.WatchCreateRequest, mayWait bool) (isHandled bool) {
	w.authMutex.Lock()
	defer w.authMutex.Unlock()
	if w.call.GetCause() != nil {
		// The client would match this watch's response to a request that was left unanswered.
		return true
	}
	if err := w.authorizer.checkWatch(watch.GetRange(request)); w.shouldMoveAfterCheck(err) {
		// The member could not confirm a denial. A client repeats a stream, but not a rejected watch.
		w.call.Interrupt(errStreamMoved)
		return true
	} else if errors.Is(err, errNeedsLogin) {
		// A proxy would move the stream after errStreamMoved. serving.PreserveWatches converts this error for clientv3.
		w.call.Interrupt(rpctypes.ErrGRPCInvalidAuthToken)
		return true
	} else if err != nil {
		w.delayDenial()
		w.stream.Reject(err.Error())
		return true
	}
	w.hasPermittedWatch = true
	if request.ProgressNotify {
		w.needsIdleTimer.Store(true)
	}
	w.stream.SetUser(w.authorizer.getUserName())
	w.lookUpIdleRecord(request)
	if mayWait {
		return w.stream.TryCreate(request)
	}
	w.stream.Create(request)
	return true
}

// delayDenial gives clientv3 time to close the previous denied watch. It deadlocks if it is still closing one when it loses its last watch.
func (w *watchSession) delayDenial() {
	if w.denialCount > 0 && !w.hasPermittedWatch && actsForClientV3(w.call.Context()) {
		_ = wait.Sleep(w.call.Context(), denialDelay/time.Duration(w.denialCount)) // The stream ends after an error.
	}
	w.denialCount++
}
