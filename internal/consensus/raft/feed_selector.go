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
	// busyPenaltyTimeouts is the time between two trials of one candidate.
	busyPenaltyTimeouts = 5
	// groupIsolationTimeouts is the time with probes of voters, but not of its group, after which a learner sets FlagIsolatedFromGroup.
	groupIsolationTimeouts = 5
	// symptomTimeouts is for how long a learner seeks another source after the current one was last slow.
	symptomTimeouts = 0.15
	// minQueueDelayTimeouts is the excess of a round trip over the lowest one that shows a starved source or a queue.
	minQueueDelayTimeouts = 0.05
	// trialTimeouts is for how long a learner waits for the answer of a candidate, before it tries the next.
	trialTimeouts = 0.25
	// maxTickGapTimeouts is the time between two ticks beyond which the learner itself did not run.
	maxTickGapTimeouts = 0.1
	// readDelayTimeouts is the time that a source's messages may take longer than a probe, after a pause that held both.
	readDelayTimeouts = 0.1
)

const (
	// maxSlowSources is the number of slow sources from which the cause is the load or the learner itself, so that it stays.
	maxSlowSources = 2
	// Each probe has the weight faultProbeWeight in sourceCandidate.faultShare. A candidate is ready up to maxReadyFaultShare.
	// A source that keeps up is left beyond maxCurrentFaultShare, which six faulty probes in a row exceed.
	faultProbeWeight     = 0.125
	maxReadyFaultShare   = 0.1
	maxCurrentFaultShare = 0.5
	// windowGrowthRoundTrips is how long a message may wait for the window of a link that was idle or has become longer.
	windowGrowthRoundTrips = 4
	// maxTimeoutDoublings bounds the backoff that lets a large entry cross a slow link.
	maxTimeoutDoublings = 5
	// joinTimeoutDoublings applies to a learner that serves nobody yet, and whose replay loads each source that it tries.
	joinTimeoutDoublings = 3
	// starvedTimeoutDoublings applies while the learner itself may be the cause: it lacks CPU time, or hears no voter.
	starvedTimeoutDoublings = 2
)

// sourceClass orders candidates, best first.
type sourceClass int

const (
	sourceReady sourceClass = iota
	// sourceUnsteady has had faulty probes recently.
	sourceUnsteady
	sourceSlow
	// sourceBusy has rejected a trial, or has not passed it in time.
	sourceBusy
	sourceUnknown
	sourceLeader
	sourceFailed
)

// sourceCandidate is what a learner knows about one possible source. Its times are on timing.clock.
type sourceCandidate struct {
	id uint64
	// probe arrived at probeTime, which is 0 before the first.
	probe                             Probe
	probeTime                         time.Duration
	failedUntil, slowUntil, busyUntil time.Duration
	// reachableTime is that of the last probe without IsOneWay, or before that of the candidate's addition.
	reachableTime time.Duration
	// faultShare is the moving average of isFaulty, which says that probe reported a fault or was delayed.
	faultShare float64
	isFaulty   bool
}

// sourceSelector selects a learner's source. Its choice affects only speed. All learners share their causes of delay, so
// that a source is blamed only with evidence: the learner ran, and heard a voter, while it waited for that source.
type sourceSelector struct {
	// candidates is in the order of listSources for configuration and leaderID, as of planTime.
	configuration *Configuration
	leaderID      uint64
	candidates    []*sourceCandidate
	planTime      time.Duration
	// current is nil or one of candidates.
	current *sourceCandidate
	// trial, unless nil, replaces current if it announces trialIndex. It began at trialTime. current keeps
	// feeding meanwhile, so that a candidate that is full, frozen or no faster costs nothing.
	trial      *sourceCandidate
	trialIndex uint64
	trialTime  time.Duration
	// symptomDeadline is symptomTimeouts after current was last measured as slow.
	symptomDeadline time.Duration
	// reason says why the learner leaves current, for the log.
	reason string

	// sourceTerm is the latest term in which a source was heard.
	sourceTerm uint64
	// contactTime is when current was selected or last heard.
	contactTime time.Duration
	// sourceIndex is the highest commit index that current has announced, and witnessIndex that of any member in this term.
	sourceIndex, witnessIndex uint64
	// targetIndex was witnessIndex at targetTime. The source lags until it reaches it.
	targetIndex uint64
	targetTime  time.Duration
	// The learner lacked backlogCount of its source's entries at backlogTime, up to backlogIndex.
	backlogIndex, backlogCount uint64
	backlogTime                time.Duration
	// doublingCount counts the sources in a row that the learner has left without progress.
	doublingCount int
	isJoining     bool
	backoff       feedBackoff

	// voterTime, if after contactTime, is when a voter was first heard although the source's message was overdue.
	voterTime time.Duration
	// tickTime is that of the last tick. Queries that precede resumeTime waited for this learner, the leader or a former source.
	tickTime, resumeTime          time.Duration
	isCPUCongested, isApplierFull bool
}

