// Package wait has the cancelable waits and the wake-up signal that goroutines share.
package wait

import (
	"context"
	"fmt"
	"time"
)

// pollInterval is the period at which Until evaluates its condition.
const pollInterval = 10 * time.Millisecond

// Sleep waits until duration has passed or ctx ends. It returns the cause of ctx, or nil.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}

// Until polls condition until it holds. The error names description and timeout.
func Until(ctx context.Context, timeout time.Duration, description string, condition func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !condition() {
		if err := Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("wait until %s (timeout=%s): %w", description, timeout, err)
		}
	}
	return nil
}

// Notify wakes the receiver of signal, whose capacity is 1. It never blocks, and
// notifications that are not received yet coalesce.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// ForSignal waits until signal has a value or is closed, or ctx ends.
func ForSignal(ctx context.Context, signal <-chan struct{}) {
	select {
	case <-signal:
	case <-ctx.Done():
	}
}
