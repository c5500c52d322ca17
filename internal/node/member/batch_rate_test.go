package member

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/kv/limit"
)

// Each member is offered a batch at every step, and applies those of the others before the next step.
func TestWriteRateBoundsLargeBatchesOnAllMembers(t *testing.T) {
	const rate, batchSize, memberCount, seconds = 50, 100, 5, 120
	charges := make([]rateCharge, memberCount)
	for index := range charges {
		charges[index] = rateCharge{newLimitMeter(&limit.Limit{WritesPerSecond: new(int64(rate))}, nil), limit.WriteRate, batchSize}
	}
	putCount := 0
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
		for _, admitted := range slices.DeleteFunc(slices.Clone(charges), func(charge rateCharge) bool { return !charge.tryTake(now) }) {
			putCount += batchSize
			for _, other := range charges {
				if other != admitted {
					other.take(now, 1)
				}
			}
		}
	}
	if maxCount := rate*seconds + memberCount*batchSize; putCount > maxCount {
		t.Errorf("the batches exceed the write rate: %d puts passed, expected at most %d", putCount, maxCount)
	}
}
