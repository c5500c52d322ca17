package health

import (
	"cmp"
	"slices"
	"time"
)

// HandoffRecord is the cluster's latest handoff. Probes spread it, so that the
// hold-down binds whichever member leads next.
type HandoffRecord struct {
	// Term is the term that the handoff ended, 0 before the first handoff.
	Term        uint64
	RepeatCount uint8
	// FaultKinds has a bit for each kind of fault that caused this handoff or one that it repeats.
	FaultKinds uint8
	// Time is the local time of the handoff, or its age inside a probe.
	Time time.Duration
}

// shift converts r.Time from a local time to an age, or back.
func (r HandoffRecord) shift(now time.Duration) HandoffRecord {
	r.Time = now - r.Time
	return r
}

// GetLastHandoff returns the latest handoff that this member knows.
func (m *Monitor) GetLastHandoff() HandoffRecord { return m.lastHandoff }

// SetLastHandoff replaces the result of GetLastHandoff.
func (m *Monitor) SetLastHandoff(record HandoffRecord) { m.lastHandoff = record }

// RankSuccessors returns the voters that could take over, healthiest first. It overwrites buffer.
func (m *Monitor) RankSuccessors(now time.Duration, buffer []uint64) []uint64 {
	successors := buffer[:0]
	for _, p := range m.peers {
		report := &p.row.report
		if m.isWitness(now, p) && p.getInactivity(now) < m.getInactivityTimeout()/2 && p.row.healthStatus.IsHealthy() &&
			report.IsPromoted && report.IsServing && !report.RequestsDrain {
			successors = append(successors, p.ID)
		}
	}
	slices.SortStableFunc(successors, func(a, b uint64) int {
		return cmp.Compare(m.computePenalty(m.findPeer(a)), m.computePenalty(m.findPeer(b)))
	})
	return successors
}

// computePenalty orders healthy peers. It is roughly the latency, in seconds, that
// p would add as the leader, over its links to the voters other than this member.
func (m *Monitor) computePenalty(p *peer) float64 {
	const peakWeight, shareWeight, unresponsiveLinkPenalty = 0.1, 0.1, 1
	r := &p.row
	penalty := r.disk.MeanSync.Seconds() + peakWeight*r.disk.PeakSync.Seconds() + shareWeight*(r.slowShare+r.report.BufferFill)
	for _, l := range r.links {
		other := m.findPeer(l.peerID)
		if other == nil || other.IsLearner {
			continue
		}
		if reverse := other.row.findLink(p.ID); l.isUnresponsive || (reverse != nil && reverse.isUnresponsive) {
			penalty += unresponsiveLinkPenalty
		}
		penalty += l.roundTrip.Seconds() + shareWeight*l.loss[longWindow].getRate()
	}
	return penalty
}

// MeasureQuorumSyncDuration returns the time within which the disks of a quorum finish a sync, or 0 without a quorum.
func (m *Monitor) MeasureQuorumSyncDuration(now time.Duration) time.Duration {
	return m.measureQuorumDisk(now, Disk.estimateSyncDuration)
}

// MeasureQuorumPendingAge returns the highest Disk.PendingAge that every quorum has, or 0 without a quorum.
func (m *Monitor) MeasureQuorumPendingAge(now time.Duration) time.Duration {
	return m.measureQuorumDisk(now, func(disk Disk) time.Duration { return disk.PendingAge })
}

func (m *Monitor) measureQuorumDisk(now time.Duration, measure func(Disk) time.Duration) time.Duration {
	var buffer [maxProbeLinks]time.Duration
	durations := buffer[:0]
	if !m.isLearner {
		durations = append(durations, measure(m.row.disk))
	}
	for _, p := range m.peers {
		if m.isWitness(now, p) {
			durations = append(durations, measure(p.row.disk))
		}
	}
	if len(durations) <= m.voterCount/2 {
		return 0
	}
	slices.Sort(durations)
	return durations[m.voterCount/2]
}

// estimateSyncDuration reaches a new level within a few syncs, unlike MeanSync, and soon discounts a single stall, unlike PeakSync.
func (d Disk) estimateSyncDuration() time.Duration {
	return min(d.PeakSync, syncMeanWeight/4*d.MeanSync)
}
