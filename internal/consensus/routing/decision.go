package routing

import "time"

// Mode says what a member does with client calls. The values are part of the probe format.
type Mode uint8

const (
	// ModeServe answers every call locally.
	ModeServe Mode = iota
	// ModeRedirectCalls can answer, but slowly, so it redirects the calls of clients
	// that retry on another member. Streams stay.
	ModeRedirectCalls
	// ModeRedirectAll also redirects the new streams of those clients, and ends their
	// open ones at Decision.MoveRate.
	ModeRedirectAll
	// ModeForward forwards calls to a peer, because the local disk is too far behind
	// while the links work. Open streams end at Decision.MoveRate.
	ModeForward
	// ModeUnavailable cannot answer locally: the member is cut off, has no leader or is
	// catching up. Open streams end at Decision.MoveRate.
	ModeUnavailable
)

// String returns a stable name for logs and status.
func (m Mode) String() string {
	return [...]string{"serve", "redirect_calls", "redirect_all", "forward", "unavailable"}[min(m, ModeUnavailable)]
}

// Clients is what a member measures about its clients.
type Clients struct {
	ConnectionCount int
	// WatchStreamCount counts the open watch streams, and MovableStreamCount those of
	// them whose client may resume on another member.
	WatchStreamCount, MovableStreamCount int
	// SampledCount is the number of connections with recent traffic that were measured.
	// SlowShare, from 0 to 1, is the share of them that retransmit or stall.
	SampledCount int
	SlowShare    float64
	// RoundTrip is their median round trip.
	RoundTrip time.Duration
	Arrivals  Arrivals
}

// Decision is what a member does with its clients. The cluster's budget is already applied.
type Decision struct {
	Mode Mode
	// Cause is a label for logs and status. It is empty in ModeServe without a drain.
	Cause string
	// MayRedirect is false if the client's next endpoint would probably redirect too. A call
	// is then served slowly, forwarded or held, whatever Mode is.
	MayRedirect bool
	// IsQuorumSilent means that nothing commits and a quorum's probes are late. If that lasts, ModeUnavailable follows.
	IsQuorumSilent bool
	// IsDrained means that the member fails readiness, takes no client that has an
	// alternative, and sends GOAWAY to those that it has, once MoveRate is positive.
	IsDrained bool
	// ExpectsDrain means that a drain follows within a second if the present symptom lasts.
	ExpectsDrain bool
	// MayReject lets a GOAWAY exclude calls in transit. gRPC repeats a call only once, so of several slow members only one may.
	MayReject bool
	// IsLightlyLoaded means that the member is slow, and would lose more by suspending its requests and replication than their backlog would cost.
	IsLightlyLoaded bool
	// HasResumed means that pauses of the process caused the drain, and have ended.
	HasResumed bool
	// GoAwayRate is the number of GOAWAYs per second. It is constant during a drain.
	GoAwayRate float64
	// HasNoState means that the member replaces its state or was removed. All streams end at once.
	HasNoState bool
	// MustPaceArrivals means that new connections and watch streams must wait their turn.
	MustPaceArrivals bool
	// MoveRate is the number of connections and streams per second that Mode and IsDrained
	// may move. It is 0 while none may.
	MoveRate float64
	// RebalanceRate is the number of movable watch streams per second that a serving member
	// ends because it has more than its share. It can be below 1.
	RebalanceRate float64
}
