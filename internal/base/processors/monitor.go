package processors

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MonitorPeriod is the shortest sample of a Monitor, and the unit of its history.
	MonitorPeriod = 20 * time.Millisecond
	// Congestion is sustained if it fills minSustainedPeriods of the last
	// historyPeriods. That exempts a burst, such as the one after an election.
	historyPeriods      = 20
	minSustainedPeriods = 5
	// It remains so down to minRemainingPeriods. A wait is counted only when it
	// ends, so the samples during a long pass through the run queue look idle.
	minRemainingPeriods = 2
	// maxPeriodsPerSample keeps one pause of the process from counting as sustained.
	maxPeriodsPerSample = 3
)

// Congestion describes whether goroutines queue for a processor.
type Congestion struct {
	// IsCurrent refers to the last sample.
	IsCurrent bool
	// IsSustained starts with 100 ms of congestion within 400 ms, and ends below 40 ms.
	IsSustained bool
	// HasIdleProcessor is that of the last sample.
	HasIdleProcessor bool
}

// Monitor tracks CPU congestion for admission control and health. Its callers take
// the samples, so it has no goroutine. It is safe for concurrent use.
type Monitor struct {
	isCurrent, isSustained, hasIdleProcessor atomic.Bool

	mutex      sync.Mutex
	takeSample func() Sample
	sampleTime time.Time
	// history has one bit for each MonitorPeriod, of which the lowest is the latest.
	history uint32
}

// NewMonitor returns a Monitor of the samples of takeSample, such as Meter.TakeSample.
func NewMonitor(takeSample func() Sample) *Monitor { return &Monitor{takeSample: takeSample} }

// GetCongestion takes a sample if one is due. It does not block.
func (m *Monitor) GetCongestion(now time.Time) Congestion {
	if m.mutex.TryLock() {
		if elapsed := now.Sub(m.sampleTime); elapsed >= MonitorPeriod {
			m.sampleTime = now
			m.addSample(int(elapsed.Round(MonitorPeriod) / MonitorPeriod))
		}
		m.mutex.Unlock()
	}
	return Congestion{IsCurrent: m.isCurrent.Load(), IsSustained: m.isSustained.Load(), HasIdleProcessor: m.hasIdleProcessor.Load()}
}

func (m *Monitor) addSample(periodCount int) {
	sample := m.takeSample()
	isCongested := sample.IsCongested
	m.hasIdleProcessor.Store(sample.HasIdleProcessor)
	m.history <<= min(periodCount, historyPeriods)
	if isCongested {
		m.history |= 1<<min(periodCount, maxPeriodsPerSample) - 1
	}
	congestedCount := bits.OnesCount32(m.history & (1<<historyPeriods - 1))
	m.isCurrent.Store(isCongested)
	m.isSustained.Store(congestedCount >= minSustainedPeriods || m.isSustained.Load() && congestedCount >= minRemainingPeriods)
}
