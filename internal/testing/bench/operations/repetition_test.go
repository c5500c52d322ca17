package operations

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatIfSmall(t *testing.T) {
	for name, test := range map[string]struct {
		size          int
		elapsedTime   time.Duration
		expectedCount int
	}{
		"small and fast": {maxRepeatedSize, time.Millisecond, maxRepetitionCount},
		"small and slow": {maxRepeatedSize, maxRepetitionDuration, minRepetitionCount},
		"large":          {maxRepeatedSize + 1, time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				finalizedPrefixes, runCount := map[string]bool{}, 0
				prepare := repeatIfSmall(func(_ context.Context, repetition *probe) (timedFunction, error) {
					repetition.addFinalizer(func(context.Context) error {
						finalizedPrefixes[repetition.prefix] = true
						return nil
					})
					return func(context.Context) (time.Duration, error) {
						time.Sleep(test.elapsedTime)
						runCount++
						return time.Duration(runCount), nil
					}, nil
				})
				parent := &probe{size: test.size}
				run, err := prepare(t.Context(), parent)
				if err != nil {
					t.Fatal(err)
				}
				median, err := run(t.Context())
				if expectedMedian := time.Duration(test.expectedCount/2 + 1); err != nil || median != expectedMedian {
					t.Errorf("median=%s, err=%v, expected %s", median, err, expectedMedian)
				}
				if err := parent.runFinalizers(t.Context()); err != nil || len(finalizedPrefixes) != test.expectedCount {
					t.Errorf("finalized %d prefixes with err=%v, expected %d", len(finalizedPrefixes), err, test.expectedCount)
				}
			})
		})
	}
}
