package api

import (
	"sync"
	"time"

	"steadykv.example/steadykv/internal/consensus/routing"
)

const (
	// rejoinDuration exceeds the time between the first and the last member that serves after a lost quorum.
	// A member can serve for a moment in between, while it follows the former leader.
	rejoinDuration = time.Second
	// maxClientGroups bounds the groups of an outage.
	maxClientGroups = 256
)

// outageDetector follows the decisions of a member. The zero value has seen no outage.
type outageDetector struct {
	current *outage
	// cutOffTime is the start of rejoinDuration.
	cutOffTime time.Time
}

// update returns routeConditions.isCutOff and routeConditions.outage.
func (d *outageDetector) update(now time.Time, decision routing.Decision, isBlocked bool) (isCutOff bool, current *outage) {
	canServe := canServeLocally(decision.Mode)
	if isBlocked || decision.IsQuorumSilent && canServe {
		if d.current == nil {
			d.current = &outage{startTime: now, groups: make(map[uint64]*clientGroup)}
		}
		d.cutOffTime = now
		return true, d.current
	}
	if now.Sub(d.cutOffTime) >= rejoinDuration {
		d.current = nil
	}
	return d.current != nil && !canServe, d.current
}

// outage lasts from a member's loss of its quorum until rejoinDuration after its return.
type outage struct {
	startTime time.Time

	mutex sync.Mutex
	// groups is by frontend.ClientIdentity.PeerSetHash.
	groups map[uint64]*clientGroup
}

// getGroup returns nil beyond maxClientGroups.
func (o *outage) getGroup(peerSetHash uint64) *clientGroup {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.groups[peerSetHash] == nil && len(o.groups) < maxClientGroups {
		o.groups[peerSetHash] = new(clientGroup)
	}
	return o.groups[peerSetHash]
}

// updateHolds returns the number of groups that are held.
func (o *outage) updateHolds(now time.Time) (heldCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, group := range o.groups {
		group.expireTrials(now)
		if group.isHeld(now) {
			heldCount++
		}
	}
	return heldCount
}
