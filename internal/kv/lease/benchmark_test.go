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
		var keeper Keeper
		var table Table
		for _, index := range rand.Perm(leaseCount) {
			granted := Lease{ID: int64(index + 1), TTL: int64(ttl / time.Second)}
			table.Add(granted)
			keeper.Add(0, granted)
		}
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"Renew", func() { keeper.Renew(0, 1+rand.Int64N(int64(leaseCount)), 1) }},
			{"RenewThroughAnyOf20Members", func() { keeper.Renew(0, 1+rand.Int64N(int64(leaseCount)), 1+rand.Uint64N(20)) }},
			{"UpdateCarriers", func() { keeper.UpdateCarriers(0, func(uint64) CarrierHealth { return CarrierHealth(rand.IntN(2)) }) }},
			{"GarbageCollection", runtime.GC},
			{"StartTerm", func() { keeper.StartTerm(0) }},
			{"CountOverdue", func() { keeper.CountOverdue(2 * ttl) }},
			{"Encode", func() { AppendLeases(nil, table.List()) }},
			{"TakeExpiredAndStartTerm", func() { keeper.TakeExpired(ttl, 4096, func(int64) int { return 1 }); keeper.StartTerm(0) }},
			{"Restart", func() { keeper.Restart(0, table.List()) }},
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
