package member

import (
	"context"
	"math/bits"
	"time"

	"steadykv/internal/processors"
	"steadykv/internal/replica"
	"steadykv/internal/wait"
)

const (
	congestionSamplePeriod = 50 * time.Millisecond
	// The CPU counts as congested if minCongestedSamples of the last 8 samples are.
	minCongestedSamples = 2
)

// reportCongestion tells the health monitor whether goroutines queue for a processor.
// The monitor cannot see that, because a goroutine that a timer wakes skips the queue.
func (n *node) reportCongestion(ctx context.Context) error {
	var history uint8 // one bit per sample
	for meter, wasCongested := processors.NewMeter(), false; wait.Sleep(ctx, congestionSamplePeriod) == nil; {
		if history <<= 1; meter.TakeSample().IsCongested {
			history |= 1
		}
		if isCongested := bits.OnesCount8(history) >= minCongestedSamples; isCongested != wasCongested {
			wasCongested = isCongested
			n.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsCPUCongested = isCongested })
		}
	}
	return nil
}
