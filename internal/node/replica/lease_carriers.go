package replica

import (
	"encoding/binary"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/kv/lease"
)

// The leader tells the voters which member carried each renewal, so that its successor can give grace to the leases of a
// member that is already unhealthy, such as the leader itself. These notices may be lost or late: a new
// leader restarts every TTL from its checkpoint, so they decide only who gets grace. The payload of frameRenewals is a series of:
//
//	carrier uint64 | lease ID uint64
const (
	renewalNoticeBytes = 16
	// maxRenewalNotices bounds the notices of one tick. It allows 100,000 renewals per second.
	maxRenewalNotices = 1024
)

// renewLease restarts the TTL of the lease with id, whose client sent the renewal to the member carrierID.
func (d *leaseDeadlines) renewLease(id int64, carrierID uint64) (ttl int64, status lease.Status) {
	ttl, status = d.expiryTracker.Renew(d.clock.Now(), id, carrierID)
	if status != lease.StatusLive {
		return ttl, status
	}
	d.renewalCount++
	if len(d.renewalNotices) < maxRenewalNotices*renewalNoticeBytes {
		d.renewalNotices = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(d.renewalNotices, carrierID), uint64(id))
	}
	return ttl, status
}

// sendRenewalNotices runs at each tick. It adds nothing to the queue of a stalled link.
func (l *leaderRole) sendRenewalNotices() {
	notices := l.leases.renewalNotices
	l.leases.renewalNotices = notices[:0]
	if len(notices) == 0 || !l.hasCommittedVersion4.Load() {
		return
	}
	frame := sealFrame(append(l.outbox.newFrame(frameRenewals, len(notices)), notices...))
	for i := range l.peers.Members {
		if voter := &l.peers.Members[i]; voter.ID != l.id && !voter.IsLearner && !l.links.isStalled(voter.ID) {
			l.outbox.add(voter.ID, frame)
		}
	}
}

func (d *leaseDeadlines) receiveRenewalNotices(payload []byte) error {
	if len(payload)%renewalNoticeBytes != 0 {
		return wire.ErrMalformed
	}
	for reader := wire.NewReader(payload); reader.Remaining() > 0 && !d.isLeader(); {
		carrierID, id := reader.Uint64(), int64(reader.Uint64())
		d.expiryTracker.Renew(d.clock.Now(), id, carrierID)
	}
	return nil
}

// updateCarriers runs at each tick of a leader.
func (d *leaseDeadlines) updateCarriers(monitor *health.Monitor) {
	d.expiryTracker.UpdateCarriers(d.clock.Now(), func(id uint64) lease.CarrierHealth {
		member := d.peers.FindMember(id)
		if member == nil {
			return lease.CarrierRemoved
		}
		status := monitor.GetSelf()
		if id != d.id {
			status, _ = monitor.GetPeer(d.now, id)
		}
		// A renewal does not wait for the disk. A drain that no operator caused shows a fault between the member and its clients.
		if status.HealthStatus.HasLinkFault() || status.HealthStatus.Has(health.CodeCPUStarved) || !status.Report.IsServing || status.Report.RequestsDrain && !member.IsCordoned {
			return lease.CarrierUnhealthy
		}
		return lease.CarrierHealthy
	})
}
