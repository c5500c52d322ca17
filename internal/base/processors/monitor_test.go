package processors

import (
	"testing"
	"time"
)

func TestMonitorSeparatesBurstsFromSustainedCongestion(t *testing.T) {
	var sample Sample
	monitor, now := NewMonitor(func() Sample { return sample }), time.Now()
	for i, step := range []struct {
		elapsed     time.Duration
		isCongested bool
		expected    Congestion
	}{
		{0, false, Congestion{}},
		{MonitorPeriod / 2, true, Congestion{}},
		{time.Second, true, Congestion{IsCurrent: true}},
		{MonitorPeriod, true, Congestion{IsCurrent: true}},
		{MonitorPeriod, false, Congestion{}},
		{MonitorPeriod, true, Congestion{IsCurrent: true, IsSustained: true}},
		{17 * MonitorPeriod, false, Congestion{IsSustained: true}},
		{MonitorPeriod, false, Congestion{}},
	} {
		now, sample.IsCongested = now.Add(step.elapsed), step.isCongested
		if actual := monitor.GetCongestion(now); actual != step.expected {
			t.Errorf("step %d: GetCongestion returned %+v, expected %+v", i, actual, step.expected)
		}
	}
}
