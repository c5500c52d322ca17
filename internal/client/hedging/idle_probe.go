package hedging

import "time"

const (
	// minIdleInterval bounds the probes of one connection.
	minIdleInterval = 50 * time.Millisecond
	// A silence is noticed within two intervals. So above longIdleInterval, the interval is half of the member's limit, up to maxIdleInterval.
	longIdleInterval, maxIdleInterval = 500 * time.Millisecond, 5 * time.Second
	// busyReadCount reads within an interval halve it. Random arrivals then cause one probe in about 30 reads.
	busyReadCount = 6
)

// IdleProbe decides when to ping a member whose streams are unresponsive. A member lets each stream do so rarely if it has many. But
// silence on a busy connection is unusual, so its interval follows its traffic. The zero value is ready for use.
type IdleProbe struct {
	interval  time.Duration
	readCount uint64
}

// Advance takes the connection's count of reads so far, and the member's limit on the probes of a quiet
// connection. It returns whether to ping now, and the interval until the next call.
func (p *IdleProbe) Advance(readCount uint64, quietInterval time.Duration) (shouldPing bool, interval time.Duration) {
	quietInterval = min(max(quietInterval, minIdleInterval), max(quietInterval/2, longIdleInterval), maxIdleInterval)
	switch newReadCount := readCount - p.readCount; {
	case p.interval == 0:
		p.interval = quietInterval
	case newReadCount == 0:
		shouldPing = true
		p.interval *= 2
	case newReadCount >= busyReadCount:
		p.interval /= 2
	}
	p.interval, p.readCount = min(max(p.interval, minIdleInterval), quietInterval), readCount
	return shouldPing, p.interval
}
