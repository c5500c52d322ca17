package member

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// One member's proposals in flight may add 1/growthWindowDivisor of its lowest quota, and at least minGrowthWindowBytes.
	growthWindowDivisor  = 48
	minGrowthWindowBytes = 1 << 20
	// maxGrowthFactor is about the highest ratio of a command's growth to its length.
	maxGrowthFactor = 16
	// maxExemptBytes is the length up to which a command that is no state.Addition never waits.
	maxExemptBytes = 1024
	// growthTimeout bounds the wait for the window.
	growthTimeout     = 5 * time.Second
	pausePollInterval = 20 * time.Millisecond
)

// growthWindow bounds what the proposals that precede a NOSPACE alarm can still add.
type growthWindow struct {
	// unparsedBytes sums the lengths of the commands that were admitted without their
	// estimate. Up to maxUnparsedBytes of them fit a second window, whatever they contain.
	unparsedBytes    atomic.Int64
	maxUnparsedBytes int64
	budget           *admission.ByteBudget
	// isPaused makes puts and grants wait, until disk space is freed or the alarm is raised.
	isPaused atomic.Bool
	keptKeys keptKeyCounters
}

// growthReservation is one command's part of a growthWindow.
type growthReservation struct {
	unparsedBytes, growthBytes int64
	keptKeys                   keptKeys
}

func newGrowthWindow(limit mvcc.Usage) *growthWindow {
	windowBytes := max(min(limit.IndexBytes, limit.DiskBytes)/growthWindowDivisor, minGrowthWindowBytes)
	return &growthWindow{maxUnparsedBytes: windowBytes / maxGrowthFactor, budget: admission.NewByteBudget(windowBytes)}
}

// reserve takes a nil addition for a command that is none, and never makes such a command of up to maxExemptBytes wait.
func (w *growthWindow) reserve(ctx context.Context, command state.Command, addition *state.Addition) (growthReservation, error) {
	length := int64(len(command))
	var reserved growthReservation
	if addition != nil {
		reserved.keptKeys, reserved.growthBytes = w.keptKeys.addPuts(addition)
		reserved.growthBytes += addition.EstimateGrowth()
	}
	if length <= w.maxUnparsedBytes && reserved.keptKeys == nil && !w.isPaused.Load() {
		if w.unparsedBytes.Add(length) <= w.maxUnparsedBytes {
			return growthReservation{unparsedBytes: length}, nil
		}
		w.unparsedBytes.Add(-length)
	}
	if length > maxExemptBytes {
		// The log entry takes disk space even if the command stores nothing.
		reserved.growthBytes = max(reserved.growthBytes, length)
	}
	if growthBytes := reserved.growthBytes; growthBytes > 0 && (w.isPaused.Load() || !w.budget.TryReserve(growthBytes)) && w.waitAndReserve(ctx, growthBytes) != nil {
		reserved.keptKeys.release()
		return growthReservation{}, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return reserved, nil
}

func (w *growthWindow) waitAndReserve(ctx context.Context, growthBytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, growthTimeout)
	defer cancel()
	err := w.budget.Reserve(ctx, growthBytes)
	for err == nil && w.isPaused.Load() {
		if err = wait.Sleep(ctx, pausePollInterval); err != nil {
			w.budget.Release(growthBytes)
		}
	}
	return err
}

func (w *growthWindow) release(reserved growthReservation) {
	reserved.keptKeys.release()
	if reserved.growthBytes > 0 {
		w.budget.Release(reserved.growthBytes)
	} else {
		w.unparsedBytes.Add(-reserved.unparsedBytes)
	}
}
