// Package hedging has the decisions of a proxy: which members it connects to, which of them gets a
// call, when a copy follows, and what the responses to the copies mean. It has no clock, goroutine or
// socket, so that the simulator can run it. See journal/hedging.md.
package hedging

import (
	"math/rand/v2"
	"time"
)

// Statistics counts the decisions of a Policy. Probes and pings are neither calls nor copies.
type Statistics struct {
	// HedgedCopies count against the budget. FailoverCopies were sent because
	// a member was unresponsive, redirected or failed the call, or lost its connection.
	Calls, HedgedCopies, FailoverCopies uint64
	// Dials counts connection attempts, and Switches the changes of the member that gets the calls.
	Dials, Switches uint64
}

// Policy is the state of one proxy. It is not safe for concurrent use.
//
// Its owner runs each call with Advance, and calls Maintain whenever GetWakeTime has passed.
type Policy struct {
	Statistics Statistics

	random *rand.Rand
	// seed gives each proxy its own order of the endpoints.
	seed     uint64
	wakeTime time.Time

	endpoints endpointList
	// isLocal is nil before PreferLocalMember.
	isLocal func(url string) bool
	// zone is empty before PreferZone.
	zone string
	// zoneFaults has the dials into each faulty zone. It is nil before the first fault.
	zoneFaults map[string]*failureSeries
	// members are the connections in use, at most maxMembers. arrivals await Maintain.
	members, arrivals memberList
	// clusterID is 0 until the first member is admitted.
	clusterID   uint64
	hasUniqueID bool
	history     clusterHistory
	dialing     dialState
	urgent      urgentDials
	proof       processProof
	// hasRequestIDs is set by adoptRequestIDs.
	hasRequestIDs bool

	// primary got the first copy of the latest call.
	primary *Member
	// pingTime is the start of the latest round of pings.
	pingTime              time.Time
	readDelay, writeDelay delayEstimator
	budget                budget
	ownDelay              ownDelay
	// quietInterval is 0 before RecordQuietInterval.
	quietInterval time.Duration
	sharedDelay   sharedDelay
}

// New returns a Policy for the given URLs. Proxies need different seeds.
func New(urls []string, seed uint64, now time.Time) *Policy {
	p := &Policy{
		random: rand.New(rand.NewPCG(seed, 0)), seed: seed, wakeTime: now, urgent: urgentDials{meanCallGap: time.Second},
		readDelay: delayEstimator{quantile: minDelay}, writeDelay: delayEstimator{quantile: initialWriteDelay}, budget: budget{credit: initialCredit},
	}
	p.SetEndpoints(urls, now)
	return p
}

// Plan is what the owner of a Policy must do after Maintain.
type Plan struct {
	// Each of Dials ends with RecordConnection or RecordDialFailure.
	Dials []*Endpoint
	// The dials of Abandoned are no longer needed. Canceling them spares their members the handshakes.
	Abandoned []*Endpoint
	// Retired members get no further calls. Their connections close when the current ones have ended.
	Retired []*Member
	// Each of Probes needs a linearizable read, run as the Call of NewProbe.
	Probes []*Member
	// Pings are sent like the result of StartPings.
	Pings []*Member
	// AdoptsRequestIDs is set if the calls go to servers with sessions from now on.
	AdoptsRequestIDs bool
}

// Maintain evaluates the members and the endpoints.
func (p *Policy) Maintain(now time.Time) (plan Plan) {
	dueTime := p.wakeTime
	p.wakeTime = time.Time{}
	p.recordOwnDelay(dueTime, now)
	p.decaySharedDelay(now)
	p.checkPings(now)
	p.updateZoneFaults()
	p.admitArrivals(now, &plan)
	p.checkStrandedStreams(now)
	p.retireExcess(now, &plan)
	p.abandonExcessDials(now, &plan)
	p.checkSharedDelay(now, &plan)
	p.planDials(now, &plan)
	p.planProbes(now, &plan)
	return plan
}

// GetWakeTime returns when Maintain must run next, or the zero time. Any other method can change it.
func (p *Policy) GetWakeTime() time.Time { return p.wakeTime }

func (p *Policy) wakeAt(wakeTime time.Time) {
	if p.wakeTime.IsZero() || wakeTime.Before(p.wakeTime) {
		p.wakeTime = wakeTime
	}
}

// isDue reports whether dueTime has passed, and otherwise makes Maintain run then.
func (p *Policy) isDue(dueTime, now time.Time) bool {
	if now.Before(dueTime) {
		p.wakeAt(dueTime)
		return false
	}
	return true
}

// drawDuration returns a random duration below limit.
func (p *Policy) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(p.random.Int64N(int64(limit)))
}
