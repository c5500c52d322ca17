package replica

import (
	"slices"
	"time"

	"steadykv/internal/health"
	"steadykv/internal/routing"
)

// Mode says what a member does with client requests.
type Mode = routing.Mode

// The modes are described in package routing.
const (
	ModeServe        = routing.ModeServe
	ModeDeflectCalls = routing.ModeRedirectCalls
	ModeDeflectAll   = routing.ModeRedirectAll
	ModeForward      = routing.ModeForward
	ModeRedirect     = routing.ModeUnavailable
)

const (
	// The lag, relative to most peers, from which each mode applies.
	deflectCallsLag = 40 * time.Millisecond
	deflectAllLag   = 500 * time.Millisecond
	redirectLag     = 2 * time.Second
	// deflectCallsSilence exceeds maxStepGap, so that no pause of the process reaches it.
	deflectCallsSilence = maxStepGap + TickInterval
	// recoveryDelay is how long a mode that lag caused outlasts it.
	recoveryDelay = 500 * time.Millisecond
	// pauseRecoveryDelay is how long calls are deflected after a pause of deflectAllLag.
	// The backlog of calls arrives before the probes that reveal the lag.
	pauseRecoveryDelay = 200 * time.Millisecond
	// lossyRecoveryDelay applies to calls on a member with lossy links. It will
	// lag again, and each episode delays the calls that it has accepted.
	lossyRecoveryDelay = 10 * time.Second
	// maxLagSamples covers more than redirectLag at one sample a tick.
	maxLagSamples = 512
	// leaderlessTimeouts is the number of election timeouts for which requests
	// wait for a leader before they are redirected.
	leaderlessTimeouts = 5
	// forwardBufferFill leaves room in the buffer of unsynced entries for the
	// requests in flight to finish.
	forwardBufferFill = 0.75
)

const reasonLoss = "slow because of packet loss"

type modeState struct {
	mode    Mode
	changed chan struct{}
}

// lagSample says that most peers had applied index at a running time.
type lagSample struct {
	index uint64
	time  time.Duration
}

type serving struct {
	mode   Mode
	reason string
	// The times are running times.
	leaderContactAt time.Duration
	quorumHeardAt   time.Duration
	quorumProbedAt  time.Duration
	lagModeUntil    [ModeRedirect + 1]time.Duration
	lossModeUntil   time.Duration
	lagSamples      []lagSample
	lag             time.Duration
	peerIndexes     []uint64
	surges          routing.SurgeDetector
	availableAt     time.Duration
}

// GetMode returns the current mode and a channel that is closed when it changes.
func (r *Replica) GetMode() (Mode, <-chan struct{}) {
	current := r.published.mode.Load()
	return current.mode, current.changed
}

func (r *Replica) updateMode() {
	r.measureLag()
	if r.monitor.GetVerdict().HasLoss() && (r.serving.lag >= deflectCallsLag || r.status.Leader != 0 && r.links.isCommitPathStalled) {
		r.serving.lossModeUntil = r.runningTime + lossyRecoveryDelay
	}
	r.setMode(r.chooseMode())
	r.updateDecision()
}

func (r *Replica) setMode(mode Mode, reason string) {
	r.serving.reason = reason
	if mode == r.serving.mode {
		return
	}
	r.logger.Info("serving mode changed", "mode", mode.String(), "reason", reason, "lag", r.serving.lag)
	r.serving.mode = mode
	close(r.published.mode.Swap(&modeState{mode, make(chan struct{})}).changed)
}

