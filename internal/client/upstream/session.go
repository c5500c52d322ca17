package upstream

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	// unsupportedTime is when the cluster last refused to open a session, or zero.
	unsupportedTime time.Time
	openedCount     uint64
}

// write sends request under a request ID, or once if the cluster has none.
func (c *Cluster) write(ctx context.Context, request Request) (*pool.Buffer, error) {
	identified := operation{Request: request, kind: hedging.KindWrite}
	identified.Method = identifiedMethods[request.Method]
	for range maxIDsPerWrite {
		var err error
		if identified.id, err = c.acquireID(ctx, request.Metadata); errors.Is(err, errors.ErrUnsupported) {
			response, _, err := c.execute(ctx, operation{Request: request, kind: hedging.KindOnce})
			return response, err
		} else if err != nil {
			return nil, err
		}
		response, verdict, err := c.execute(ctx, identified)
		isSessionLost := errors.Is(err, requestid.ErrUnknownSession) || status.Code(err) == codes.Unimplemented
		c.mutex.Lock()
		if c.sessions.slots.Release(identified.id); isSessionLost {
			c.sessions.slots.RemoveSession(identified.id.Session)
		}
		c.unlock()
		if isSessionLost && verdict == hedging.VerdictRefused {
			continue
		}
		if err == nil {
			if response.Data, err = requestid.DecodeOutcome(response.Data); err == nil {
				return response, nil
			}
			response.Release()
		}
		return nil, err
	}
	return nil, rpctypes.ErrGRPCRequestTooManyRequests
}

// acquireID returns errors.ErrUnsupported if the cluster has no request IDs. A caller that finds
// no free slot opens a session with its own token. If it fails, the next one tries with its own.
func (c *Cluster) acquireID(ctx context.Context, caller Metadata) (requestid.ID, error) {
	s := &c.sessions
	var timeout <-chan time.Time
	c.mutex.Lock()
	defer c.unlock()
	for {
		id, isFree := s.slots.Acquire()
		var err error
		switch opened := s.opened; {
		case isFree:
			return id, nil
		case !s.unsupportedTime.IsZero() && (opened != nil || time.Since(s.unsupportedTime) < supportCheckInterval):
			return id, errors.ErrUnsupported
		case opened == nil:
			err = c.openSession(ctx, caller)
		default:
			if _, hasDeadline := ctx.Deadline(); !hasDeadline && timeout == nil {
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
			return id, err
		}
	}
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
	s.opened = make(chan struct{})
	c.unlock()
	// Each copy opens a session of its own. An unused one is the first to be evicted.
	request := Request{Method: requestid.OpenMethod, Metadata: caller, Body: requestid.AppendOpenRequest(nil, open)}
	response, _, err := c.execute(ctx, operation{Request: request, kind: hedging.KindOpen})
	defer response.Release()
	c.mutex.Lock()
	close(s.opened)
	if s.opened = nil; status.Code(err) == codes.Unimplemented {
		s.unsupportedTime = time.Now()
		return nil
	} else if err != nil {
		return err
	}
	reader := wire.NewReader(response.Data)
	session := requestid.ReadSession(reader)
	if reader.Finish() != nil || session.Secret != open.Secret {
		return status.Error(codes.Internal, "steadykv: malformed response of "+requestid.OpenMethod)
	}
	s.slots.AddSession(session, open.SlotCount)
	s.unsupportedTime, s.openedCount = time.Time{}, s.openedCount+1
	return nil
}
