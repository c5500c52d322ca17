package fairness

import "time"

const (
	// readDelayPerSource lets all flooding connections together be read 4,000 times a second.
	readDelayPerSource = 250 * time.Microsecond
	// A delay below minReadDelay saves less than its timer costs. maxReadDelay bounds the wait of a renewal on such a connection.
	minReadDelay = 2 * time.Millisecond
	maxReadDelay = 100 * time.Millisecond
)

// GetReadDelay returns the time for which to leave a connection unread after ShouldRefuse, so that many refusals share one read and one write.
func (g *Gate) GetReadDelay() time.Duration {
	delay := time.Duration(g.waitingSourceCount.Load()) * readDelayPerSource
	if delay < minReadDelay {
		return 0
	}
	return min(delay, maxReadDelay)
}
