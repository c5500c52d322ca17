package health

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Thresholds; journal/health-verdicts.md has the measurements behind them.
const (
	// silenceProbes is the number of probe intervals without a probe after which
	// a peer is silent.
	silenceProbes = 40

	slowSyncDuration    = 100 * time.Millisecond
	minSlowSyncCount    = 3
	stalledSyncDuration = 500 * time.Millisecond
	hungSyncDuration    = 5 * time.Second
	// A sync is abnormal only above these multiples of the peers' syncs.
	peakSyncFactor = 3
	meanSyncFactor = 20

	minCPUWait    = 0.75
	cpuWaitFactor = 5

	// backgroundLoss is the loss rate that is always tolerated.
	backgroundLoss = 0.01
	lossFactor     = 2
	// lossDeviations puts the loss threshold where a Poisson count exceeds it
	// with a probability of about 1e-8.
	lossDeviations = 5.5

	minRoundTrip         = 50 * time.Millisecond
	minUnacknowledgedAge = 100 * time.Millisecond
	linkDelayFactor      = 4
	// maxBacklogCPUWait is the scheduling delay above which a backlog says
	// nothing about the link.
	maxBacklogCPUWait = 0.25
	// The thresholds of a link rise by these margins while the CPU at either end is
	// congested. Probes and messages then also wait in run queues.
	congestedRoundTripMargin = 100 * time.Millisecond
	congestedAgeMargin       = time.Second
	// congestedSyncMargin applies while the local CPU is congested, because the
	// measured duration of a sync then includes the log writer's waits for a processor.
	congestedSyncMargin = 400 * time.Millisecond
	// catchUpPeriod is how long a returning peer may saturate the leader's interface.
	catchUpPeriod = 5 * time.Second
	// saturationWindows is the number of healthy windows that end a saturation.
	saturationWindows = 3
)

// peerBaseline selects the second-worst value among three or more peers, so that
// one faulty peer cannot mask a fault here, and the worst among fewer.
type peerBaseline[T time.Duration | float64] struct {
	count         int
	worst, second T
}

func (b *peerBaseline[T]) add(value T) {
	b.count++
	b.worst, b.second = max(b.worst, value), max(b.second, min(b.worst, value))
}

func (b *peerBaseline[T]) get() T {
	if b.count >= 3 {
		return b.second
	}
	return b.worst
}

// pathLoss sums the loss of the local member's links in one direction.
type pathLoss [windowCount]struct{ total, worst lossCount }

func (p *pathLoss) add(loss [windowCount]lossCount) {
	for window, count := range loss {
		p[window].total.add(count)
		if count.lost >= p[window].worst.lost {
			p[window].worst = count
		}
	}
}

// evaluate discards the worst link, which one faulty peer or link explains, and
// compares the loss on the others with backgroundRate.
func (p *pathLoss) evaluate(backgroundRate float64) measurement {
	for _, window := range p {
		rest := lossCount{window.total.lost - window.worst.lost, window.total.expected - window.worst.expected}
		if rest.expected == 0 {
			continue
		}
		mean := float64(rest.expected) * max(backgroundLoss, lossFactor*backgroundRate)
		threshold := (mean + lossDeviations*(math.Sqrt(mean)+1)) / float64(rest.expected)
		if result := (measurement{rest.getRate(), threshold}); result.isExceeded() {
			return result
		}
	}
	return measurement{}
}

// slowLinks counts the local member's links on which a delay reaches its threshold.
type slowLinks struct {
	count    int
	smallest measurement
}

func (s *slowLinks) add(value, threshold time.Duration) {
	if current := compareDurations(value, threshold); current.isExceeded() {
		if s.count++; s.count == 1 || current.value < s.smallest.value {
			s.smallest = current
		}
	}
}

func (s *slowLinks) evaluate(minCount int) measurement {
	if s.count < minCount {
		return measurement{}
	}
	return s.smallest
}

