package upstream

import "time"

const (
	// leaderSearchTimeout is how long streams outlast `no leader`. It covers the delays of two dials of other members.
	leaderSearchTimeout = 3 * time.Second
	// leaderSearchRetryDelay replaces routeRetryDelay meanwhile, because all members may be in an election.
	leaderSearchRetryDelay = 400 * time.Millisecond
)

// leaderSearch is a series of streams that members have ended with `no leader`. Those members may be a cut-off minority.
type leaderSearch struct {
	// deadline is leaderSearchTimeout after the first error. The series ends at expiryTime, unless another error precedes that.
	deadline, expiryTime time.Time
}

// recordError continues or starts a series, which ends after maxGap without an error.
func (s *leaderSearch) recordError(now time.Time, maxGap time.Duration) {
	if now.After(s.expiryTime) {
		s.deadline = now.Add(leaderSearchTimeout)
	}
	s.expiryTime = now.Add(maxGap)
}

func (s *leaderSearch) isActive(now time.Time) bool {
	return now.Before(s.deadline) && now.Before(s.expiryTime)
}