func (r *Replica) chooseMode() (Mode, string) {
	s, verdict := &r.serving, r.monitor.GetVerdict()
	leaderlessTimeout := leaderlessTimeouts * r.config.Raft.ElectionTimeout
	lagMode := ModeRedirect
	for lagMode > ModeServe && r.runningTime >= s.lagModeUntil[lagMode] {
		lagMode--
	}
	isBehind := r.importState.isActive || !r.status.IsPromoted
	switch {
	case r.status.IsRemoved:
		return ModeRedirect, "removed from the cluster"
	case r.runningTime-s.quorumHeardAt > r.config.Raft.ElectionTimeout && r.runningTime-s.leaderContactAt > r.config.Raft.ElectionTimeout:
		return ModeRedirect, "no contact with a quorum"
	case r.runningTime-s.leaderContactAt > leaderlessTimeout:
		return ModeRedirect, "no leader"
	case r.status.Leader != 0 && r.getUnacknowledgedAge(r.status.Leader) > leaderlessTimeout && r.runningTime-s.leaderContactAt < r.config.Raft.ElectionTimeout:
		return ModeRedirect, "the leader does not receive this member's messages"
	case r.isDiskBehind(isBehind || lagMode != ModeServe) && r.selectForwardTarget(false) != 0:
		return ModeForward, "the local disk is too far behind"
	case isBehind:
		return ModeRedirect, "catching up"
	case lagMode == ModeRedirect || lagMode == ModeDeflectAll:
		return lagMode, "lagging behind its peers"
	case verdict.Has(health.CodeSendBlocked), !verdict.HasLoss() && (verdict.Has(health.CodeLinkDelay) || verdict.Has(health.CodeSendDelay) || verdict.Has(health.CodeSendBacklog)):
		return ModeDeflectAll, "slow peer links"
	case lagMode == ModeDeflectCalls:
		return lagMode, "lagging behind its peers"
	case r.links.isCommitPathStalled && r.isQuorumSilent():
		return ModeDeflectCalls, "no recent probes from a quorum"
	case r.runningTime < s.lossModeUntil && verdict.HasLoss():
		return ModeDeflectCalls, reasonLoss
	}
	return ModeServe, ""
}

func (r *Replica) isQuorumSilent() bool {
	return r.runningTime-r.serving.quorumProbedAt > deflectCallsSilence
}

// isDiskBehind reports whether the unsynced entries are about to stop replication
// to this member, or did so and it has not recovered.
func (r *Replica) isDiskBehind(isLagging bool) bool {
	fill := r.getBufferFill()
	return fill > forwardBufferFill || r.serving.mode == ModeForward && (isLagging || fill > forwardBufferFill/2)
}

func (r *Replica) getBufferFill() float64 {
	return min(float64(r.status.UnsyncedBytes)/float64(r.config.Raft.MaxUnsyncedBytes), 1)
}

// measureLag finds how long ago most peers applied what this member has not.
// A delay that all members share is not lag, because no peer would serve better.
func (r *Replica) measureLag() {
	s, configuration := &r.serving, r.peers
	s.peerIndexes = s.peerIndexes[:0]
	recentCount := 0
	for _, member := range configuration.Members {
		if peer, ok := r.monitor.GetPeer(r.now, member.ID); ok && peer.IsHeard && !member.IsLearner {
			s.peerIndexes = append(s.peerIndexes, peer.Report.AppliedIndex)
			if peer.Silence < 2*TickInterval {
				recentCount++
			}
		}
	}
	quorum, heardCount := configuration.CountVoters()/2+1, len(s.peerIndexes)
	requiredCount := quorum
	if configuration.IsVoter(r.id) {
		requiredCount--
	}
	if heardCount >= requiredCount {
		s.quorumHeardAt = r.runningTime
	}
	if recentCount >= requiredCount {
		s.quorumProbedAt = r.runningTime
	}
	if heardCount > 0 && len(s.lagSamples) < maxLagSamples {
		slices.Sort(s.peerIndexes)
		s.lagSamples = append(s.lagSamples, lagSample{s.peerIndexes[max(heardCount-quorum, 0)], r.runningTime})
	}
	s.lagSamples = slices.DeleteFunc(s.lagSamples, func(sample lagSample) bool { return sample.index <= r.applier.absorbed.index })
	s.lag = 0
	if len(s.lagSamples) > 0 {
		s.lag = r.runningTime - s.lagSamples[0].time
	}
	for mode, threshold := range [...]time.Duration{ModeDeflectCalls: deflectCallsLag, ModeDeflectAll: deflectAllLag, ModeRedirect: redirectLag} {
		// Once a mode applies, it stays until the member is nearly current.
		if threshold != 0 && (s.lag >= threshold || s.lag >= deflectCallsLag && r.runningTime < s.lagModeUntil[mode]) {
			s.lagModeUntil[mode] = r.runningTime + recoveryDelay
		}
	}
}