// skipPause runs at each tick. It stops the timers for the time in which this learner did not run.
func (s *sourceSelector) skipPause(t *timing) {
	if pause := t.clock - s.tickTime - t.config.getMargin(maxTickGapTimeouts); pause > 0 {
		s.contactTime, s.targetTime = min(s.contactTime+pause, t.clock), min(s.targetTime+pause, t.clock)
		s.voterTime, s.resumeTime = 0, t.clock
	}
	s.tickTime = t.clock
}

// updateCandidates keeps the last known leader while leaderID is 0.
func (s *sourceSelector) updateCandidates(t *timing, configuration *Configuration, leaderID uint64) {
	leaderID = cmp.Or(leaderID, s.leaderID)
	if configuration == s.configuration && leaderID == s.leaderID {
		return
	}
	var candidates []*sourceCandidate
	for _, sourceID := range configuration.listSources(t.config.ID, leaderID) {
		candidates = append(candidates, cmp.Or(s.findCandidate(sourceID), &sourceCandidate{id: sourceID, reachableTime: t.clock}))
	}
	s.configuration, s.leaderID, s.candidates, s.planTime = configuration, leaderID, candidates, t.clock
	if !slices.Contains(candidates, s.current) {
		s.current = nil
	}
	s.trial = nil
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
		candidate.failedUntil, candidate.slowUntil, candidate.busyUntil = 0, 0, 0
	}
	s.sourceIndex, s.witnessIndex, s.targetIndex, s.doublingCount, s.symptomDeadline = 0, 0, 0, 0, 0
}

func (s *sourceSelector) observeProbe(t *timing, term uint64, probe Probe) {
	if candidate := s.findCandidate(probe.From); candidate != nil {
		if probe.From == s.leaderID && !candidate.isProbing(t) {
			s.resumeTime = t.clock
		}
		candidate.recordProbe(t, probe)
		if s.voterTime <= s.contactTime && t.clock-s.contactTime > t.config.getFeedInterval() && s.configuration.IsVoter(probe.From) {
			s.voterTime = t.clock
		}
	}
	if probe.IsServing && probe.Term == term {
		s.witnessIndex = max(s.witnessIndex, probe.AppliedIndex)
	}
}

func (c *sourceCandidate) recordProbe(t *timing, probe Probe) {
	isDelayed := probe.RoundTrip-probe.MinRoundTrip > max(t.config.getMargin(minQueueDelayTimeouts), probe.MinRoundTrip)
	c.probe, c.probeTime, c.isFaulty = probe, t.clock, probe.IsSlow || probe.IsOneWay || !probe.IsServing || isDelayed && probe.MinRoundTrip != 0
	if !probe.IsOneWay {
		c.reachableTime = t.clock
	}
	c.faultShare *= 1 - faultProbeWeight
	if c.isFaulty {
		c.faultShare += faultProbeWeight
	}
}

func (c *sourceCandidate) isProbing(t *timing) bool {
	return t.clock-c.probeTime < t.getDiskTimeout(sourceInactivityTimeouts)
}

// isIsolatedFromGroup compares the probes of learners with those of voters, because a starved learner misses both.
func (s *sourceSelector) isIsolatedFromGroup(t *timing) bool {
	var voterTime, learnerTime time.Duration
	for _, candidate := range s.candidates {
		if s.configuration.IsFedLearner(candidate.id) {
			learnerTime = max(learnerTime, candidate.reachableTime)
		} else {
			voterTime = max(voterTime, candidate.reachableTime)
		}
	}
	return voterTime-learnerTime > t.getDiskTimeout(groupIsolationTimeouts)
}

