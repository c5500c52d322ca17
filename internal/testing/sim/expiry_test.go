package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/node/replica"
)

// grantLeaseWithKeys returns a lease that only the caller renews.
func (s *simulation) grantLeaseWithKeys(ttlSeconds int64, keyCount int) *leaseClient {
	client := &leaseClient{id: int64(len(s.workload.leases) + 1), ttl: time.Duration(ttlSeconds) * time.Second, renewedAt: s.now}
	s.workload.leases = append(s.workload.leases, client)
	leader, request := s.findLeader(), &pb.TxnRequest{}
	leader.submitWrite(&write{command: state.NewLeaseGrantCommand(client.id, ttlSeconds), execute: func() outcome { return s.oracle.model.grantLease(client.id) }})
	for index := range keyCount {
		request.Success = append(request.Success, newPutOperation(&pb.PutRequest{Key: fmt.Appendf(nil, "event/%d/%d", index, client.id), Lease: client.id}))
	}
	leader.submitTxnRequest(request)
	leader.finishStep()
	return client
}

func TestMassExpiryIsBoundedByKeysAndTakesSmallLeasesFirst(t *testing.T) {
	const leaseCount, keysPerLease, leasesPerEntry = 60, 10, 2
	configure := func(p *parameters) { p.maxExpiryCost, p.watch = leasesPerEntry*keysPerLease, watch.Config{} }
	runConfigured(t, 3, configure, func(s *simulation) {
		var clients []*leaseClient
		for range leaseCount {
			clients = append(clients, s.grantLeaseWithKeys(2, keysPerLease))
		}
		s.runFor(50 * time.Millisecond)
		lock := s.grantLeaseWithKeys(2, 1)
		s.waitUntil("the lock expires", func() bool { return lock.expiry != nil })
		if middle := clients[leaseCount/2].expiry; middle != nil && middle.appendedAt <= lock.expiry.appendedAt {
			s.fail("scenario", "the lock expired after half of the large leases")
		}

		renewed, clients, leader := clients[leaseCount-1], clients[:leaseCount-1], s.findLeader()
		renewed.renewedAt = s.now // checkExpiry requires a full TTL from here.
		leader.replica.RenewLease(renewed.id, auth.NoStamp, func(replica.Response, error) {})
		leader.finishStep()
		s.waitUntil("the large leases expire", func() bool {
			return !slices.ContainsFunc(clients, func(c *leaseClient) bool { return c.expiry == nil })
		})
		for index := leasesPerEntry; index < len(clients); index++ {
			if interval := clients[index].expiry.appendedAt - clients[index-leasesPerEntry].expiry.appendedAt; interval.Abs() < replica.TickInterval/4 {
				s.fail("scenario", "%d leases expired within %v, expected at most %d", leasesPerEntry+1, interval, leasesPerEntry)
			}
		}
	})
}

func TestRenewalWaitsOnlyForChangesOfItsOwnLease(t *testing.T) {
	runConfigured(t, 3, func(p *parameters) { p.holdProbability = 0 }, func(s *simulation) {
		kept, revoked := s.grantLeaseWithKeys(2, 1), s.grantLeaseWithKeys(2, 1)
		s.runFor(200 * time.Millisecond)
		leader, follower := s.findLeader(), s.findFollower().process
		leader.applier.starvedUntil = s.now + 400*time.Millisecond
		follower.submitWrite(&write{command: state.NewLeaseRevokeCommand(revoked.id), execute: func() outcome { return s.oracle.model.revokeLease(revoked.id) }})
		follower.finishStep()
		s.waitUntil("a follower applies the revocation", func() bool { return !s.oracle.model.leases[revoked.id] })
		granted := s.grantLeaseWithKeys(2, 1)
		s.waitUntil("a follower applies the grant", func() bool { return s.oracle.model.leases[granted.id] })

		ttls := map[int64]int64{}
		for _, id := range []int64{revoked.id, kept.id, granted.id} {
			follower.replica.RenewLease(id, auth.NoStamp, newCallback(follower, func(response replica.Response, err error) {
				ttls[id] = response.TTL
				if err != nil {
					s.fail("scenario", "the renewal of lease %d failed: %v", id, err)
				}
			}))
		}
		follower.finishStep()
		s.waitUntil("the unchanged lease is renewed", func() bool { return ttls[kept.id] == 2 })
		if s.now >= leader.applier.starvedUntil || s.findLeader() != leader {
			s.fail("scenario", "the renewal waited for the leader's applier")
		}
		s.waitUntil("all renewals are answered", func() bool { return len(ttls) == 3 })
		if ttls[revoked.id] != 0 || ttls[granted.id] != 2 {
			s.fail("scenario", "TTL=%d for the revoked lease and %d for the new one, expected 0 and 2", ttls[revoked.id], ttls[granted.id])
		}
	})
}
