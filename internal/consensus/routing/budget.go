package routing

import (
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

const (
	// ClusterMoveRate is the number of connections and streams that all members together move per second.
	ClusterMoveRate = 3000
	// maxUnavailableDuration is how long streams wait for a member that cannot serve
	// them because of load, or of a fault that most members share.
	maxUnavailableDuration = 5 * time.Second
)

// condition is what the policy has concluded about its own member.
type condition struct {
	// hasSymptom means that it lags or is slow now. Modes and health statuses outlast their symptoms.
	hasSymptom bool
	// isCutOff means that it receives no entries whatever the load: it hears
	// no quorum, no quorum hears it, or its disk is too far behind.
	isCutOff, isSurging bool
	unavailableDuration time.Duration
}

// budget is what a member may do if its mode or its drain sends clients elsewhere.
type budget struct {
	mayRedirect, mayMoveStreams, mayDrain, mayStayDrained, mayReject, mustPaceArrivals bool
	// moveRate is the member's share of ClusterMoveRate.
	moveRate float64
}

// computeBudget bounds moves. Each costs another member a handshake or a replay, which causes the lag
// and loss that trigger more; see journal/move-budget.md. Members use the same probes, and need no agreement.
func computeBudget(s *Signals, own condition) budget {
	// The counts include this member.
	presentCount, affectedCount, movingCount, drainedCount := 1, 1, 1, 1
	isOnlySlowMember, isFurthestBehind, mayReject := true, s.Lag >= redirectCallsLag, true
	for i := range s.Peers {
		peer, report := &s.Peers[i], &s.Peers[i].Report
		isAbsent := !peer.IsReachable || !report.IsPromoted
		if isAbsent || report.RequestsDrain && peer.ID < s.Self.ID {
			drainedCount++
		}
		if (peer.ID < s.Self.ID || report.RequestsDrain) && maySoonDrain(peer) {
			mayReject = false
		}
		if isAbsent {
			continue
		}
		presentCount++
		isMoving := report.RequestsDrain || !report.IsServing
		if isMoving {
			movingCount++
		}
		if isMoving || peer.HealthStatus.HasLinkFault() {
			affectedCount++
		}
		isOnlySlowMember = isOnlySlowMember && affectedCount == 1 && Mode(report.Mode) == ModeServe
		isFurthestBehind = isFurthestBehind && report.AppliedIndex > s.Self.Report.AppliedIndex
	}
	isShared := 2*affectedCount > presentCount
	isOwnFault := own.hasSymptom && !isShared && !s.Self.Report.IsCPUCongested
	isOverdue := own.unavailableDuration >= maxUnavailableDuration && movingCount < presentCount
	// Moving a few clients costs less than waiting for the end of a surge.
	isDeferred := own.isSurging && s.Clients.ConnectionCount > MoveBurst
	// The operator has decided about a cordoned learner, whose clients the voters can always take.
	isCordonedLearner := s.Self.IsLearner && s.getPlacement(s.Self.ID).IsCordoned
	mayStayDrained := isCordonedLearner || !isShared && 2*drainedCount < len(s.Peers)+1 && hasGroupCapacity(s)
	return budget{
		// A client whose endpoints all redirect repeats each call up to 100 times. A second
		// member therefore needs a symptom, and capacity for those repetitions.
		mayRedirect:      own.isCutOff || isOnlySlowMember && presentCount > 1 || isFurthestBehind || isOwnFault && !own.isSurging,
		mayMoveStreams:   own.isCutOff || isOverdue || isOwnFault && !isDeferred,
		mayDrain:         mayStayDrained && (!isDeferred || isOnlySlowMember || isCordonedLearner),
		mayStayDrained:   mayStayDrained,
		mayReject:        mayReject,
		mustPaceArrivals: own.isSurging && (own.hasSymptom || !isOnlySlowMember),
		moveRate:         ClusterMoveRate / float64(movingCount),
	}
}

// maySoonDrain accepts a peer with any symptom, because its probes are late when it or this member is slow.
func maySoonDrain(peer *health.MemberStatus) bool {
	hasSymptom := peer.Inactivity > MaxQuorumInactivity || Mode(peer.Report.Mode) != ModeServe || scaleDuration(slowTimePeriod, peer.SlowShare) >= minSlowTime
	return hasSymptom && peer.Inactivity < maxUnavailableDuration
}
