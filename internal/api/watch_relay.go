package api

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/client/watchrelay"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// relayedWatch is the session of a watch stream whose client may not resume it. It starts
// as a watchSession if the member can serve, and becomes a relay once the member cannot.
type relayedWatch struct {
	call *call
	// mutex is held while local handles a request, and while relay replaces it.
	mutex sync.Mutex
	local *watchSession
	relay *watchrelay.Driver
	// protocol and hasSendFailed are guarded by the mutex of relay.
	protocol      *watchrelay.Relay
	hasSendFailed bool
}

// newRelayedWatch starts with a relay if local is nil.
func newRelayedWatch(c *call, local *watchSession) *relayedWatch {
	w := &relayedWatch{call: c, local: local}
	if local == nil {
		w.relay = w.newRelay(resume.Handover{})
	}
	return w
}

func (w *relayedWatch) newRelay(handover resume.Handover) *watchrelay.Driver {
	// The local stream may have sent, or may still send, a cancellation.
	isClientV3 := serving.IsClientV3(w.call.ctx)
	handover.IsProgressSplit = isClientV3
	w.protocol = watchrelay.New(watchrelay.Config{
		Send: w.sendResponse, Handover: handover, IsClientV3: isClientV3, ResumesAfterProgress: serving.ResumesAfterProgress(w.call.ctx),
	})
	return watchrelay.NewDriver(w.protocol)
}

// sendFinalProgress is for a clientv3 that can resume the stream after all.
func (w *relayedWatch) sendFinalProgress() {
	if serving.IsClientV3(w.call.ctx) && !w.hasSendFailed {
		_ = w.protocol.SendFinalProgress() // The stream ends in any case.
	}
}

func (w *relayedWatch) HandleRequest(data []byte) error {
	w.mutex.Lock()
	for w.local != nil {
		err := w.local.HandleRequest(data)
		w.mutex.Unlock()
		if w.call.mustRelay.Load() {
			w.call.Wake()
		}
		if !errors.Is(err, errNeedsRelay) {
			return err
		}
		if err := w.call.delayWatchCreation(); err != nil {
			return err
		}
		w.mutex.Lock()
	}
	w.mutex.Unlock()
	if err := w.call.checkRelayedCreation(data); err != nil {
		// clientv3 may have a password even if its token seems static. It then logs in for its next stream.
		if w.call.isResumedByCaller() || actsForClientV3(w.call.ctx) {
			return err
		}
		// The end of the stream would end its other watches permanently.
		return w.relay.RejectCreation(err.Error())
	}
	return w.relay.Submit(data)
}

func (*relayedWatch) HandleEOF() {}

func (w *relayedWatch) SendResponses() (bool, error) {
	if w.local != nil {
		// A request that holds the mutex may be waiting for responses to be sent.
		if !w.call.mustRelay.Load() || !w.mutex.TryLock() {
			return w.local.SendResponses()
		}
		local := w.local
		w.local, w.relay = nil, w.newRelay(local.stream.Detach())
		w.mutex.Unlock()
		err := local.sendRemaining()
		local.close()
		if err != nil {
			w.relay.Close()
			return true, err
		}
		w.call.Flush()
	}
	defer w.relay.Update(w.sendFinalProgress)
	defer w.relay.Close()
	for wait := (routeWait{}); ; {
		state := w.call.server.routes.state.Load()
		if err := w.runRelay(); !isUpstreamLoss(err) {
			return true, err
		}
		if err := wait.waitForChange(w.call, state); err != nil {
			return true, err
		}
	}
}

// isUpstreamLoss reports whether another upstream can continue a stream that ended with err.
func isUpstreamLoss(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Canceled || errors.Is(err, context.Canceled)
}

// runRelay serves the stream from this member, over the gateway's pipe, or else from a peer.
func (w *relayedWatch) runRelay() error {
	s := w.call.server
	ctx := markForwardedWatch(s.delegateOpenCall(w.call.ctx))
	if actsForClientV3(w.call.ctx) {
		ctx = metadata.AppendToOutgoingContext(ctx, requestid.AcceptsProofKey, "1")
	}
	if decision, _ := s.member.GetDecision(); canServeLocally(decision.Mode) {
		return w.relayFrom(ctx, s.pipe.Client)
	}
	peerID, peer, err := s.forwarder.getPeer(true)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		w.call.waitForRecall(ctx, peerID)
		cancel()
	}()
	s.counters.forwarded.Add(1)
	return w.relayFrom(ctx, peer)
}

func (w *relayedWatch) relayFrom(ctx context.Context, conn *grpc.ClientConn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err != nil {
		return err
	}
	reserving := &reservingStream{ClientStream: stream, ctx: ctx, call: w.call}
	defer reserving.releaseResponse()
	return w.relay.Run(&relayUpstream{stream: reserving})
}

// relayUpstream is a watchrelay.Upstream on an internal client.
type relayUpstream struct {
	stream   grpc.ClientStream
	response encodedMessage
}

func (u *relayUpstream) Send(request []byte) {
	_ = u.stream.SendMsg(&encodedMessage{mem.SliceBuffer(request)})
}

func (u *relayUpstream) Receive() ([]byte, error) {
	if u.response.buffer != nil {
		u.response.buffer.Free()
	}
	if err := u.stream.RecvMsg(&u.response); err != nil {
		return nil, err
	}
	return u.response.buffer.ReadOnlyData(), nil
}

// sendResponse ends the call after an error, because the relay counts the response as delivered.
func (w *relayedWatch) sendResponse(head, events []byte) error {
	err := w.call.SendMsg(&borrowedMessage{data: append(head, events...)})
	w.call.Flush()
	if err != nil {
		w.hasSendFailed = true
		w.call.Interrupt(err)
	}
	return err
}
