package watch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func (c *modelClient) holdOrRelease(random *rand.Rand) {
	c.stream.SetHolding(random.IntN(2) == 0)
	if random.IntN(20) == 0 {
		c.releaseHeld()
	}
}

func (c *modelClient) releaseHeld() {
	held := c.stream.TakeHeld()
	c.counts["held"] += len(held)
	c.stream.Release(held)
	for _, w := range slices.AppendSeq(slices.Clone(c.creating), maps.Values(c.watches)) {
		w.isHeld = false
	}
}

func TestHeldWatchesGetTheirEventsOnlyAfterTheRelease(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(150) {
		runModel(t, seed, modelOptions{holdsWatches: true, interruptsProbes: seed%2 == 0}, counts)
		if t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
	if counts["held"] < 1000 {
		t.Errorf("only %d held watches were checked", counts["held"])
	}
}
