package frontend

import "time"

const (
	// pollPeriod is the time between the reads of a paced poller.
	pollPeriod = time.Millisecond
	// A poller is paced once it has woken minPacedWakeCount times within wakeWindow.
	minPacedWakeCount = 12
	wakeWindow        = 10 * pollPeriod
)

// pollOrigin is the start of the first period.
var pollOrigin = time.Now()

// Batcher sends the requests of the handlers in batches. Its methods must not block.
type Batcher interface {
	// IsBatching reports whether requests wait a millisecond for others anyway. Only then is the poller paced.
	IsBatching() bool
	// BeginBurst precedes the reads of each pollPeriod, and EndBurst follows the start of their handlers.
	BeginBurst()
	EndBurst()
}

// pollPacer makes a busy poller read once in each pollPeriod, and not whenever a packet arrives.
// Requests then share reads and wake-ups. See journal/wakeups.md.
type pollPacer struct {
	// isBatching is nil without a Config.Batcher.
	isBatching func() bool

	isPaced     bool
	windowStart time.Duration
	wakeCount   int
}

// getPause follows each wake-up, once the sockets are drained. hadEvents is false if none was ready.
// It returns the time until the next read, or 0 if that follows the next event.
func (p *pollPacer) getPause(now time.Duration, hadEvents bool) time.Duration {
	if p.isPaced || now-p.windowStart >= wakeWindow {
		p.windowStart, p.wakeCount = now, 0
	}
	p.wakeCount++
	isBusy := hadEvents && (p.isPaced || p.wakeCount >= minPacedWakeCount)
	p.isPaced = isBusy && p.isBatching != nil && p.isBatching()
	if !p.isPaced {
		return 0
	}
	return pollPeriod - now%pollPeriod
}
