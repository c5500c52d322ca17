package lease

import (
	"fmt"
	"time"
)

// computeChecksum covers the fields of t that decide which lease expires, and when at the earliest.
func (t *timer) computeChecksum() uint64 {
	return uint64(t.lease.ID^t.lease.TTL^t.elapsedSeconds) ^ t.lease.GrantIndex ^ uint64(t.renewTime)
}

// setPeriod adds only its difference to the checksum, so it cannot make damage valid.
func (t *timer) setPeriod(renewTime time.Duration, elapsedSeconds int64) {
	t.checksum ^= t.computeChecksum()
	t.renewTime, t.elapsedSeconds = renewTime, elapsedSeconds
	t.checksum ^= t.computeChecksum()
}

// initialize takes a zero timer.
func (t *timer) initialize(lease Lease) {
	t.lease = lease
	t.checksum = t.computeChecksum()
}

// verifyChecksum panics after an inverted bit. The next leader starts the TTL again.
func (t *timer) verifyChecksum() {
	if t.checksum != t.computeChecksum() {
		panic(fmt.Sprintf("lease: the deadline of lease %x is damaged in memory", t.lease.ID))
	}
}
