package lease

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Bug 129.
func TestInvertedBitInDeadlineExpiresNoLease(t *testing.T) {
	const renewTime = 1 << 36
	for name, invertBit := range map[string]func(*timer){
		"renewTime": func(damaged *timer) { damaged.renewTime ^= renewTime },
		"TTL":       func(damaged *timer) { damaged.lease.TTL ^= 64 },
	} {
		t.Run(name, func(t *testing.T) {
			var tracker ExpiryTracker
			tracker.Add(0, Lease{ID: 1, TTL: 65, GrantIndex: 1})
			tracker.Renew(renewTime, 1, 1)
			invertBit(tracker.timers[1])
			defer func() {
				if failure := fmt.Sprint(recover()); !strings.Contains(failure, "damaged in memory") {
					t.Errorf("TakeExpired ended with %s, expected a report of the damage", failure)
				}
			}()
			tracker.TakeExpired(renewTime+2*time.Second, 1, func(int64) int { return 0 })
		})
	}
}
