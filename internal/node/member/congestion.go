package member

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/node/replica"
)

const (
	congestionReportPeriod = 50 * time.Millisecond
	// From a fairness.Delays.Steal of minLinkStealDelay, pauses would move the links to UDP and shrink their windows.
	minLinkStealDelay = 30 * time.Millisecond
)

// GetCPUMonitor returns the monitor of the process's CPU congestion.
func (m *Member) GetCPUMonitor() *processors.Monitor { return m.cpuMonitor }

// GetDelays takes no lock.
func (m *Member) GetDelays() fairness.Delays {
	if n := m.node.Load(); n != nil {
		return n.replica.GetDelays()
	}
	return fairness.Delays{}
}

// reportCongestion tells health and the transport whether goroutines queue for a
// processor. They cannot see that, because a goroutine that a timer wakes skips the queue.
func (n *node) reportCongestion(ctx context.Context) error {
	for wait.Sleep(ctx, congestionReportPeriod) == nil {
		isCongested := n.cpuMonitor.GetCongestion(time.Now()).IsSustained
		if n.isCPUCongested.Swap(isCongested) != isCongested {
			n.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsCPUCongested = isCongested })
		}
		hasSteal := n.replica.GetDelays().Steal >= minLinkStealDelay
		n.replica.VisitPeerReports(func(id uint64, report health.Report) {
			n.transport.SetCPUCongested(id, isCongested || hasSteal || report.IsCPUCongested || report.StealDelay >= minLinkStealDelay)
		})
	}
	return nil
}
