package lease

import (
	"testing"
	"time"
)

// The fault of the carrier may add one TTL, and each leader change half of one.
func TestCheckpointsBoundALeaseWhoseCarrierStaysDown(t *testing.T) {
	const ttl, termDuration, carrierID = 20 * time.Second, 25 * time.Second, 1
	var tracker ExpiryTracker
	tracker.EnableCheckpoints()
	tracker.Add(0, Lease{ID: 1, TTL: int64(ttl / time.Second)})
	tracker.Renew(0, 1, carrierID)
	for now := time.Duration(0); now <= 2*ttl+now/termDuration*ttl/2; now += time.Second {
		if now%termDuration == 0 {
			tracker.StartTerm(now)
		}
		tracker.UpdateCarriers(now, func(uint64) CarrierHealth { return CarrierUnhealthy })
		expired, checkpoints := tracker.SplitCheckpoints(tracker.TakeExpired(now, 10, func(int64) int { return 0 }))
		if len(expired) > 0 {
			return
		}
		tracker.Apply(now, checkpoints)
	}
	t.Errorf("the lease outlives its bound, with a TTL of %v and a leader change every %v", ttl, termDuration)
}

func TestLeaseOfAFailedLeaderKeepsTwoTTLsWithCheckpoints(t *testing.T) {
	const ttl, termStart, carrierID = 20 * time.Second, 5 * time.Second, 1
	var tracker ExpiryTracker
	tracker.EnableCheckpoints()
	tracker.Add(0, Lease{ID: 1, TTL: int64(ttl / time.Second)})
	tracker.Renew(0, 1, carrierID)
	tracker.StartTerm(termStart)
	for now := termStart; now <= 2*ttl; now += time.Second {
		tracker.UpdateCarriers(now, func(uint64) CarrierHealth { return CarrierUnhealthy })
		expired, checkpoints := tracker.SplitCheckpoints(tracker.TakeExpired(now, 10, func(int64) int { return 0 }))
		if hasExpired := len(expired) > 0; hasExpired != (now == 2*ttl) {
			t.Fatalf("hasExpired=%t at %v, expected the expiry at %v", hasExpired, now, 2*ttl)
		}
		tracker.Apply(now, checkpoints)
	}
}
