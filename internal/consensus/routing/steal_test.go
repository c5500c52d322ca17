package routing

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

// newStealFault stops a member for about share of the time, in pauses of 5 to 100 ms.
func newStealFault(share float64) fault {
	const meanPause = 32 * millisecond
	return fault{getPause: func(random *rand.Rand) time.Duration {
		if random.Float64() >= share/(1-share)*float64(health.DefaultProbeInterval)/float64(meanPause) {
			return 0
		}
		return health.DefaultProbeInterval + time.Duration(float64(5*millisecond)*math.Pow(20, random.Float64()))
	}}
}

func TestSharedStealMovesNothingAndHidesNoLinkDelay(t *testing.T) {
	for _, share := range []float64{0.15, 0.25, 0.4} {
		for seed := range uint64(3) {
			c, steal := newCluster(t, seed, 5, 0), newStealFault(share)
			for _, m := range c.members {
				c.setFault(m.id, steal)
			}
			c.run(20 * time.Second)
			c.expectHandoffs(0)
			c.expectDrains()
			steal.sendDelay = 200 * millisecond
			c.setFault(2, steal)
			c.run(8 * time.Second)
			if mode := c.getDecision(2).Mode; mode != ModeRedirectAll {
				t.Errorf("share=%v, seed=%d: mode=%v, expected %v", share, seed, mode, ModeRedirectAll)
			}
		}
	}
}
