package replica

import "time"

const (
	// egressDecayTicks is the time constant of the measured loads.
	egressDecayTicks = 10
	// congestedTickCount consecutive ticks must show a queue. A pause of this process causes one.
	congestedTickCount = 2
	// After a queue, followers carry entries for the hold period, which doubles whenever the ramp finds the interface still too small.
	minHoldPeriod = 10 * time.Second
	maxHoldPeriod = 320 * time.Second
	// rampPeriod is the time over which the leader then takes the entries back, so that a queue is noticed while it is short.
	rampPeriod = 5 * time.Second
	// congestedCPUEgressDelay is added to ForwardingConfig.MaxEgressDelay while either end queues for a processor.
	congestedCPUEgressDelay = 200 * time.Millisecond
)

// egressMonitor decides which share of a leader's entries is delegated. It is 0 until the leader's links show a queue under load.
type egressMonitor struct {
	// minBytesPerSecond is that of ForwardingConfig.
	minBytesPerSecond int
	// demandBytes is what the recent entries would cost without forwarding. It decays over egressDecayTicks.
	demandBytes int
	// queueTickCount counts the consecutive ticks with a queue. One that lasts for up to stealDelay may be a pause.
	queueTickCount int
	stealDelay     time.Duration
	// The ramp starts at holdDeadline, which is 0 before the first queue.
	holdDeadline, holdPeriod time.Duration
	// delegatedShare is between 0 and 1. creditBytes accumulates it.
	delegatedShare, creditBytes float64
}

// update runs at each tick. hasQueue refers to the links to most followers.
func (m *egressMonitor) update(now time.Duration, hasQueue bool) {
	m.queueTickCount++
	if !hasQueue || m.getDemandRate() < m.minBytesPerSecond {
		m.queueTickCount = 0
	}
	if m.queueTickCount >= congestedTickCount+int(m.stealDelay/TickInterval) {
		m.startHold(now)
	}
	m.addDemand(now, -m.demandBytes/egressDecayTicks)
}

// addDemand updates delegatedShare at once, because a burst after a pause would fill the interface before the next tick.
func (m *egressMonitor) addDemand(now time.Duration, byteCount int) {
	m.demandBytes += byteCount
	m.delegatedShare = 0
	if m.isActive(now) && m.getDemandRate() >= m.minBytesPerSecond {
		m.delegatedShare = min(1, 1-float64(now-m.holdDeadline)/float64(rampPeriod))
	}
}

// getDemandRate returns demandBytes in bytes per second.
func (m *egressMonitor) getDemandRate() int {
	return m.demandBytes * int(time.Second/TickInterval) / egressDecayTicks
}

// isActive is true during a hold period and its ramp.
func (m *egressMonitor) isActive(now time.Duration) bool {
	return m.holdDeadline != 0 && now < m.holdDeadline+rampPeriod
}

func (m *egressMonitor) startHold(now time.Duration) {
	if !m.isActive(now) {
		m.holdPeriod = minHoldPeriod
	} else if now > m.holdDeadline {
		m.holdPeriod = min(2*m.holdPeriod, maxHoldPeriod)
	}
	m.holdDeadline = now + m.holdPeriod
}

// takeShare reports whether the next entry, of byteCount, belongs to the delegated share.
func (m *egressMonitor) takeShare(byteCount int) bool {
	if m.delegatedShare == 0 || m.delegatedShare == 1 {
		return m.delegatedShare == 1
	}
	m.creditBytes += m.delegatedShare * float64(byteCount)
	if m.creditBytes <= 0 {
		return false
	}
	m.creditBytes -= float64(byteCount)
	return true
}
