package lease

import (
	"testing"
	"time"
)

func TestCheckpointsKeepTheDeadline(t *testing.T) {
	const ttl, applyDelay = time.Hour, 200 * time.Millisecond
	var expiryTracker ExpiryTracker
	expiryTracker.EnableCheckpoints()
	expiryTracker.Add(0, Lease{ID: 1, TTL: int64(ttl / time.Second)})
	checkpointCount := 0
	for now := time.Duration(0); now <= ttl; now += time.Second {
		expired, checkpoints := expiryTracker.SplitCheckpoints(expiryTracker.TakeExpired(now, 10, func(int64) int { return 0 }))
		if (len(expired) > 0) != (now == ttl) {
			t.Fatalf("%d leases expire at %v, with a TTL of %v", len(expired), now, ttl)
		}
		expiryTracker.Apply(now+applyDelay, checkpoints)
		checkpointCount += len(checkpoints)
	}
	if expected := int(ttl/time.Second)/maxCheckpointSeconds - 1; checkpointCount != expected {
		t.Errorf("checkpointCount=%d, expected %d", checkpointCount, expected)
	}
}

func TestRepeatedCheckpointDoesNotReviveAnExpiringLease(t *testing.T) {
	var expiryTracker ExpiryTracker
	expiryTracker.EnableCheckpoints()
	expiryTracker.Add(0, Lease{ID: 1, TTL: 2})
	countKeys := func(int64) int { return 0 }
	_, checkpoints := expiryTracker.SplitCheckpoints(expiryTracker.TakeExpired(time.Second, 10, countKeys))
	expiryTracker.Apply(time.Second, checkpoints)
	expired, _ := expiryTracker.SplitCheckpoints(expiryTracker.TakeExpired(2*time.Second, 10, countKeys))
	expiryTracker.Apply(2*time.Second, checkpoints)
	if _, _, status := expiryTracker.GetRemaining(2*time.Second, 1); len(expired) != 1 || status != StatusExpiring {
		t.Errorf("%d leases expired and status=%d, expected 1 and StatusExpiring", len(expired), status)
	}
}