// getTimeout returns count margin units with the backoff, plus two round trips to the current source.
func (s *sourceSelector) getTimeout(t *timing, count float64) time.Duration {
	doublingCount := s.doublingCount
	if s.isJoining && s.current.probeTime != 0 {
		doublingCount = max(doublingCount, joinTimeoutDoublings)
	}
	if s.isBackingOff(t) && s.current.isRunning(t) {
		doublingCount = maxTimeoutDoublings
	}
	if s.isCPUCongested && s.current.isProbing(t) && !s.current.probe.IsSlow {
		// Probes are read ahead of the goroutines that wait for a processor, and entries are not.
		doublingCount = max(doublingCount, starvedTimeoutDoublings)
	}
	return t.config.getMargin(count)<<doublingCount + 2*min(s.current.probe.RoundTrip, t.roundTrip)
}

func (s *sourceSelector) markFailed(t *timing, reason string) {
	s.reason = reason
	s.current.failedUntil, s.current = t.clock+t.getDiskTimeout(failurePenaltyTimeouts), nil
}

// markSlow makes the learner seek another source. The penalty follows only if it finds a faster one.
func (s *sourceSelector) markSlow(t *timing, reason string) {
	slowCount := 0
	for _, candidate := range s.candidates {
		if t.clock < candidate.slowUntil {
			slowCount++
		}
	}
	if slowCount < maxSlowSources || s.current.probe.IsSlow {
		s.symptomDeadline, s.reason = t.clock+t.config.getMargin(symptomTimeouts), reason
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
	case t.clock < candidate.busyUntil && candidate != s.current && (!hasProbe || !isAbsent):
		return sourceBusy
	case !hasProbe:
		return sourceUnknown
	case isAbsent && candidate != s.current:
		return sourceFailed
	case isAbsent, candidate.probe.IsOneWay, candidate.faultShare > maxCurrentFaultShare:
		return sourceSlow
	case candidate == s.current:
		// One faulty probe is no reason to leave. A source whose applier lags redirects its calls, but passes entries on in time.
		if t.clock < s.symptomDeadline {
			return sourceSlow
		}
	case candidate.isFaulty, t.clock < candidate.slowUntil:
		return sourceSlow
	case candidate.faultShare > maxReadyFaultShare:
		return sourceUnsteady
	}
	return sourceReady
}

// isSourceSilent reports whether the current source has missed its timeout, and neither this learner's own network nor an election is the cause.
func (s *sourceSelector) isSourceSilent(t *timing) bool {
	timeout := s.getTimeout(t, sourceInactivityTimeouts)
	if distance := min(s.current.probe.MinRoundTrip, t.roundTrip); distance > t.config.getMargin(minQueueDelayTimeouts) && s.current.isProbing(t) {
		// The next source's window would have to grow too. A queue or a pause is no distance.
		timeout += windowGrowthRoundTrips * distance
	}
	hearsVoter := s.voterTime > s.contactTime && t.clock-s.voterTime >= t.config.getMargin(readDelayTimeouts)
	// No source sends anything from the start of a term until its first commit.
	awaitsCommit := s.current.probe.Term > s.sourceTerm && s.current.isProbing(t)
	if !hearsVoter || awaitsCommit {
		timeout = max(timeout, t.config.getMargin(sourceInactivityTimeouts)<<starvedTimeoutDoublings)
	}
	return t.clock-s.contactTime > timeout
}

// isQueryOverdue reports whether the current source is the cause of queryAge.
func (s *sourceSelector) isQueryOverdue(t *timing, queryAge time.Duration) bool {
	age := min(queryAge, t.clock-s.resumeTime)
	// A response also takes a round trip to the leader, and one from there to a quorum.
	timeout := s.getTimeout(t, sourceInactivityTimeouts) + t.getTimeout(0)
	// A pause of the leader delays the queries of all learners. Its probe shows that it has run since this one was sent.
	readDelay := t.config.getMargin(readDelayTimeouts)
	if leader := s.findCandidate(s.leaderID); leader == nil || t.clock-leader.probeTime < readDelay || t.clock-leader.probeTime > age-readDelay {
		timeout = max(timeout, t.config.getMargin(sourceInactivityTimeouts)<<starvedTimeoutDoublings)
	}
	return age > timeout
}

