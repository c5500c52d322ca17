package member

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/state"
)

// The quota masks a full minority, so a member with less memory than its peers applies more keys than it can hold.
// It stops before the kernel kills it. That changes no stored data, and to its peers it is like a crash.
// It stops only with an index far beyond its quota. The alarm keeps a majority of the voters from that, so
// neither a burst of calls nor the buffers and garbage of a restart stop members of equal size.

const (
	// maxResidentShare of the memory limit leaves room for the kernel's buffers and for the growth until the stop.
	maxResidentShare = 0.85
	// The index of a running member must exceed its quota by 1/indexExcessDivisor of all other memory.
	// That of a loading member must exceed it by 1/loadingExcessDivisor, because the replay needs more buffers.
	indexExcessDivisor, loadingExcessDivisor = 3, 12
	// The periods of the check while the member runs, and while it loads its data.
	memoryCheckInterval, loadingCheckInterval = 50 * time.Millisecond, 5 * time.Millisecond
	// shortageHandoffTimeout is short, because the index grows meanwhile.
	shortageHandoffTimeout = 200 * time.Millisecond
)

// MemoryShortage is the error of a member whose data does not fit its memory.
type MemoryShortage struct{ ResidentBytes, LimitBytes int64 }

func (s *MemoryShortage) Error() string {
	return fmt.Sprintf("this member has too little memory for the cluster's keys, and is out of service: it reached %d MiB of its limit of %d MiB; "+
		"its data is intact; give it more memory and restart it", s.ResidentBytes>>20, s.LimitBytes>>20)
}

// checkMemory passes if a negative quota has removed the limits.
func (m *Member) checkMemory(machine *state.Machine, excessDivisor int64) error {
	limits := m.config.Limits
	indexBytes := machine.Store().Stats().IndexBytes + int64(machine.Leases().Len())*state.LeaseMemoryBytes
	if m.config.QuotaBytes < 0 || indexBytes <= limits.StoreBytes+(limits.TotalBytes-limits.StoreBytes)/excessDivisor {
		return nil
	}
	residentBytes := admission.ReadResidentBytes()
	if float64(residentBytes) <= maxResidentShare*float64(limits.TotalBytes) {
		return nil
	}
	return &MemoryShortage{ResidentBytes: residentBytes, LimitBytes: limits.TotalBytes}
}

// newLoadingCheck returns storage.Config.CheckMemory.
func (m *Member) newLoadingCheck() func(*state.Machine) error {
	checks := rate.Sometimes{Interval: loadingCheckInterval}
	return func(machine *state.Machine) (err error) {
		checks.Do(func() { err = m.checkMemory(machine, loadingExcessDivisor) })
		return err
	}
}

// guardMemory returns a MemoryShortage, or nil once ctx ends.
func (n *node) guardMemory(ctx context.Context) error {
	for wait.Sleep(ctx, memoryCheckInterval) == nil {
		if err := n.member.checkMemory(n.machine, indexExcessDivisor); err != nil {
			handoffCtx, cancel := context.WithTimeout(ctx, shortageHandoffTimeout)
			n.member.Resign(handoffCtx)
			cancel()
			return err
		}
	}
	return nil
}
