// Package admission divides a process's resources, so that clients cannot take
// what storage and peers need.
package admission

import (
	"context"
	"fmt"
	"math"
	"syscall"
)

const (
	// LogReadDescriptors is the share of reads of values in the log.
	LogReadDescriptors = 128
	// storageDescriptors adds the lock, the writers, checkpoints and directory syncs to the log's reads.
	storageDescriptors = LogReadDescriptors + 16
	// peerDescriptors covers sessions, forwarding, catch-up and history for a dozen peers.
	peerDescriptors = 128
	// processDescriptors covers listeners, pollers, standard streams, the runtime and TLS files.
	processDescriptors = 32
	// monitoringDescriptors bounds the connections to the metrics URLs.
	monitoringDescriptors = 32

	// ReservedDescriptors is the part of the limit that client connections cannot use.
	ReservedDescriptors = storageDescriptors + peerDescriptors + processDescriptors + monitoringDescriptors
)

// Descriptors has the shares of the descriptor limit that accepted connections may use.
type Descriptors struct {
	Clients *Budget
	// Monitoring is separate, so that probes and scrapes work while Clients is exhausted.
	Monitoring *Budget
}

// ReadDescriptors divides the process's RLIMIT_NOFILE.
func ReadDescriptors() (Descriptors, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return Descriptors{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return DivideDescriptors(int(min(limit.Cur, math.MaxInt32)))
}

// DivideDescriptors divides limit, which must exceed ReservedDescriptors.
func DivideDescriptors(limit int) (Descriptors, error) {
	if limit <= ReservedDescriptors {
		return Descriptors{}, fmt.Errorf("RLIMIT_NOFILE is %d, expected one descriptor for each client connection plus %d; raise it with `ulimit -n` or LimitNOFILE",
			limit, ReservedDescriptors)
	}
	return Descriptors{Clients: NewBudget(limit - ReservedDescriptors), Monitoring: NewBudget(monitoringDescriptors)}, nil
}

// Budget is a counting semaphore whose size in memory does not depend on its capacity.
type Budget struct{ used chan struct{} }

// NewBudget returns a budget of capacity units.
func NewBudget(capacity int) *Budget { return &Budget{used: make(chan struct{}, capacity)} }

// Capacity returns the number of units.
func (b *Budget) Capacity() int { return cap(b.used) }

// IsExhausted reports whether Acquire would wait.
func (b *Budget) IsExhausted() bool { return len(b.used) == cap(b.used) }

// Acquire waits for one unit, or until ctx ends. Callers are served in order.
func (b *Budget) Acquire(ctx context.Context) error {
	select {
	case b.used <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Release returns the unit of one successful Acquire.
func (b *Budget) Release() { <-b.used }
