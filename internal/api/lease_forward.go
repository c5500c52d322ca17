package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/node/member"
)

// renewalForwardTimeout is the time after which forwarded renewals are repeated, perhaps on another peer.
const renewalForwardTimeout = time.Second

// deferRenewal queues a renewal that this member could not make. It does not block.
func (k *keepAliveSession) deferRenewal(id int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.deferredIDs = append(k.deferredIDs, id)
	if !k.isRouting {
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

// renewalSet holds unanswered renewals, so that each gets one response although two routes may deliver it.
type renewalSet struct {
	// datagramCount is the number of them that renewByDatagram awaits.
	datagramCount atomic.Int64

	mutex sync.Mutex
	// counts is by lease ID.
	counts map[int64]int
}

// takeRenewal returns false if all renewals of id are answered.
func (s *renewalSet) takeRenewal(id int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts[id]--
	return s.counts[id] >= 0
}

func (s *renewalSet) listIDs() (ids []int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, count := range s.counts {
		for range count {
			ids = append(ids, id)
		}
	}
	return ids
}

// routeRenewals forwards the renewals of ids or, once the member serves again, repeats them.
// The stream ends only if neither is possible and its client can go elsewhere.
func (k *keepAliveSession) routeRenewals(ids []int64) error {
	c, s, awaitingResponse := k.call, k.call.server, &renewalSet{counts: make(map[int64]int)}
	for _, id := range ids {
		awaitingResponse.counts[id]++
	}
	for wait := (routeWait{}); ; {
		state := s.routes.state.Load()
		decision, _ := s.member.GetDecision()
		if !canServeLocally(decision.Mode) {
			if err := k.forwardRenewals(awaitingResponse); !isUpstreamLoss(err) {
				return err
			}
			k.renewByDatagram(awaitingResponse)
			if decision.MayRedirect && c.shouldRedirect(infiniteServeCost) {
				return c.getRedirectError()
			}
		} else if !wait.startTime.IsZero() {
			return k.repeatRenewals(awaitingResponse)
		}
		if err := wait.waitForChange(c, state); len(awaitingResponse.listIDs()) == 0 {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (k *keepAliveSession) repeatRenewals(awaitingResponse *renewalSet) error {
	for _, id := range awaitingResponse.listIDs() {
		if !awaitingResponse.takeRenewal(id) {
			continue
		}
		if err := k.renewLease(id); err != nil {
			return err
		}
	}
	return nil
}

// forwardRenewals returns an error unless the peer has answered all.
func (k *keepAliveSession) forwardRenewals(awaitingResponse *renewalSet) error {
	s := k.call.server
	_, peer, err := s.forwarder.getPeer(false)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.delegateCredentials(k.call.ctx))
	defer cancel()
	defer time.AfterFunc(renewalForwardTimeout, cancel).Stop()
	upstream, err := pb.NewLeaseClient(peer).LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	s.counters.forwarded.Add(1)
	// The peer reads maxPendingRenewals requests without sending, and Recv reports a failure of Send.
	ids := awaitingResponse.listIDs()
	for _, id := range ids {
		_ = upstream.Send(&pb.LeaseKeepAliveRequest{ID: id})
	}
	for range ids {
		response, err := upstream.Recv()
		if err != nil {
			return err
		}
		if awaitingResponse.takeRenewal(response.ID) {
			k.recordResponse(renewal{id: response.ID, ttl: response.TTL}, nil)
		}
	}
	return nil
}

// renewByDatagram sends the renewals to the leader, and does not block. One packet passes a
// saturated link long before a forwarding connection opens. Below cluster version 4, the permissions are
// those of the member's own state, as in etcd. That must not be the state of an old or empty disk.
func (k *keepAliveSession) renewByDatagram(awaitingResponse *renewalSet) {
	s := k.call.server
	if !s.routes.hasServed.Load() || awaitingResponse.datagramCount.Load() > 0 {
		return
	}
	stamp := s.authorizer.getRenewalStamp()
	for _, id := range awaitingResponse.listIDs() {
		if k.access.checkLocally(func(c *caller) error { return c.checkLeaseWrite(id) }, s.authorizer.tokens.HasFixedExpiry()) != nil {
			continue
		}
		awaitingResponse.datagramCount.Add(1)
		s.leases.RenewLeaseByDatagram(id, stamp, func(response member.LeaseResponse, err error) {
			awaitingResponse.datagramCount.Add(-1)
			if err == nil && awaitingResponse.takeRenewal(id) {
				k.recordResponse(renewal{id: id, ttl: response.TTL}, nil)
			}
		})
	}
}
