package routing

import "time"

const (
	// ClusterMoveRate is the number of connections and streams that all members
	// together move per second.
	ClusterMoveRate = 3000
	// maxUnavailableDuration is how long streams wait for a member that cannot serve
	// them because of load, or of a fault that most members share.
	maxUnavailableDuration = 5 * time.Second
)

// Peer is what the probes say about another member.
type Peer struct {
	ID uint64
	// IsAbsent means silent or catching up. The fields below then do not apply.
	IsAbsent bool
	// IsServing is false if the peer sends its streams elsewhere, or stops.
	IsServing      bool
	RedirectsCalls bool
	HasLinkFault   bool
	RequestsDrain  bool
}

// Cluster is one member's view of itself and its peers.
type Cluster struct {
	ID    uint64
	Peers []Peer
	// HasSymptom means that the member lags or measures a link fault now. Modes
	// and verdicts outlast their symptoms by seconds.
	HasSymptom bool
	// IsFurthestBehind means that it lags, and every present peer has applied more.
	IsFurthestBehind bool
	// IsCutOff means that the member receives no entries whatever the load: it hears
	// no quorum, no quorum hears it, or its disk is too far behind.
	IsCutOff bool
	// HasNoState means that the member replaces its state or was removed.
	HasNoState bool
}

// Load describes a member's clients.
type Load struct {
	ConnectionCount int
	// IsSurging is the result of SurgeDetector.Update.
	IsSurging      bool
	IsCPUCongested bool
	// UnavailableDuration is how long the member has been unable to answer any call.
	UnavailableDuration time.Duration
}

// Budget is what a member may do if its own policy wants its clients elsewhere.
type Budget struct {
	// MayRedirect refers to calls and new streams. Without it the member answers
	// them slowly, or if it cannot, delays their redirect.
	MayRedirect    bool
	MayMoveStreams bool
	// MayDrain permits GOAWAY on more connections, and MayStayDrained the holding of new ones.
	MayDrain, MayStayDrained bool
	// MustPaceArrivals means that a surge delays replication, here or on a peer, so
	// new connections and watch streams must wait their turn.
	MustPaceArrivals bool
	// MoveRate is the member's share of ClusterMoveRate.
	MoveRate float64
}

// ComputeBudget returns the budget of the member cluster.ID. A move costs another member a handshake
// or a replay, so unbounded moves cause the lag and loss that trigger more. All members compute
// theirs from the same probes, so they need no agreement.
func ComputeBudget(cluster Cluster, load Load) Budget {
	// The counts include this member.
	presentCount, affectedCount, movingCount, drainedCount := 1, 1, 1, 1
	isOnlySlowMember := true
	for _, peer := range cluster.Peers {
		if peer.IsAbsent || peer.RequestsDrain && peer.ID < cluster.ID {
			drainedCount++
		}
		if peer.IsAbsent {
			continue
		}
		presentCount++
		isMoving := peer.RequestsDrain || !peer.IsServing
		if isMoving {
			movingCount++
		}
		if isMoving || peer.HasLinkFault {
			affectedCount++
		}
		isOnlySlowMember = isOnlySlowMember && affectedCount == 1 && !peer.RedirectsCalls
	}
	isShared := 2*affectedCount > presentCount
	isOverdue := load.UnavailableDuration >= maxUnavailableDuration && movingCount < presentCount
	// Moving a few clients costs less than waiting for the end of a surge.
	isDeferred := load.IsSurging && load.ConnectionCount > MoveBurst
	mayStayDrained := !isShared && 2*drainedCount < len(cluster.Peers)+1
	return Budget{
		// A client whose endpoints all redirect repeats each call up to 100 times. A second
		// member therefore needs a symptom, and a surge leaves no capacity for it.
		MayRedirect: cluster.IsCutOff || isOnlySlowMember && !isShared ||
			cluster.HasSymptom && (cluster.IsFurthestBehind || !isShared && !load.IsSurging),
		MayMoveStreams:   cluster.IsCutOff || isOverdue || cluster.HasSymptom && !isShared && !isDeferred && !load.IsCPUCongested,
		MayDrain:         mayStayDrained && (!isDeferred || isOnlySlowMember),
		MayStayDrained:   mayStayDrained,
		MustPaceArrivals: load.IsSurging && (cluster.HasSymptom || !isOnlySlowMember),
		MoveRate:         ClusterMoveRate / float64(movingCount),
	}
}