// background summarizes the voters other than the local member, and the links
// among them. It leaves out silent voters.
type background struct {
	voterCount         int
	peakSync, meanSync peerBaseline[time.Duration]
	cpuWait            peerBaseline[float64]
	loss               [windowCount]lossCount
	// roundTrip and unacknowledgedAge are means over the links.
	roundTrip, unacknowledgedAge time.Duration
}

func (m *Monitor) isWitness(now time.Duration, p *peer) bool {
	return p != nil && !p.IsLearner && m.isHeard(now, p)
}

func (m *Monitor) measureBackground(now time.Duration) (b background) {
	var linkCount time.Duration
	for _, p := range m.peers {
		p.backgroundLoss = [windowCount]lossCount{}
	}
	for _, p := range m.peers {
		if !m.isWitness(now, p) {
			continue
		}
		b.voterCount++
		b.peakSync.add(p.row.disk.PeakSync)
		b.meanSync.add(p.row.disk.MeanSync)
		b.cpuWait.add(p.row.cpuWait)
		for i := range p.row.links {
			l := &p.row.links[i]
			if other := m.findPeer(l.peerID); !l.isSilent && m.isWitness(now, other) {
				linkCount++
				for window, count := range l.loss {
					b.loss[window].add(count)
					p.backgroundLoss[window].add(count)
					other.backgroundLoss[window].add(count)
				}
				b.roundTrip += l.roundTrip
				b.unacknowledgedAge += l.unacknowledgedAge
			}
		}
	}
	b.roundTrip /= max(linkCount, 1)
	b.unacknowledgedAge /= max(linkCount, 1)
	if b.voterCount >= 3 {
		m.excludeLossiestPeer(&b)
	}
	return b
}

// excludeLossiestPeer removes that peer's links from b.loss, so that it cannot mask a fault here.
func (m *Monitor) excludeLossiestPeer(b *background) {
	for window := range b.loss {
		worst := slices.MaxFunc(m.peers, func(p, other *peer) int {
			return cmp.Compare(p.backgroundLoss[window].lost, other.backgroundLoss[window].lost)
		}).backgroundLoss[window]
		b.loss[window].lost -= worst.lost
		b.loss[window].expected -= worst.expected
	}
}

// evaluateRules applies every rule to the local member's row and column of the matrix.
func (m *Monitor) evaluateRules(now time.Duration) (results [codeCount]measurement) {
	b := m.measureBackground(now)
	if m.row.report.IsDiskFull {
		results[CodeDiskFull] = measurement{1, 1}
	}
	m.evaluateDisk(&b, &results)
	if b.voterCount > 0 {
		results[CodeCPUStarved] = measurement{m.row.cpuWait, max(minCPUWait, cpuWaitFactor*b.cpuWait.get())}
	}
	m.evaluateLinks(now, &b, &results)
	return results
}

func (m *Monitor) evaluateDisk(b *background, results *[codeCount]measurement) {
	hasSlowSync := m.disk.hasSlowSync
	m.disk.hasSlowSync = false
	if b.voterCount == 0 && m.voterCount > 1 {
		return
	}
	relative := max(peakSyncFactor*b.peakSync.get(), meanSyncFactor*b.meanSync.get())
	results[CodeDiskHung] = compareDurations(m.row.disk.PendingAge, max(hungSyncDuration, relative))
	if b.voterCount == 0 {
		return
	}
	var margin time.Duration
	if m.row.report.IsCPUCongested {
		margin = congestedSyncMargin
	}
	results[CodeDiskStalled] = compareDurations(m.row.disk.PendingAge, max(stalledSyncDuration+margin, relative))
	if hasSlowSync && m.disk.slowCounts[0]+m.disk.slowCounts[1] >= minSlowSyncCount {
		results[CodeDiskSlow] = compareDurations(m.row.disk.PeakSync, max(slowSyncDuration+margin, relative))
	}
}

