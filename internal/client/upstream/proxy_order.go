package upstream

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// This file has the client's side of requestid.ClientIDKey.

// maxRetirementBatch bounds the concurrent calls of retireAbandonedIDs.
const maxRetirementBatch = 256

// isTransient holds for each error that leaves a write's outcome unknown.
func isTransient(err error) bool {
	return slices.Contains([]codes.Code{codes.Unavailable, codes.Unknown, codes.Canceled, codes.DeadlineExceeded}, status.Code(err))
}

// writeThroughProxy sends op once, as an etcd call. isRejected is set if it has had no effect.
func (c *Cluster) writeThroughProxy(ctx context.Context, op operation, id requestid.ID) (_ *pool.Buffer, isRejected bool, _ error) {
	hasID := op.kind == hedging.KindWrite
	if op.kind = hedging.KindOnce; hasID {
		op.ClientID = id
	}
	response, decision, err := c.execute(ctx, op)
	isRejected = decision == hedging.DecisionRejected || errors.Is(err, requestid.ErrUnknownSession) || errors.Is(err, rpctypes.ErrGRPCNoLeader)
	if !isRejected && isTransient(err) {
		// The call may have gone to a member that has replaced the proxies meanwhile.
		op.fenced.Abandon()
		if hasID {
			c.update(func(time.Time) { c.sessions.abandonedIDs = append(c.sessions.abandonedIDs, id) })
		}
	}
	return response, isRejected, err
}

// retireAbandonedIDs settles the oldest of sessions.abandonedIDs. It requires the mutex, and releases it meanwhile.
func (c *Cluster) retireAbandonedIDs(ctx context.Context, caller Metadata) error {
	s := &c.sessions
	batch := slices.Clone(s.abandonedIDs[:min(len(s.abandonedIDs), maxRetirementBatch)])
	s.opened = make(chan struct{})
	c.unlock()
	var calls errgroup.Group
	for _, id := range batch {
		calls.Go(func() error {
			// Any other error shows that the write was applied or has lost its session, or that no retirement is possible.
			if err := c.retireID(ctx, id, caller.RequiresLeader); isTransient(err) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
				return err
			}
			c.update(func(time.Time) {
				s.abandonedIDs = slices.DeleteFunc(s.abandonedIDs, func(other requestid.ID) bool { return other == id })
			})
			return nil
		})
	}
	err := calls.Wait()
	c.mutex.Lock()
	close(s.opened)
	s.opened = nil
	return err
}

// retireID returns nil if the write with id has not been applied, and never will be.
func (c *Cluster) retireID(ctx context.Context, id requestid.ID, requiresLeader bool) error {
	request := Request{Method: requestid.RetireMethod, Metadata: Metadata{RequiresLeader: requiresLeader}, Body: requestid.AppendID(nil, id)}
	response, _, err := c.execute(ctx, operation{Request: request, kind: hedging.KindOpen})
	response.Release()
	return err
}
