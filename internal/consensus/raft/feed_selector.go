package raft

import (
	"cmp"
	"slices"
	"time"
)

// These durations are in margin units, which are 200 ms by default.
const (
	// sourceInactivityTimeouts is the silence after which a learner leaves its source.
	sourceInactivityTimeouts = 0.6
	// sourceLagTimeouts is for how long a source may lack an entry that another member is known to have committed.
	sourceLagTimeouts = 0.4
	// probeInactivityTimeouts is the time without a probe after which a candidate counts as failed.
	probeInactivityTimeouts = 1.5
	// planSettleTimeouts is how long a learner keeps a ready source after the plan has changed, because joins change it many times.
	planSettleTimeouts = 5
	// failurePenaltyTimeouts and slowPenaltyTimeouts are how long a learner avoids a source that it has left.
	failurePenaltyTimeouts = 15
	slowPenaltyTimeouts    = 50
)

const (
	// maxSlowSources is the number of slow sources from which the cause is the load or the learner itself, so that it stays.
	maxSlowSources = 2
	// maxTimeoutDoublings bounds the backoff that lets a large entry cross a slow link.
	maxTimeoutDoublings = 5
	// joinTimeoutDoublings applies to a learner that serves nobody yet, and whose replay loads each source that it tries.
	joinTimeoutDoublings = 3
)

// sourceClass orders candidates, best first.
type sourceClass int

const (
	sourceReady sourceClass = iota
	sourceSlow
	sourceUnknown
	sourceLeader
	sourceFailed
)

// sourceCandidate is what a learner knows about one possible source. Its times are on timing.clock.
type sourceCandidate struct {
	id uint64
	// probe arrived at probeTime, which is 0 before the first.
	probe                  Probe
	probeTime              time.Duration
	failedUntil, slowUntil time.Duration
}

// sourceSelector selects a learner's source. Its choice affects only speed.
type sourceSelector struct {
	// candidates is in the order of listSources for configuration and leaderID, as of planTime.
	configuration *Configuration
	leaderID      uint64
	candidates    []*sourceCandidate
	planTime      time.Duration
	// current is nil or one of candidates.
	current *sourceCandidate

	// contactTime is when current was selected or last heard.
	contactTime time.Duration
	// sourceIndex is the highest commit index that current has announced, and witnessIndex that of any member in this term.
	sourceIndex, witnessIndex uint64
	// targetIndex was witnessIndex at targetTime. The source lags until it reaches it.
	targetIndex uint64
	targetTime  time.Duration
	// doublingCount counts the sources in a row that the learner has left without progress.
	doublingCount int
	isJoining     bool
}

// updateCandidates keeps the last known leader while leaderID is 0.
func (s *sourceSelector) updateCandidates(t *timing, configuration *Configuration, leaderID uint64) {
	leaderID = cmp.Or(leaderID, s.leaderID)
	if configuration == s.configuration && leaderID == s.leaderID {
		return
	}
	var candidates []*sourceCandidate
	for _, sourceID := range configuration.listSources(t.config.ID, leaderID) {
		candidates = append(candidates, cmp.Or(s.findCandidate(sourceID), &sourceCandidate{id: sourceID}))
	}
	s.configuration, s.leaderID, s.candidates, s.planTime = configuration, leaderID, candidates, t.clock
	if !slices.Contains(candidates, s.current) {
		s.current = nil
	}
}

