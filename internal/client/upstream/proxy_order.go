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

// This file has the client's side of requestid.ClientIDKey. A proxy's fence orders the writes of one connection,
// so a write waits only for the retirement of those that were abandoned on another one, or at a balancer of calls.

const (
	// maxRetirementBatch bounds the calls of one retirement.
	maxRetirementBatch = 256
	// These are the first retry delays of executeWithRetries. Each repeated Open may leave an unused session.
	minRetirementTimeout, minOpenTimeout = 250 * time.Millisecond, 2 * time.Second
)

// abandonedWrites has the writes without a known outcome at a proxy. The cluster's mutex guards it.
type abandonedWrites struct {
	// sequences has, for each connection, the highest of each slot, whose retirement covers the lower ones. So the slots bound
	// its size. The keys of the inner maps have no Sequence, and none of those maps is empty. The connection nil stands for the balancers of calls.
	sequences map[*hedging.Member]map[requestid.ID]uint64
	// A caller that requires a leader must not wait for an attempt that outlasts a lost quorum.
	attempt, attemptWithLeader *retirement
	// lastDuration is that of the last retirement. It is 0 if that has failed, or a write has had a known outcome since.
	lastDuration time.Duration
}

// retirement is one attempt to retire abandoned writes. err and duration are valid once done is closed.
type retirement struct {
	done     chan struct{}
	err      error
	duration time.Duration
	// previousDuration is 0 unless the writes which followed the previous retirement were all abandoned, at a balancer of calls.
	previousDuration time.Duration
}

func getSlotKey(id requestid.ID) requestid.ID {
	return requestid.ID{Session: id.Session, Slot: id.Slot}
}

func (a *abandonedWrites) addWrite(proxy *hedging.Member, id requestid.ID) {
	if a.sequences == nil {
		a.sequences = make(map[*hedging.Member]map[requestid.ID]uint64)
	}
	if a.sequences[proxy] == nil {
		a.sequences[proxy] = make(map[requestid.ID]uint64)
	}
	a.sequences[proxy][getSlotKey(id)] = id.Sequence
}

// removeWrites removes the retired id, and the earlier ones of its slot.
func (a *abandonedWrites) removeWrites(id requestid.ID) {
	for proxy, sequences := range a.sequences {
		if sequences[getSlotKey(id)] <= id.Sequence {
			delete(sequences, getSlotKey(id))
		}
		if len(sequences) == 0 {
			delete(a.sequences, proxy)
		}
	}
}

// hasWriteOutside reports whether a write was abandoned on another connection than target.
func (a *abandonedWrites) hasWriteOutside(target *hedging.Member) bool {
	return len(a.sequences) > 1 || len(a.sequences) == 1 && a.sequences[target] == nil
}

// listBatch returns at most maxRetirementBatch IDs.
func (a *abandonedWrites) listBatch() (batch []requestid.ID) {
	for _, sequences := range a.sequences {
		for id, sequence := range sequences {
			id.Sequence = sequence
			if batch = append(batch, id); len(batch) == maxRetirementBatch {
				return batch
			}
		}
	}
	return batch
}

// mayChangeProxy reports whether the writes need IDs also behind a proxy. Even one URL can lead to several. It requires the mutex.
func (c *Cluster) mayChangeProxy() bool {
	return c.config.OrdersProxies && !c.policy.HasRequestIDs()
}

// isTransient holds for each error that leaves a write's outcome unknown.
func isTransient(err error) bool {
	return slices.Contains([]codes.Code{codes.Unavailable, codes.Unknown, codes.Canceled, codes.DeadlineExceeded}, status.Code(err))
}

// writeThroughProxy sends op once, as an etcd call. isRejected is set if it has had no effect.
func (c *Cluster) writeThroughProxy(ctx context.Context, op operation, id requestid.ID) (_ *pool.Buffer, isRejected bool, _ error) {
	var target *link
	op.kind, op.ClientID, op.lastTarget = hedging.KindOnce, id, &target
	response, decision, err := c.execute(ctx, op)
	var proxy *hedging.Member
	if target != nil && target.OrdersCancellations() {
		proxy = target.member
	}
	isRejected = decision == hedging.DecisionRejected || errors.Is(err, requestid.ErrUnknownSession) || errors.Is(err, rpctypes.ErrGRPCNoLeader)
	if !isRejected && isTransient(err) {
		// The call may have gone to a member that has replaced the proxies meanwhile.
		op.fenced.Abandon()
		if target != nil {
			c.update(func(time.Time) { c.sessions.abandoned.addWrite(proxy, id) })
		}
	} else if !isTransient(err) {
		c.update(func(time.Time) {
			c.sessions.abandoned.lastDuration = 0
			// The cluster commits, so this adds no load to an outage. The next change of the proxy then waits for one batch.
			if err == nil && len(c.sessions.abandoned.sequences[proxy]) >= maxRetirementBatch {
				c.startRetirement(false)
			}
		})
	}
	return response, isRejected, err
}

