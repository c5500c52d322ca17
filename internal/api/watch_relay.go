package api

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv/internal/watchrelay"
)

// relayedWatch is the session of a watch stream whose client does not resume it. It starts
// as a watchSession if the member can serve, and becomes a relay once the member cannot.
type relayedWatch struct {
	call *call
	// mutex is held while local handles a request, and while relay replaces it.
	mutex sync.Mutex
	local *watchSession
	relay *watchrelay.Relay
}

// newRelayedWatch starts with a relay if local is nil.
func newRelayedWatch(c *call, local *watchSession) *relayedWatch {
	w := &relayedWatch{call: c, local: local}
	if local == nil {
		w.relay = watchrelay.New(watchrelay.Handover{}, w.sendResponse)
	}
	return w
}

func (w *relayedWatch) HandleRequest(data []byte) error {
	w.mutex.Lock()
	if w.local != nil {
		err := w.local.HandleRequest(data)
		if w.mutex.Unlock(); w.call.mustRelay.Load() {
			w.call.Wake()
		}
		return err
	}
	w.mutex.Unlock()
	request := new(pb.WatchRequest)
	if err := decodeRequest(data, request); err != nil {
		return err
	}
	return w.relay.Submit(w.call.ctx, request)
}

func (*relayedWatch) HandleEOF() {}

func (w *relayedWatch) SendResponses() (bool, error) {
	if w.local != nil {
		// A request that holds the mutex may be waiting for responses to be sent.
		if !w.call.mustRelay.Load() || !w.mutex.TryLock() {
			return w.local.SendResponses()
		}
		local := w.local
		w.local, w.relay = nil, watchrelay.New(local.stream.Detach(), w.sendResponse)
		w.mutex.Unlock()
		err := local.sendRemaining()
		if local.close(); err != nil {
			return true, err
		}
		w.call.Flush()
	}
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
	return code == codes.Unavailable || code == codes.Canceled || errors.Is(err, context.Canceled) || errors.Is(err, watchrelay.ErrRestart)
}

// runRelay serves the stream from this member, over the gateway's pipe, or else from a peer.
func (w *relayedWatch) runRelay() error {
	s := w.call.server
	ctx := metadata.AppendToOutgoingContext(s.delegateCredentials(w.call.ctx), endsOnCloseKey, "true")
	if decision, _ := s.member.GetDecision(); canServeLocally(decision.Mode) {
		return w.relay.Run(ctx, pb.NewWatchClient(s.pipe.Client))
	}
	peerID, peer, err := s.forwarder.getPeer()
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
	return w.relay.Run(ctx, pb.NewWatchClient(peer))
}

// sendResponse ends the call after an error, because the relay counts response as delivered.
func (w *relayedWatch) sendResponse(response *pb.WatchResponse) error {
	err := w.call.SendMsg(response)
	if w.call.Flush(); err != nil {
		w.call.Interrupt(err)
	}
	return err
}
