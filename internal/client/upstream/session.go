package upstream

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/kv/requestid"
)

const (
	// supportCheckInterval is how long writes go without IDs before one asks again whether the cluster has them.
	supportCheckInterval = 5 * time.Second
	// maxIDsPerWrite bounds the sessions that one write finds unknown.
	maxIDsPerWrite = 16
)

// sessions is the state of a Cluster's request IDs.
type sessions struct {
	slots hedging.Slots
	// opened is closed when the current attempt to open a session ends. It is nil without one.
	opened       chan struct{}
	waitingCount int
	// unsupportedTime is when the cluster last rejected to open a session, or zero.
	unsupportedTime time.Time
	// unsupportedProxy was the selected member when requestid.ClientOpenMethod was rejected. It is nil if that was not called.
	unsupportedProxy *hedging.Member
	openedCount      uint64
	// isDraining is set by BeginDrain.
	isDraining bool
	abandoned  abandonedWrites
}

// BeginDrain precedes the release of a proxy's client URLs. Its successor closes only the sessions that exist at its first write, and
// a later one would let a write that this process abandons overtake the successor's. So writes that need a new fence get apierror.ErrRedirect.
func (c *Cluster) BeginDrain() {
	c.mutex.Lock()
	defer c.unlock()
	c.sessions.isDraining = true
}

// isFenceDenied reports whether the next session would have the fence, after BeginDrain.
func (s *sessions) isFenceDenied() bool { return s.isDraining && s.slots.IsEmpty() }

// write sends request behind the proxy's fence, and under a request ID if kind is KindWrite. If the cluster has no IDs, it is sent once.
func (c *Cluster) write(ctx context.Context, request Request, kind hedging.Kind) (*pool.Buffer, error) {
	op := operation{Request: request, kind: kind, isOrdered: true, fenced: &hedging.FencedWrite{Fence: &c.fence}}
	if request.OnAbandon != nil {
		request.OnAbandon(op.fenced.Abandon)
	}
	for range maxIDsPerWrite {
		id, fenceSession, isBehindProxy, err := c.acquireID(ctx, request.Metadata)
		if errors.Is(err, errors.ErrUnsupported) {
			response, _, err := c.execute(ctx, operation{Request: request, kind: hedging.KindOnce, isOrdered: true})
			return response, err
		} else if err != nil {
			return nil, err
		}
		op.fenceSession = fenceSession
		if isBehindProxy {
			op.Method, op.id = request.Method, requestid.ID{}
			response, isRejected, err := c.writeThroughProxy(ctx, op, id)
			if c.releaseID(id, fenceSession, err) && isRejected {
				continue
			}
			return response, err
		}
		if kind == hedging.KindWrite {
			op.Method, op.id = identifiedMethods[request.Method], cmp.Or(request.ClientID, id)
		}
		response, decision, err := c.execute(ctx, op)
		if err == nil || decision == hedging.DecisionRejected {
			op.fenced.Finish()
		} else {
			op.fenced.Abandon()
		}
		if request.ClientID != (requestid.ID{}) && errors.Is(err, requestid.ErrUnknownSession) {
			// That is the session of request.ClientID.
			c.releaseID(id, fenceSession, nil)
			return nil, err
		}
		isSessionLost := c.releaseID(id, fenceSession, err)
		if isSessionLost && decision == hedging.DecisionRejected {
			continue
		}
		if err != nil || kind != hedging.KindWrite {
			return response, err
		}
		if response.Data, err = requestid.DecodeOutcome(response.Data); err != nil {
			response.Release()
			return nil, err
		}
		var priority requestid.Priority
		priority, response.Data = requestid.CutPriority(response.Data)
		if request.Priority != nil {
			*request.Priority = priority
		}
		return response, nil
	}
	return nil, rpctypes.ErrGRPCRequestTooManyRequests
}

// releaseID takes the results of acquireID, and the error of their write.
func (c *Cluster) releaseID(id requestid.ID, fenceSession requestid.Session, err error) (isSessionLost bool) {
	c.mutex.Lock()
	defer c.unlock()
	c.sessions.slots.Release(id)
	switch {
	case errors.Is(err, requestid.ErrUnknownFence):
		c.sessions.slots.RemoveSession(fenceSession)
	case errors.Is(err, requestid.ErrUnknownSession):
		c.sessions.slots.RemoveSession(id.Session)
	default:
		// The session was dropped with its cluster, and the next one may have no request IDs.
		return status.Code(err) == codes.Unimplemented && !c.sessions.slots.HasSession(id.Session)
	}
	return true
}