// startRetirement returns the attempt in progress, or a new one. That outlasts its callers, whose timeouts may be too short for it. It requires the mutex.
func (c *Cluster) startRetirement(requiresLeader bool) *retirement {
	current := &c.sessions.abandoned.attempt
	if requiresLeader {
		current = &c.sessions.abandoned.attemptWithLeader
	}
	if *current == nil {
		attempt, batch := &retirement{done: make(chan struct{})}, c.sessions.abandoned.listBatch()
		retryDelay := minRetirementTimeout
		if abandoned := &c.sessions.abandoned; abandoned.lastDuration > 0 && abandoned.sequences[nil] != nil {
			// Commits are slow, and the next write would wait for that of a needless retry.
			attempt.previousDuration, retryDelay = abandoned.lastDuration, min(retryDelay+2*abandoned.lastDuration, defaultTimeout)
		}
		*current = attempt
		go func() {
			startTime := time.Now()
			attempt.err = c.retireBatch(batch, requiresLeader, retryDelay)
			c.update(func(now time.Time) {
				if attempt.err == nil {
					attempt.duration = now.Sub(startTime)
				}
				*current, c.sessions.abandoned.lastDuration = nil, attempt.duration
			})
			close(attempt.done)
		}()
	}
	return *current
}

// waitForResult also fails a write that has less time left than each of two consecutive retirements took. If that
// write were sent, it would be abandoned too, and leave the next one too little time in turn. One duration alone may be that of an outage.
func (r *retirement) waitForResult(ctx context.Context) error {
	select {
	case <-r.done:
		if deadline, hasDeadline := ctx.Deadline(); r.err == nil && r.previousDuration > 0 && hasDeadline && time.Until(deadline) < min(r.duration, r.previousDuration) {
			return rpctypes.ErrGRPCTimeout
		}
		return r.err
	case <-ctx.Done():
		return convertContextError(ctx)
	}
}

func (c *Cluster) retireBatch(batch []requestid.ID, requiresLeader bool, retryDelay time.Duration) error {
	var calls errgroup.Group
	for _, id := range batch {
		calls.Go(func() error {
			response, err := c.executeWithRetries(c.ctx, newRetireOperation(id, requiresLeader), retryDelay)
			response.Release()
			// Any other error shows that the write was applied or has lost its session, or that no retirement is possible.
			if isTransient(err) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
				return err
			}
			c.update(func(time.Time) { c.sessions.abandoned.removeWrites(id) })
			return nil
		})
	}
	return calls.Wait()
}

// executeWithRetries is for the calls that all writes wait for. A balancer may send one to a frozen proxy while others answer the pings,
// so retries start after timeout, which doubles for each up to defaultTimeout. The first call continues beside them, because it may
// only be waiting for a slow commit, which each retry needs again. The first result other than a retry's timeout is returned.
func (c *Cluster) executeWithRetries(ctx context.Context, op operation, timeout time.Duration) (*pool.Buffer, error) {
	type result struct {
		response *pool.Buffer
		err      error
	}
	results := make(chan result, 2)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	retryTimer := time.AfterFunc(timeout, func() {
		defer cancel()
		for {
			timeout = min(2*timeout, defaultTimeout)
			retryCtx, cancelRetry := context.WithTimeout(ctx, timeout)
			response, _, err := c.execute(retryCtx, op)
			cancelRetry()
			if !isOwnTimeout(retryCtx, err) || isOwnTimeout(ctx, err) {
				results <- result{response, err}
				return
			}
		}
	})
	response, _, err := c.execute(ctx, op)
	if retryTimer.Stop() {
		return response, err
	}
	results <- result{response, err}
	cancel()
	first, second := <-results, <-results
	second.response.Release()
	return first.response, first.err
}

func newRetireOperation(id requestid.ID, requiresLeader bool) operation {
	request := Request{Method: requestid.RetireMethod, Metadata: Metadata{RequiresLeader: requiresLeader}, Body: requestid.AppendID(nil, id)}
	return operation{Request: request, kind: hedging.KindOpen}
}

// retireID returns nil if the write with id has not been applied, and never will be.
func (c *Cluster) retireID(ctx context.Context, id requestid.ID, requiresLeader bool) error {
	response, _, err := c.execute(ctx, newRetireOperation(id, requiresLeader))
	response.Release()
	return err
}
