package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// renewalForwardTimeout is the time after which forwarded renewals are repeated, perhaps on another peer.
const renewalForwardTimeout = time.Second

// deferRenewal queues a renewal that this member could not make. It does not block.
func (k *keepAliveSession) deferRenewal(id int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.deferredIDs = append(k.deferredIDs, id); !k.isRouting {
		k.isRouting = true
		go k.routeDeferred()
	}
}

// routeDeferred is the only goroutine of a session, and runs while it has deferred renewals.
func (k *keepAliveSession) routeDeferred() {
	for {
		k.mutex.Lock()
		ids := k.deferredIDs
		k.deferredIDs, k.isRouting = nil, len(ids) > 0
		k.mutex.Unlock()
		if len(ids) == 0 {
			return
		}
		if err := k.routeRenewals(ids); err != nil {
			k.call.Interrupt(err)
			return
		}
	}
}

// routeRenewals forwards the renewals of ids or, once the member serves again, repeats them.
// The stream ends only if neither is possible and its client can go elsewhere.
func (k *keepAliveSession) routeRenewals(ids []int64) error {
	c, s := k.call, k.call.server
	for wait := (routeWait{}); ; {
		state := s.routes.state.Load()
		decision, _ := s.member.GetDecision()
		if !canServeLocally(decision.Mode) {
			var err error
			if ids, err = k.forwardRenewals(ids); !isUpstreamLoss(err) {
				return err
			}
			if decision.MayRedirect && c.shouldRedirect(infiniteServeCost) {
				return c.getRedirectError()
			}
		} else if !wait.startTime.IsZero() {
			for _, id := range ids {
				if err := k.renewLease(id); err != nil {
					return err
				}
			}
			return nil
		}
		if err := wait.waitForChange(c, state); err != nil {
			return err
		}
	}
}

// forwardRenewals returns, with an error, those of ids that the peer has not answered.
func (k *keepAliveSession) forwardRenewals(ids []int64) (unansweredIDs []int64, err error) {
	s := k.call.server
	_, peer, err := s.forwarder.getPeer(false)
	if err != nil {
		return ids, err
	}
	ctx, cancel := context.WithCancel(s.delegateCredentials(k.call.ctx))
	defer cancel()
	defer time.AfterFunc(renewalForwardTimeout, cancel).Stop()
	upstream, err := pb.NewLeaseClient(peer).LeaseKeepAlive(ctx)
	if err != nil {
		return ids, err
	}
	s.counters.forwarded.Add(1)
	// The peer reads maxPendingRenewals requests without sending, and Recv reports a failure of Send.
	pendingCounts := make(map[int64]int)
	for _, id := range ids {
		pendingCounts[id]++
		_ = upstream.Send(&pb.LeaseKeepAliveRequest{ID: id})
	}
	for range ids {
		var response *pb.LeaseKeepAliveResponse
		if response, err = upstream.Recv(); err != nil {
			break
		}
		pendingCounts[response.ID]--
		k.recordAnswer(renewal{id: response.ID, ttl: response.TTL}, nil)
	}
	for id, count := range pendingCounts {
		for range count {
			unansweredIDs = append(unansweredIDs, id)
		}
	}
	return unansweredIDs, err
}
