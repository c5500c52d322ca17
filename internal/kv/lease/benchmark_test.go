package lease

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

// BenchmarkLeases gives the figures in journal/mass-expiry.md.
func BenchmarkLeases(b *testing.B) {
	const ttl = 30 * time.Second
	for _, leaseCount := range []int{40_000, 400_000} {
		var expiryTracker ExpiryTracker
		var table Table
		for _, index := range rand.Perm(leaseCount) {
			granted := Lease{ID: int64(index + 1), TTL: int64(ttl / time.Second)}
			table.Add(granted)
			expiryTracker.Add(0, granted)
		}
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"Renew", func() { expiryTracker.Renew(0, 1+rand.Int64N(int64(leaseCount)), 1) }},
			{"RenewThroughAnyOf20Members", func() { expiryTracker.Renew(0, 1+rand.Int64N(int64(leaseCount)), 1+rand.Uint64N(20)) }},
			{"UpdateCarriers", func() {
				expiryTracker.UpdateCarriers(0, func(uint64) CarrierHealth { return CarrierHealth(rand.IntN(2)) })
			}},
			{"GarbageCollection", runtime.GC},
			{"StartTerm", func() { expiryTracker.StartTerm(0) }},
			{"CountOverdue", func() { expiryTracker.CountOverdue(2 * ttl) }},
			{"Encode", func() { AppendLeases(nil, table.List()) }},
			{"TakeExpiredAndStartTerm", func() { expiryTracker.TakeExpired(ttl, 4096, func(int64) int { return 1 }); expiryTracker.StartTerm(0) }},
			{"Restart", func() { expiryTracker.Restart(0, table.List()) }},
		} {
			b.Run(fmt.Sprint(leaseCount, "/", operation.name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					operation.run()
				}
			})
		}
	}
}
