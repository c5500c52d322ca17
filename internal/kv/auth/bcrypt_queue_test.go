package auth

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/bcrypt"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestWrongPasswordsOfManyUsersDoNotDelayAnotherAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passwords := NewPasswords(bcrypt.MinCost)
		passwords.queue.freeSlotCount = 1
		hash := require.Value(passwords.Hash(t.Context(), "right"))
		var logins sync.WaitGroup
		var precedingCount uint64
		_ = passwords.queue.runInSlot(t.Context(), PriorityNew, netip.Addr{}, func() {
			for index := range 100 {
				// One host has all addresses of its IPv6 prefix.
				source := netip.MustParseAddrPort(fmt.Sprintf("[2001:db8::%x]:%d", index, index+1))
				guess := Login{User: &User{Name: fmt.Sprint(index), PasswordHash: hash}, Password: "wrong", Priority: PriorityNew, Source: source}
				logins.Go(func() { _ = passwords.Verify(t.Context(), guess) })
			}
			synctest.Wait()
			logins.Go(func() {
				_ = passwords.queue.runInSlot(t.Context(), PriorityNew, netip.MustParseAddr("192.0.2.1"), func() { precedingCount = passwords.GetComparisonCount() })
			})
			synctest.Wait()
		})
		logins.Wait()
		if precedingCount > 2 || len(passwords.queue.sources) != 0 {
			t.Errorf("%d guesses preceded the other address and %d sources remain, expected at most 2 and 0", precedingCount, len(passwords.queue.sources))
		}
	})
}

func TestSequentialCallersDoNotStarveAnAddressWithManyCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := bcryptQueue{freeSlotCount: 1}, time.Now()
		compute := func() { time.Sleep(time.Second) }
		var sequential, concurrent sync.WaitGroup
		for index := range byte(3) {
			sequential.Go(func() {
				for range 100 {
					_ = queue.runInSlot(t.Context(), PriorityNew, netip.AddrFrom4([4]byte{192, 0, 2, index}), compute)
				}
			})
		}
		for range 10 {
			concurrent.Go(func() { _ = queue.runInSlot(t.Context(), PriorityNew, netip.IPv6Loopback(), compute) })
		}
		concurrent.Wait()
		if elapsed := time.Since(startTime); elapsed > 45*time.Second {
			t.Errorf("10 computations beside three other addresses took %v, expected at most 45 s", elapsed)
		}
		sequential.Wait()
	})
}

func TestCallsThatTimeOutCostTheirAddressNoTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := bcryptQueue{freeSlotCount: 1}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		var callers sync.WaitGroup
		var computationCounts [2]atomic.Int64
		for index, source := range []struct {
			callerCount int
			timeout     time.Duration
		}{{8, time.Hour}, {100, 5 * time.Second}} {
			for callerIndex := range source.callerCount {
				callers.Go(func() {
					time.Sleep(time.Duration(callerIndex) * 50 * time.Millisecond)
					for ctx.Err() == nil {
						callCtx, cancel := context.WithTimeout(ctx, source.timeout)
						_ = queue.runInSlot(callCtx, PriorityNew, netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), func() {
							computationCounts[index].Add(1)
							time.Sleep(time.Second)
						})
						cancel()
					}
				})
			}
		}
		callers.Wait()
		if count := computationCounts[1].Load(); count < 45 {
			t.Errorf("the address whose calls time out got %d computations and the other %d, expected equal shares", count, computationCounts[0].Load())
		}
	})
}
