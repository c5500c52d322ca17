package sim

import (
	"maps"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
)

const (
	// leaseInterval is the mean time between grants.
	leaseInterval   = 300 * time.Millisecond
	renewalInterval = 200 * time.Millisecond
	// maxUndetectedGap is the longest pause or clock jump that a replica cannot tell from its wait for a tick.
	maxUndetectedGap = replica.TickInterval * 3 / 2
)

// leaseClient grants one lease, renews it for a while, and revokes or abandons it.
type leaseClient struct {
	id  int64
	ttl time.Duration
	// renewedAt is the latest start of a grant or renewal that was acknowledged.
	renewedAt time.Duration
	// expiry is the entry that expired the lease, or nil.
	expiry *appendedEntry
}

// clockGap is a period in which a process did not run, or an empty one at a jump of its clock.
type clockGap struct{ start, end time.Duration }

func (p *process) submitGrant() {
	s := p.simulation
	seconds := choose[int64](s, 1, 1, 2)
	client := &leaseClient{id: int64(len(s.workload.leases) + 1), ttl: time.Duration(seconds) * time.Second, renewedAt: s.now}
	s.workload.leases = append(s.workload.leases, client)
	p.submitWrite(&write{
		command:   state.NewLeaseGrantCommand(client.id, seconds),
		execute:   func() outcome { return s.oracle.model.grantLease(client.id) },
		onSuccess: func() { s.keepLeaseAlive(client) },
	})
}

func (s *simulation) keepLeaseAlive(client *leaseClient) {
	abandonAt := s.now + s.drawDuration(4*time.Second)
	// The longer interval makes renewals race with the expiry.
	s.repeat(choose(s, renewalInterval, client.ttl), func() bool {
		p := s.chooseServer()
		isActive := s.now < abandonAt && !s.workload.isStopped
		switch {
		case p == nil:
			return isActive
		case isActive:
			p.submitRenewal(client)
		case s.drawBool(0.2):
			p.submitWrite(&write{command: state.NewLeaseRevokeCommand(client.id), execute: func() outcome { return s.oracle.model.revokeLease(client.id) }})
		}
		p.finishStep()
		return isActive
	})
}

func (p *process) submitRenewal(client *leaseClient) {
	submittedAt, existed, isRenewal := p.now, p.oracle.model.leases[client.id], p.drawBool(0.85)
	checkResponse := func(response replica.Response, err error) {
		switch {
		case err != nil:
		case response.TTL == 0:
			p.count("renewal of an ended lease")
			if p.oracle.model.leases[client.id] {
				p.fail("lease exists", "member %d reports that the granted lease %d does not exist", p.id, client.id)
			}
		case !existed:
			p.fail("no renewal after expiry", "member %d reports a TTL for lease %d, which had ended before the request", p.id, client.id)
		case isRenewal:
			p.count("renewal acknowledged")
			client.renewedAt = max(client.renewedAt, submittedAt)
			p.checkExpiry(client)
		}
	}
	if x := p.chooseProxy(); x != nil && isRenewal {
		x.renewals.submitRenewal(client.id, checkResponse)
		return
	}
	done := newCallback(p, checkResponse)
	switch {
	case p.options.defect == defectRenewLocally:
		granted, _ := p.machine.Leases().Get(client.id)
		done(replica.Response{TTL: max(granted.TTL, 1)}, nil)
	case isRenewal:
		p.replica.RenewLease(client.id, auth.NoStamp, done)
	default:
		p.replica.GetLeaseRemaining(client.id, done)
	}
}

// commitExpiry is called when the first member applies the expiry of the lease with id.
func (s *simulation) commitExpiry(entry *appendedEntry, id int64) {
	if s.oracle.model.revokeLease(id).err == nil {
		s.count("lease expired")
		client := s.workload.leases[id-1]
		client.expiry = entry
		s.checkExpiry(client)
	}
}

// checkExpiry checks that one leader ran for a whole TTL between the last acknowledged renewal
// and the append of the expiry, if there is one. With the checkpoint gate, earlier leaders count too.
func (s *simulation) checkExpiry(client *leaseClient) {
	if client.expiry == nil {
		return
	}
	last := s.oracle.leaders[client.expiry.term]
	runningTime := last.measureRunningTime(client.renewedAt, client.expiry.appendedAt)
	if last.leader.hasCheckpointGate {
		end := last.electedAt
		for _, term := range slices.Backward(slices.Sorted(maps.Keys(s.oracle.leaders))) {
			if earlier := s.oracle.leaders[term]; term < client.expiry.term && earlier.leader.hasCheckpointGate {
				runningTime += earlier.measureRunningTime(client.renewedAt, end)
				end = min(end, earlier.electedAt)
			}
		}
	}
	if runningTime < client.ttl {
		s.fail("full TTL", "lease %d with a TTL of %v was renewed at %v, and member %d, elected at %v, expired it at %v after a running time of %v",
			client.id, client.ttl, client.renewedAt, last.leader.id, last.electedAt, client.expiry.appendedAt, runningTime)
	}
}

// measureRunningTime returns the time from start to end, after the election, in which the leader ran.
func (l leadership) measureRunningTime(start, end time.Duration) time.Duration {
	start = max(start, l.electedAt)
	if l.leader.killedAt != 0 {
		end = min(end, l.leader.killedAt)
	}
	runningTime := end - start
	var longestUndetected time.Duration
	for _, gap := range l.leader.clockGaps {
		switch overlap := min(gap.end, end) - max(gap.start, start); {
		case overlap < 0:
		case gap.start == gap.end:
			runningTime += maxUndetectedGap
		case gap.end-gap.start > maxUndetectedGap:
			runningTime -= overlap
		default:
			longestUndetected = max(longestUndetected, overlap)
		}
	}
	return max(0, runningTime-longestUndetected)
}
