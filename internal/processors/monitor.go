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
	// maxPeriodsPerSample keeps one pause of the process from counting as sustained.
	maxPeriodsPerSample = 3
)

// Congestion describes whether goroutines queue for a processor.
type Congestion struct {
	// IsCurrent refers to the last sample.
	IsCurrent bool
	// IsSustained means 100 ms of congestion within the last 400 ms.
	IsSustained bool
}

// Monitor tracks CPU congestion for admission control and health. Its callers take
// the samples, so it has no goroutine. It is safe for concurrent use.
type Monitor struct {
	// history has one bit for each MonitorPeriod, of which the lowest is the latest.
	history atomic.Uint32

	mutex      sync.Mutex
	takeSample func() Sample
	sampleTime time.Time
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
	history := m.history.Load()
	return Congestion{IsCurrent: history&1 != 0, IsSustained: bits.OnesCount32(history) >= minSustainedPeriods}
}

func (m *Monitor) addSample(periodCount int) {
	history := m.history.Load() << min(periodCount, historyPeriods)
	if m.takeSample().IsCongested {
		history |= 1<<min(periodCount, maxPeriodsPerSample) - 1
	}
	m.history.Store(history & (1<<historyPeriods - 1))
}
