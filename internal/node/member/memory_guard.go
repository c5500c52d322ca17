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
// A running member also needs an index far beyond its quota, so a burst of calls never stops members of equal size.

const (
	// maxResidentShare of the memory limit leaves room for the kernel's buffers and for the growth until the stop.
	maxResidentShare = 0.85
	// The index must exceed its quota by 1/indexExcessDivisor of all other memory.
	indexExcessDivisor = 3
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

// checkResidentMemory passes if a negative quota has removed the limits.
func (m *Member) checkResidentMemory() error {
	residentBytes, limitBytes := admission.ReadResidentBytes(), m.config.Limits.TotalBytes
	if m.config.QuotaBytes < 0 || float64(residentBytes) <= maxResidentShare*float64(limitBytes) {
		return nil
	}
	return &MemoryShortage{ResidentBytes: residentBytes, LimitBytes: limitBytes}
}

// newLoadingCheck returns storage.Config.CheckMemory. No client holds memory yet.
func (m *Member) newLoadingCheck() func() error {
	checks := rate.Sometimes{Interval: loadingCheckInterval}
	return func() (err error) {
		checks.Do(func() { err = m.checkResidentMemory() })
		return err
	}
}

// guardMemory returns a MemoryShortage, or nil once ctx ends.
func (n *node) guardMemory(ctx context.Context) error {
	limits := n.config.Limits
	maxIndexBytes := limits.StoreBytes + (limits.TotalBytes-limits.StoreBytes)/indexExcessDivisor
	for wait.Sleep(ctx, memoryCheckInterval) == nil {
		if n.machine.Store().Stats().IndexBytes+int64(n.machine.Leases().Len())*state.LeaseMemoryBytes <= maxIndexBytes {
			continue
		}
		if err := n.checkResidentMemory(); err != nil {
			handoffCtx, cancel := context.WithTimeout(ctx, shortageHandoffTimeout)
			n.Resign(handoffCtx)
			cancel()
			return err
		}
	}
	return nil
}
