package api

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/metadata"

	"steadykv/internal/grpcserver"
	"steadykv/internal/keyrange"
	"steadykv/internal/member"
	"steadykv/internal/wait"
	"steadykv/internal/watch"
)

const (
	// minWatchProgressInterval is the shortest period of progress_notify, as in etcd.
	minWatchProgressInterval = 100 * time.Millisecond
	// maxWatchRequestRate, per second, keeps a mass creation of watches to about one
	// processor. A stream pays for watchRequestGroupSize requests after it has made them.
	maxWatchRequestRate   = 200_000
	watchRequestGroupSize = 64
	// watchRequestBurst is the work of a few milliseconds.
	watchRequestBurst = 16 * watchRequestGroupSize
)

func newWatchRequestLimiter() *rate.Limiter {
	return rate.NewLimiter(maxWatchRequestRate, watchRequestBurst)
}

// watchAuthorizer is implemented by a watch stream whose caller has permissions
// to check. The text of an error becomes the cancel_reason of the watch.
type watchAuthorizer interface {
	// checkWatch checks a new watch, and recheckWatch an existing one.
	checkWatch(keys keyrange.Range) error
	recheckWatch(keys keyrange.Range) error
	// hasAuthChanged reports whether permissions may differ from its last call.
	hasAuthChanged() bool
}

type watchService struct {
	pb.UnimplementedWatchServer
	*Server
	requestLimiter *rate.Limiter
}

func (s watchService) Watch(client pb.Watch_WatchServer) error {
	hub := s.member.Watches()
	if hub == nil {
		return member.ErrRedirect
	}
	return serveWatches(hub, s.requestLimiter, client, s.fillHeader, s.config.WatchProgressInterval)
}

// watchSession connects a gRPC stream to a watch.Stream. It takes two goroutines:
// the handler sends, and another one receives. The sender waits in
// Stream.Wait alone, which is cheaper to wake than a select.
type watchSession struct {
	client     pb.Watch_WatchServer
	stream     *watch.Stream
	authorizer watchAuthorizer // nil without access control
	fillHeader func(*pb.ResponseHeader)
	// response is reused, because Send encodes it before it returns.
	response pb.WatchResponse
	// hasSent wakes a receiver that waits for a backlog to shrink.
	hasSent chan struct{}
	ready   chan struct{}

	// authMutex makes the check and the creation of a watch atomic with respect to
	// a recheck, which could otherwise miss that watch.
	authMutex sync.Mutex

	// needsIdleTimer is set by the first watch with progress_notify.
	needsIdleTimer, isIdleDue atomic.Bool
}

// serveWatches serves client until its context ends or it fails.
func serveWatches(hub *watch.Hub, requestLimiter *rate.Limiter, client pb.Watch_WatchServer, fillHeader func(*pb.ResponseHeader), progressInterval time.Duration) error {
	w := &watchSession{client: client, ready: make(chan struct{}, 1), fillHeader: fillHeader, hasSent: make(chan struct{}, 1)}
	w.stream = hub.NewStream(w)
	w.authorizer, _ = client.(watchAuthorizer)
	defer w.stream.Close()

	ctx, cancel := context.WithCancelCause(client.Context())
	defer cancel(nil)
	context.AfterFunc(ctx, w.Wake)
	go func() {
		// The watches outlive the client's half of the stream, but not a forwarding member's.
		if err := w.receiveRequests(ctx, requestLimiter); !errors.Is(err, io.EOF) {
			cancel(err)
		} else if len(metadata.ValueFromIncomingContext(ctx, endsOnCloseKey)) > 0 {
			cancel(errStreamMoved)
		}
	}()

	// The jitter keeps streams that were opened together from notifying together.
	progressInterval = max(progressInterval, minWatchProgressInterval)
	progressInterval += rand.N(progressInterval / 10)
	var idleTimer *time.Timer
	flush := grpcserver.DeferWrites(ctx)
	for ctx.Err() == nil {
		if idleTimer == nil && w.needsIdleTimer.Load() {
			idleTimer = time.AfterFunc(progressInterval, w.markIdleDue)
			defer idleTimer.Stop()
		}
		if w.isIdleDue.Load() {
			w.isIdleDue.Store(false)
			w.stream.NotifyIdle()
			idleTimer.Reset(progressInterval)
		}
		if didSend, err := w.sendResponse(); err != nil {
			return err
		} else if !didSend {
			flush()
			w.stream.SetSenderIdle(true)
			<-w.ready
			w.stream.SetSenderIdle(false)
		}
	}

	// clientv3 gets the revision at which to resume. Other clients do not expect
	// progress that they did not request: Node's etcd3 throws an uncaught exception.
	if !isClientV3(ctx) {
		return context.Cause(ctx)
	}
	w.stream.Finish()
	for {
		if didSend, err := w.sendResponse(); err != nil || !didSend {
			return context.Cause(ctx)
		}
	}
}

func (w *watchSession) markIdleDue() {
	w.isIdleDue.Store(true)
	w.Wake()
}

// sendResponse sends the next response, and reports whether there was one.
func (w *watchSession) sendResponse() (bool, error) {
	if !w.takeResponse() {
		return false, nil
	}
	if len(w.response.Events) == 0 {
		wait.Notify(w.hasSent)
	}
	w.fillHeader(w.response.Header)
	return true, w.client.Send(&w.response)
}

// takeResponse dequeues the next response, after it has canceled the watches that
// lost their permission. No change after a revocation reaches the client.
func (w *watchSession) takeResponse() bool {
	for {
		hasChanged := false
		found := w.stream.NextUnless(&w.response, func() bool {
			hasChanged = w.authorizer != nil && w.authorizer.hasAuthChanged()
			return hasChanged
		})
		if !hasChanged {
			return found
		}
		w.authMutex.Lock()
		w.stream.Revoke(w.authorizer.recheckWatch)
		w.authMutex.Unlock()
	}
}

func (w *watchSession) receiveRequests(ctx context.Context, limiter *rate.Limiter) error {
	for requestCount := 1; ; requestCount++ {
		request, err := w.client.Recv()
		if err != nil {
			return err
		}
		// Like etcd, it ignores a request of an unknown type.
		switch {
		case request.GetCreateRequest() != nil:
			w.createWatch(request.GetCreateRequest())
		case request.GetCancelRequest() != nil:
			w.stream.Cancel(request.GetCancelRequest().WatchId)
		case request.GetProgressRequest() != nil:
			w.stream.RequestProgress()
		}
		if requestCount%watchRequestGroupSize == 0 {
			now := time.Now()
			if delay := limiter.ReserveN(now, watchRequestGroupSize).DelayFrom(now); delay > 0 && wait.Sleep(ctx, delay) != nil {
				return context.Cause(ctx)
			}
		}
		for w.stream.IsBacklogged() {
			select {
			case <-w.hasSent:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
}

func (w *watchSession) createWatch(request *pb.WatchCreateRequest) {
	if w.authorizer != nil {
		w.authMutex.Lock()
		defer w.authMutex.Unlock()
		if err := w.authorizer.checkWatch(watch.GetRange(request)); err != nil {
			w.stream.Reject(err.Error())
			return
		}
	}
	if request.ProgressNotify {
		w.needsIdleTimer.Store(true)
	}
	w.stream.Create(request)
}

func (w *watchSession) Wake() { wait.Notify(w.ready) }