func (s *sourceSelector) findCandidate(id uint64) *sourceCandidate {
	for _, candidate := range s.candidates {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

// clearPenalties follows an election or an import, in which every source seems to fail.
func (s *sourceSelector) clearPenalties() {
	for _, candidate := range s.candidates {
		candidate.failedUntil, candidate.slowUntil = 0, 0
	}
	s.sourceIndex, s.witnessIndex, s.targetIndex, s.doublingCount = 0, 0, 0, 0
}

func (s *sourceSelector) observeProbe(clock time.Duration, term uint64, probe Probe) {
	if candidate := s.findCandidate(probe.From); candidate != nil {
		candidate.probe, candidate.probeTime = probe, clock
	}
	if probe.IsServing && probe.Term == term {
		s.witnessIndex = max(s.witnessIndex, probe.AppliedIndex)
	}
}

// getTimeout returns count margin units with the backoff, plus two round trips to the current source.
func (s *sourceSelector) getTimeout(t *timing, count float64) time.Duration {
	doublingCount := s.doublingCount
	if s.isJoining && s.current.probeTime != 0 {
		doublingCount = max(doublingCount, joinTimeoutDoublings)
	}
	return time.Duration(count*float64(t.config.getMarginUnit()))<<doublingCount + 2*min(s.current.probe.RoundTrip, t.roundTrip)
}

func (s *sourceSelector) markFailed(t *timing) {
	s.current.failedUntil, s.current = t.clock+t.getDiskTimeout(failurePenaltyTimeouts), nil
}

func (s *sourceSelector) markSlow(t *timing) {
	slowCount := 0
	for _, candidate := range s.candidates {
		if t.clock < candidate.slowUntil {
			slowCount++
		}
	}
	if slowCount < maxSlowSources {
		s.current.slowUntil = t.clock + t.getDiskTimeout(slowPenaltyTimeouts)
	}
}

func (s *sourceSelector) classify(t *timing, candidate *sourceCandidate) sourceClass {
	hasProbe := candidate.probeTime != 0
	isAbsent := t.clock-candidate.probeTime > t.getDiskTimeout(probeInactivityTimeouts) || !candidate.probe.IsServing
	switch {
	case t.clock < candidate.failedUntil:
		return sourceFailed
	case candidate.id == s.leaderID && s.configuration.CountVoters() > 1:
		return sourceLeader
	case !hasProbe:
		return sourceUnknown
	case isAbsent && candidate != s.current:
		return sourceFailed
	case isAbsent, t.clock < candidate.slowUntil, candidate.probe.IsSlow, candidate.probe.IsOneWay:
		return sourceSlow
	}
	return sourceReady
}

// detectFaults checks the current source. commitIndex is the learner's.
func (s *sourceSelector) detectFaults(t *timing, commitIndex uint64) {
	if t.clock-s.contactTime > s.getTimeout(t, sourceInactivityTimeouts) {
		// A source that probes on schedule may be sending a large entry, which the next one would have to send too.
		if t.clock-s.current.probeTime < t.getDiskTimeout(sourceInactivityTimeouts) {
			s.doublingCount = min(s.doublingCount+1, maxTimeoutDoublings)
		}
		s.markFailed(t)
	} else if max(s.sourceIndex, commitIndex) >= s.targetIndex {
		s.targetIndex, s.targetTime = s.witnessIndex, t.clock
	} else if t.clock-s.targetTime > s.getTimeout(t, sourceLagTimeouts) {
		s.markSlow(t)
	}
}

// selectSource returns the ID of the source from now on, or 0.
func (s *sourceSelector) selectSource(t *timing) uint64 {
	if len(s.candidates) == 0 {
		return 0
	}
	best := slices.MinFunc(s.candidates, func(a, b *sourceCandidate) int {
		return cmp.Or(cmp.Compare(s.classify(t, a), s.classify(t, b)), cmp.Compare(max(a.failedUntil, t.clock), max(b.failedUntil, t.clock)))
	})
	if s.current == nil || best != s.current && s.isWorthSwitching(t, best) {
		s.current, s.contactTime, s.targetTime, s.sourceIndex = best, t.clock, t.clock, 0
	}
	return s.current.id
}

// isWorthSwitching reports whether the learner leaves a source that works: for a ready one, or to relieve the leader.
func (s *sourceSelector) isWorthSwitching(t *timing, best *sourceCandidate) bool {
	switch bestClass := s.classify(t, best); s.classify(t, s.current) {
	case sourceReady:
		return t.clock-s.planTime >= t.getDiskTimeout(planSettleTimeouts)
	case sourceLeader:
		return bestClass <= sourceSlow
	default:
		return bestClass == sourceReady
	}
}
