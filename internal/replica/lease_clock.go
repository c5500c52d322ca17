package replica

import (
	"time"

	"steadykv/internal/lease"
)

// newLeaseClock returns a clock that counts all the time of an idle, healthy leader.
// That leader steps once a tick, and sends each heartbeat up to a tick after it is due.
func newLeaseClock(heartbeatInterval time.Duration) lease.Clock {
	const maxTimelyStepGap = TickInterval * 3 / 2
	return lease.Clock{MaxStepGap: maxTimelyStepGap, MaxSilence: heartbeatInterval + 2*TickInterval}
}
