package lease

import (
	"slices"
	"testing"
	"time"
)

const distinctTTLCount = 10 * maxSweptQueues

// newDistinctTTLTracker has leases whose ID is their TTL, and that member 1 has renewed at 0.
func newDistinctTTLTracker(leaseCount int64) *ExpiryTracker {
	expiryTracker := new(ExpiryTracker)
	for id := int64(1); id <= leaseCount; id++ {
		expiryTracker.Add(0, Lease{ID: id, TTL: id})
		expiryTracker.Renew(0, id, 1)
	}
	return expiryTracker
}

func (k *ExpiryTracker) countOutdatedQueues() int {
	return len(slices.DeleteFunc(slices.Clone(k.order.all), func(q *queue) bool { return q.times == k.getTimes(q) }))
}

func TestManyTTLsAreUpdatedInStepsAndNeverExpireEarly(t *testing.T) {
	const restartTime, elapsedSeconds = 24 * time.Hour, 100
	expiryTracker := newDistinctTTLTracker(distinctTTLCount)
	expiryTracker.StartTerm(restartTime)
	if updatedCount := distinctTTLCount - expiryTracker.countOutdatedQueues(); updatedCount > 2*maxSweptQueues {
		t.Errorf("StartTerm updated %d queues, expected at most %d", updatedCount, 2*maxSweptQueues)
	}
	var expiredIDs []int64
	for step := range int64(distinctTTLCount / maxSweptQueues) {
		expiryTracker.Remove(distinctTTLCount/2 + step)
		for _, expired := range expiryTracker.TakeExpired(restartTime+elapsedSeconds*time.Second, distinctTTLCount, func(int64) int { return 0 }) {
			expiredIDs = append(expiredIDs, expired.ID)
		}
		expiryTracker.HasDue(restartTime)
	}
	if len(expiredIDs) != elapsedSeconds || slices.Max(expiredIDs) != elapsedSeconds || expiryTracker.countOutdatedQueues() > 0 {
		t.Errorf("leases %v expired and %d queues are outdated, expected the first %d and none", expiredIDs, expiryTracker.countOutdatedQueues(), elapsedSeconds)
	}
}

// The second change comes in the middle of a sweep, and moves deadlines to an earlier time.
func TestManyTTLsFollowRepeatedChangesOfHealth(t *testing.T) {
	expiryTracker := newDistinctTTLTracker(distinctTTLCount)
	expiryTracker.UpdateCarriers(0, func(uint64) CarrierHealth { return CarrierUnhealthy })
	expiryTracker.UpdateCarriers(time.Second, func(uint64) CarrierHealth { return CarrierHealthy })
	for range 2 * distinctTTLCount / maxSweptQueues {
		expiryTracker.HasDue(time.Second)
	}
	if count := expiryTracker.countOutdatedQueues(); count > 0 {
		t.Errorf("%d queues are outdated after two sweeps", count)
	}
}

func TestOverdueCountVisitsOnlyOverdueQueues(t *testing.T) {
	const overdueCount = 5
	expiryTracker, now := newDistinctTTLTracker(distinctTTLCount), overdueCount*time.Second+1
	expiryTracker.Extend(now)
	// A visit of another queue would count its timer too.
	for _, other := range expiryTracker.timers {
		other.renewTime = -time.Duration(other.lease.TTL) * time.Second
	}
	if count := expiryTracker.CountOverdue(now); count != overdueCount {
		t.Errorf("CountOverdue = %d, expected %d", count, overdueCount)
	}
}

// BenchmarkMillionTTLs measures the calls that a leader makes under its consensus lock.
func BenchmarkMillionTTLs(b *testing.B) {
	expiryTracker, now := newDistinctTTLTracker(1_000_000), time.Duration(0)
	b.Run("CountOverdue", func(b *testing.B) {
		for b.Loop() {
			expiryTracker.CountOverdue(0)
		}
	})
	b.Run("Extend", func(b *testing.B) {
		for b.Loop() {
			now += time.Minute
			expiryTracker.Extend(now)
		}
	})
}
