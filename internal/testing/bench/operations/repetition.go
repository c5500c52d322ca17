package operations

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// maxRepeatedSize is the largest size of a probe that repeatIfSmall repeats.
	maxRepeatedSize = 100
	// Repetition ends at maxRepetitionCount, or after maxRepetitionDuration if there
	// were minRepetitionCount.
	minRepetitionCount    = 5
	maxRepetitionCount    = 15
	maxRepetitionDuration = 2 * time.Second
)

// repeatIfSmall makes the figure of a small probe the median of several
// repetitions, because a single time of a few milliseconds varies by a factor of 3.
func repeatIfSmall(prepare prepareFunction) prepareFunction {
	return func(ctx context.Context, t *probe) (timedFunction, error) {
		if t.size > maxRepeatedSize {
			return prepare(ctx, t)
		}
		return func(ctx context.Context) (time.Duration, error) {
			var durations []time.Duration
			deadline := time.Now().Add(maxRepetitionDuration)
			for i := 0; i < minRepetitionCount || i < maxRepetitionCount && time.Now().Before(deadline); i++ {
				duration, err := t.runRepetition(ctx, prepare, i)
				if err != nil {
					return 0, fmt.Errorf("repetition %d: %w", i, err)
				}
				durations = append(durations, duration)
			}
			return computeMedian(durations), nil
		}, nil
	}
}

// runRepetition prepares and times a copy of t with a prefix of its own. Its
// finalizers run with those of t, so that no cleanup delays the next repetition.
func (t *probe) runRepetition(ctx context.Context, prepare prepareFunction, index int) (time.Duration, error) {
	repetition := *t
	repetition.prefix, repetition.finalizers = fmt.Sprintf("%s%d/", t.prefix, index), nil
	t.addFinalizer(repetition.runFinalizers)
	repetitionContext, cancel := context.WithCancel(ctx)
	defer cancel()
	run, err := prepare(repetitionContext, &repetition)
	if err != nil {
		return 0, fmt.Errorf("prepare: %w", err)
	}
	return run(repetitionContext)
}

// computeMedian returns the upper median of at least one value.
func computeMedian[Value cmp.Ordered](values []Value) Value {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