func (m *Monitor) evaluateLinks(now time.Duration, b *background, results *[codeCount]measurement) {
	var sendLoss, receiveLoss pathLoss
	var delayed, sendDelayed, sendBacklog, receiveBacklog slowLinks
	unreachedCount := 0
	roundTripThreshold := max(minRoundTrip, linkDelayFactor*b.roundTrip)
	ageThreshold := minUnacknowledgedAge + linkDelayFactor*max(b.unacknowledgedAge, b.roundTrip)
	for i := range m.row.links {
		p, local := m.peers[i], &m.row.links[i]
		if !m.isWitness(now, p) {
			continue
		}
		receiveLoss.add(local.loss)
		remote := p.row.findLink(m.config.ID)
		if remote == nil {
			continue
		}
		if remote.isSilent {
			unreachedCount++
			continue
		}
		sendLoss.add(remote.loss)
		roundTripThreshold, ageThreshold := roundTripThreshold, ageThreshold
		if m.row.report.IsCPUCongested || p.row.report.IsCPUCongested {
			roundTripThreshold, ageThreshold = roundTripThreshold+congestedRoundTripMargin, ageThreshold+congestedAgeMargin
		}
		delayed.add(p.roundTrip.get(), roundTripThreshold)
		if max(m.row.cpuWait, p.row.cpuWait) < maxBacklogCPUWait {
			sendBacklog.add(local.unacknowledgedAge, ageThreshold)
			receiveBacklog.add(remote.unacknowledgedAge, ageThreshold)
			if now-p.heardAt < 2*m.config.ProbeInterval {
				sendDelayed.add(remote.roundTrip-p.roundTrip.get(), roundTripThreshold)
			}
		}
	}

	peerVoterCount := m.voterCount
	if !m.isLearner {
		peerVoterCount--
	}
	// The loss of this many voters leaves no quorum.
	quorumLossCount := float64(m.voterCount - m.voterCount/2)
	results[CodeIsolated] = measurement{float64(peerVoterCount - b.voterCount), quorumLossCount}

	// One link cannot tell which of its ends is at fault.
	majorityCount := max(peerVoterCount/2+1, 2)
	results[CodeSendBlocked] = measurement{float64(unreachedCount), float64(majorityCount)}
	results[CodeLinkDelay] = delayed.evaluate(majorityCount)
	results[CodeSendDelay] = sendDelayed.evaluate(majorityCount)
	results[CodeSendBacklog] = sendBacklog.evaluate(majorityCount)
	results[CodeReceiveBacklog] = receiveBacklog.evaluate(majorityCount)

	if now < m.catchUpUntil && m.row.report.LeaderID == m.config.ID {
		results[CodeSendBacklog], results[CodeReceiveBacklog] = measurement{}, measurement{}
	}
	m.excludeSaturation(now, results)

	backgroundRate := max(b.loss[shortWindow].getRate(), b.loss[longWindow].getRate())
	results[CodeSendLoss] = sendLoss.evaluate(backgroundRate)
	results[CodeReceiveLoss] = receiveLoss.evaluate(backgroundRate)
}

// excludeSaturation clears the results of the rules for slow links if the fault
// has followed the leadership here. The load then exceeds every member's links.
func (m *Monitor) excludeSaturation(now time.Duration, results *[codeCount]measurement) {
	report, last := &m.row.report, &m.policy.last
	if report.LeaderID != m.config.ID {
		return
	}
	// A handoff in the current term is this member's own, and saturated links cause no disk fault.
	isSuccessor := last.faultKinds&^faultKindDisk != 0 && last.term < report.Term && now-last.time < m.config.HoldDown
	for _, code := range [...]Code{CodeLinkDelay, CodeSendDelay, CodeSendBacklog, CodeReceiveBacklog} {
		if results[code].isExceeded() && (now < m.saturatedUntil || isSuccessor && m.hasPeerWithSlowLinks(now)) {
			m.saturatedUntil, results[code] = now+saturationWindows*m.config.HealthyWindow, measurement{}
		}
	}
}

func (m *Monitor) hasPeerWithSlowLinks(now time.Duration) bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool { return m.isWitness(now, p) && p.row.verdict.HasSlowLinks() })
}
