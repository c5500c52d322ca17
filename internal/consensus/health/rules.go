package health

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Thresholds; journal/health-verdicts.md has the measurements behind them.
const (
	// inactivityProbes is the number of probe intervals without a probe after which
	// a peer is unresponsive.
	inactivityProbes = 40

	slowSyncDuration    = 100 * time.Millisecond
	minSlowSyncCount    = 3
	stalledSyncDuration = 500 * time.Millisecond
	hungSyncDuration    = 5 * time.Second
	// A sync is abnormal only above these multiples of the peers' syncs.
	peakSyncFactor = 3
	meanSyncFactor = 20

	// backgroundLoss is the loss rate that is always tolerated.
	backgroundLoss = 0.01
	lossFactor     = 2
	// lossDeviations puts the loss threshold where a Poisson count exceeds it
	// with a probability of about 1e-8.
	lossDeviations = 5.5

	// congestedSyncMargin applies while the local CPU is congested, because the
	// measured duration of a sync then includes the log writer's waits for a processor.
	congestedSyncMargin = 400 * time.Millisecond
)

// peerBaseline selects the second-worst value among three or more peers, so that
// one faulty peer cannot mask a fault here, and the worst among fewer.
type peerBaseline struct {
	count         int
	worst, second time.Duration
}

func (b *peerBaseline) add(value time.Duration) {
	b.count++
	b.worst, b.second = max(b.worst, value), max(b.second, min(b.worst, value))
}

func (b *peerBaseline) get() time.Duration {
	if b.count >= 3 {
		return b.second
	}
	return b.worst
}

// pathLoss sums the loss of the local member's links in one direction.
type pathLoss [windowCount]struct {
	total, worst lossCount
	// cleanCount counts the links that lose no more than backgroundLoss.
	cleanCount int
	// unexplainedCount counts the lossy links to peers whose other links have no fault. It is 0 in the
	// short window, which reacts before other members can report such a peer as unresponsive.
	unexplainedCount int
}

func (p *pathLoss) add(loss [windowCount]lossCount, hasOtherLinkFault bool) {
	for window, count := range loss {
		p[window].total.add(count)
		if count.lost >= p[window].worst.lost {
			p[window].worst = count
		}
		if count.expected > 0 && count.getRate() <= backgroundLoss {
			p[window].cleanCount++
		}
	}
	if !hasOtherLinkFault && loss[longWindow].getRate() > backgroundLoss {
		p[longWindow].unexplainedCount++
	}
}

// evaluate discards the worst link, which one faulty peer or link explains, and compares the loss on the others
// with backgroundRate. With majorityLinkCount clean links, a faulty minority of the voters explains the loss,
// unless two of the lossy links lead to peers that have no other fault.
func (p *pathLoss) evaluate(backgroundRate float64, majorityLinkCount int) measurement {
	for _, window := range p {
		rest := lossCount{window.total.lost - window.worst.lost, window.total.expected - window.worst.expected}
		if rest.expected == 0 || (window.cleanCount >= majorityLinkCount && window.unexplainedCount < 2) {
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

// background summarizes the voters other than the local member, and the links
// among them. It leaves out unresponsive voters.
type background struct {
	voterCount         int
	peakSync, meanSync peerBaseline
	loss               [windowCount]lossCount
}

func (m *Monitor) isWitness(now time.Duration, p *peer) bool {
	return p != nil && !p.IsLearner && m.isReachable(now, p)
}

func (m *Monitor) measureBackground(now time.Duration) (b background) {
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
		for i := range p.row.links {
			l := &p.row.links[i]
			other := m.findPeer(l.peerID)
			if !m.isWitness(now, other) {
				continue
			}
			if l.isUnresponsive || l.loss[longWindow].getRate() > backgroundLoss {
				expiry := now + longWindowProbes*m.config.ProbeInterval
				p.linkFaultExpiry, other.linkFaultExpiry = expiry, expiry
			}
			if !l.isUnresponsive {
				for window, count := range l.loss {
					b.loss[window].add(count)
					p.backgroundLoss[window].add(count)
					other.backgroundLoss[window].add(count)
				}
			}
		}
	}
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
	unreachedCount := 0
	for i := range min(len(m.row.links), len(m.peers)) {
		p, local := m.peers[i], &m.row.links[i]
		if !m.isWitness(now, p) {
			continue
		}
		receiveLoss.add(local.loss, now < p.linkFaultExpiry)
		remote := p.row.findLink(m.config.ID)
		if remote == nil {
			continue
		}
		if remote.isUnresponsive {
			unreachedCount++
			continue
		}
		sendLoss.add(remote.loss, now < p.linkFaultExpiry)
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

	backgroundRate := max(b.loss[shortWindow].getRate(), b.loss[longWindow].getRate())
	majorityLinkCount := peerVoterCount - (m.voterCount-1)/2
	results[CodeSendLoss] = sendLoss.evaluate(backgroundRate, majorityLinkCount)
	results[CodeReceiveLoss] = receiveLoss.evaluate(backgroundRate, majorityLinkCount)
}
