package routing

// minBudgetedGroupSize is the smallest group of learners that has a minority.
const minBudgetedGroupSize = 3

// hasGroupCapacity reports whether a fed learner's drain leaves most of its group to their clients, which may not list the voters.
// It holds on every other member, whose Signals.Peers has no fed learner.
func hasGroupCapacity(s *Signals) bool {
	// A learner that catches up is not ready anyway. A drain for the load of its own import would outlast that by a hold-down.
	if own := &s.Self.Report; s.Self.IsFed && (!own.IsPromoted || !own.HasCompleteHistory || s.IsImporting) {
		return false
	}
	groupSize, drainedCount := 1, 1
	for i := range s.Peers {
		peer := &s.Peers[i]
		if !peer.IsFed {
			continue
		}
		groupSize++
		if !peer.IsReachable || !peer.Report.IsPromoted || peer.Report.RequestsDrain && (peer.ID < s.Self.ID || s.getPlacement(peer.ID).IsCordoned) {
			drainedCount++
		}
	}
	return groupSize < minBudgetedGroupSize || 2*drainedCount < groupSize
}

// isIdleLearner reports whether a drain would move no client of this fed learner, but keep new ones away. One that has just replayed the log looks starved.
func (s *Signals) isIdleLearner() bool { return s.Self.IsFed && s.Clients.ConnectionCount == 0 }