// isBacklogGrowing reports whether the source's entries take twice the lag timeout to arrive, and arrive more slowly than they commit.
// That shows a slow link, on which the source's announcements are recent because its window is small.
func (s *sourceSelector) isBacklogGrowing(t *timing, commitIndex uint64) (isGrowing bool) {
	count := s.sourceIndex - min(commitIndex, s.sourceIndex)
	if commitIndex < s.backlogIndex && s.backlogTime > s.resumeTime {
		if t.clock-s.backlogTime <= s.getTimeout(t, 2*sourceLagTimeouts) {
			return false
		}
		isGrowing = count > s.backlogCount && !s.isApplierFull && !s.isJoining
	}
	s.backlogIndex, s.backlogCount, s.backlogTime = s.sourceIndex, count, t.clock
	return isGrowing
}

// detectFaults checks the current source. commitIndex and queryAge are the learner's.
func (s *sourceSelector) detectFaults(t *timing, commitIndex uint64, queryAge time.Duration) {
	s.backoff.recordBacklog(commitIndex, s.witnessIndex)
	if s.isSourceSilent(t) {
		// A source that probes on schedule may be sending a large entry, which the next one would have to send too.
		if s.current.isProbing(t) {
			s.doublingCount = min(s.doublingCount+1, maxTimeoutDoublings)
		}
		s.markFailed(t, "silence")
		return
	}
	if s.isQueryOverdue(t, queryAge) {
		s.markSlow(t, "unanswered query")
	}
	if s.isBacklogGrowing(t, commitIndex) {
		s.markSlow(t, "growing backlog")
	}
	if max(s.sourceIndex, commitIndex) >= s.targetIndex {
		s.targetIndex, s.targetTime = s.witnessIndex, t.clock
	} else if t.clock-s.targetTime > s.getTimeout(t, sourceLagTimeouts) {
		s.markSlow(t, "lag")
	}
}

// selectSource returns the ID of the source from now on, or 0.
func (s *sourceSelector) selectSource(t *timing) uint64 {
	if len(s.candidates) == 0 {
		return 0
	}
	if s.trial != nil && t.clock-s.trialTime > t.config.getMargin(trialTimeouts)+2*s.trial.probe.RoundTrip {
		s.failTrial(t)
	}
	if s.isBackingOff(t) && s.current != nil {
		s.selectDuringBackoff(t)
	}
	best := slices.MinFunc(s.candidates, func(a, b *sourceCandidate) int {
		return cmp.Or(cmp.Compare(s.classify(t, a), s.classify(t, b)), cmp.Compare(max(a.failedUntil, t.clock), max(b.failedUntil, t.clock)))
	})
	if s.current == nil {
		s.setCurrent(t, best)
	} else if s.trial == nil && !s.isBackingOff(t) && best != s.current && s.isWorthSwitching(t, best) {
		s.trial, s.trialIndex, s.trialTime = best, s.targetIndex, t.clock
		if s.classify(t, s.current) == sourceReady {
			s.reason = "plan"
		} else if t.clock >= s.symptomDeadline {
			s.reason = "probes"
		}
	}
	return s.current.id
}

func (s *sourceSelector) setCurrent(t *timing, candidate *sourceCandidate) {
	if s.current != nil && s.classify(t, s.current) == sourceSlow {
		s.current.slowUntil = t.clock + t.getDiskTimeout(slowPenaltyTimeouts)
	}
	s.current, s.trial, s.sourceIndex, s.symptomDeadline = candidate, nil, 0, 0
	s.contactTime, s.targetTime, s.resumeTime = t.clock, t.clock, t.clock
	s.backoff.recordMove(t.clock)
}

func (s *sourceSelector) failTrial(t *timing) {
	s.trial.busyUntil, s.trial = t.clock+t.getDiskTimeout(busyPenaltyTimeouts), nil
}

// getTrialID returns the ID of trial, or 0.
func (s *sourceSelector) getTrialID() uint64 {
	if s.trial == nil {
		return 0
	}
	return s.trial.id
}

// isWorthSwitching reports whether the learner leaves a source that works: for a ready one, or to relieve the leader.
func (s *sourceSelector) isWorthSwitching(t *timing, best *sourceCandidate) bool {
	switch bestClass := s.classify(t, best); s.classify(t, s.current) {
	case sourceReady:
		return bestClass == sourceReady && t.clock-s.planTime >= t.getDiskTimeout(planSettleTimeouts)
	case sourceLeader:
		return bestClass <= sourceSlow
	default:
		return bestClass == sourceReady || bestClass == sourceUnsteady && t.clock < s.symptomDeadline
	}
}