// acquireID returns errors.ErrUnsupported if the cluster has no request IDs. A caller that finds
// no free slot opens a session with its own token. If it fails, the next one tries with its own.
func (c *Cluster) acquireID(ctx context.Context, caller Metadata) (_ requestid.ID, fenceSession requestid.Session, isBehindProxy bool, _ error) {
	s := &c.sessions
	var timeout <-chan time.Time
	c.mutex.Lock()
	defer c.unlock()
	for {
		if !s.unsupportedTime.IsZero() && c.mayChangeProxy() && (s.unsupportedProxy == nil || s.unsupportedProxy != c.policy.SelectMember()) {
			s.unsupportedTime = time.Time{} // The server of this write has not been asked for a client's session.
		}
		id, isFree := s.slots.Acquire()
		var err error
		switch opened := s.opened; {
		case isFree:
			return id, s.slots.GetFenceSession(), c.mayChangeProxy(), nil
		case !s.unsupportedTime.IsZero() && (opened != nil || time.Since(s.unsupportedTime) < supportCheckInterval):
			return id, fenceSession, false, errors.ErrUnsupported
		case s.isFenceDenied() && s.openedCount > 0 && s.unsupportedTime.IsZero():
			// Otherwise openSession first finds out whether the cluster has sessions.
			err = apierror.ErrRedirect
		case opened == nil:
			err = c.openSession(ctx, caller)
		default:
			if c.needsDefaultTimeout(ctx) && timeout == nil {
				timeout = time.After(defaultTimeout)
			}
			s.waitingCount++
			c.unlock()
			select {
			case <-opened:
			case <-timeout:
				err = rpctypes.ErrGRPCTimeout
			case <-ctx.Done():
				err = convertContextError(ctx)
			}
			c.mutex.Lock()
			s.waitingCount--
		}
		if err != nil {
			return id, fenceSession, false, err
		}
	}
}

// RetainCompactedHistory opens a session in the background unless the proxy has had one. Members delay the trim of
// compacted history only in a cluster with sessions, and a watch needs that history if it moves just after a compaction.
func (c *Cluster) RetainCompactedHistory(caller Metadata) {
	needsSession := func() bool {
		return c.sessions.openedCount == 0 && c.sessions.opened == nil && c.sessions.unsupportedTime.IsZero()
	}
	c.mutex.Lock()
	defer c.unlock()
	if !needsSession() {
		return
	}
	go func() {
		c.mutex.Lock()
		defer c.unlock()
		if needsSession() {
			_ = c.openSession(c.ctx, caller) // The next watch stream or write tries again.
		}
	}()
}

// openSession requires the mutex, and releases it meanwhile.
func (c *Cluster) openSession(ctx context.Context, caller Metadata) error {
	s := &c.sessions
	var secret [8]byte
	_, _ = rand.Read(secret[:])
	open := requestid.OpenRequest{Secret: binary.LittleEndian.Uint64(secret[:]), SlotCount: s.slots.GetNextSlotCount(s.waitingCount)}
	if open.SlotCount == 0 {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	open.Proxy = requestid.Proxy{ID: c.config.ProxyID, IsNewProcess: s.openedCount == 0}
	s.opened = make(chan struct{})
	mayChangeProxy := c.mayChangeProxy()
	c.unlock()
	// Each copy opens a session of its own. An unused one is the first to be evicted.
	request := Request{Method: requestid.OpenMethod, Metadata: caller, Body: requestid.AppendOpenRequest(nil, open)}
	var response *pool.Buffer
	sendRequest := func() (err error) {
		if op := (operation{Request: request, kind: hedging.KindOpen}); mayChangeProxy {
			response, err = c.executeWithRetries(ctx, op, minOpenTimeout)
		} else {
			response, _, err = c.execute(ctx, op)
		}
		return err
	}
	err := sendRequest()
	if errors.Is(err, requestid.ErrMalformedRequest) {
		open.Proxy = requestid.Proxy{}
		request.Body = requestid.AppendOpenRequest(nil, open)
		err = sendRequest()
	}
	var askedProxy *hedging.Member
	if mayChangeProxy && status.Code(err) == codes.Unimplemented {
		c.update(func(time.Time) { askedProxy = c.policy.SelectMember() })
		request.Method = requestid.ClientOpenMethod
		err = sendRequest()
	}
	defer response.Release()
	c.mutex.Lock()
	close(s.opened)
	s.opened = nil
	if status.Code(err) == codes.Unimplemented {
		s.unsupportedTime, s.unsupportedProxy = time.Now(), askedProxy
		return nil
	} else if err != nil {
		return err
	}
	reader := wire.NewReader(response.Data)
	session := requestid.ReadSession(reader)
	if reader.Finish() != nil || session.Secret != open.Secret {
		return status.Error(codes.Internal, "steadykv: malformed response of "+requestid.OpenMethod)
	}
	if !s.isFenceDenied() {
		s.slots.AddSession(session, open.SlotCount)
	}
	s.unsupportedTime, s.openedCount = time.Time{}, s.openedCount+1
	return nil
}
