package hedging

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	// targetMembers is the number of connections. A third exists only until it has replaced one.
	targetMembers, maxMembers = 2, 3
	// minMaxDials is the lowest result of getMaxDials. A dial that has taken dialStagger no longer delays the next.
	minMaxDials = 4
	dialStagger = 500 * time.Millisecond
	// maxStaggerDoublings bounds the result of getDialStagger.
	maxStaggerDoublings = 5
	// dialSpread is the period over which proxies that still have a member replace another: 2,000
	// handshakes a second if 40,000 use five members. A busy proxy dials after callsPerDial calls.
	dialSpread   = 8 * time.Second
	callsPerDial = 100
	// outageDialSpread replaces dialSpread while the connected members answer, but serve no call.
	outageDialSpread = time.Second
	// suspicionDelay precedes a dial because all members are suspect. A healthy one has passed its first probe by then.
	suspicionDelay = 2 * probeInterval
)

var (
	// outageBackoff applies while no member serves, and deficitBackoff while only one answers.
	outageBackoff  = backoff{50 * time.Millisecond, 2 * time.Second}
	deficitBackoff = backoff{250 * time.Millisecond, 2 * time.Minute}
	// holdDown keeps a failed endpoint from replacing a member that answers.
	holdDown = backoff{20 * time.Second, 5 * time.Minute}

	errFailed = errors.New("the member is silent, slow or redirects its calls")
)

type dialState struct {
	// dueTime is when the planned dial starts, or zero. callCount calls were made since it was planned.
	dueTime   time.Time
	callCount int
	// backoffShare, from 0 to 1, scales the result of getDialBackoff. It is drawn again for each dial.
	backoffShare float64
	// hasStarted is set once the first connections are complete, which are not delayed.
	hasStarted bool
}

// RemoveMember stops using m, whose connection has ended or takes no new calls. A cause counts as a failure of its endpoint.
func (p *Policy) RemoveMember(m *Member, cause error, now time.Time) {
	if m.isRetired {
		return
	}
	isRemoved := func(other *Member) bool { return other == m }
	p.members, p.arrivals = slices.DeleteFunc(p.members, isRemoved), slices.DeleteFunc(p.arrivals, isRemoved)
	m.isRetired, m.Err, m.Endpoint.isConnected = true, cause, false
	if cause != nil {
		p.recordFailure(&m.Endpoint.failureSeries, now.Sub(m.connectTime) < stableDuration, now)
		p.recordZoneFault(m.Endpoint)
	}
	p.wakeAt(now)
}

// retireExcess retires a failed member, or else the one with the lowest rank once the others have passed their probes.
func (p *Policy) retireExcess(now time.Time, plan *Plan) {
	p.rankEndpoints(now)
	for len(p.members) > targetMembers {
		worst := slices.MaxFunc(p.members, func(a, b *Member) int {
			if a.hasFailed() && b.hasFailed() {
				return compareMembers(a, b)
			}
			return cmp.Or(compareBools(a.hasFailed(), b.hasFailed()), compareConnectionRanks(a.Endpoint, b.Endpoint))
		})
		var cause error
		if worst.hasFailed() {
			cause = errFailed
		} else if len(p.members) <= maxMembers && slices.ContainsFunc(p.members, func(m *Member) bool { return m != worst && m.penalty > 0 }) {
			return
		}
		p.RemoveMember(worst, cause, now)
		plan.Retired = append(plan.Retired, worst)
	}
}

func (p *Policy) planDials(now time.Time, plan *Plan) {
	respondingCount := 0
	for _, m := range p.members {
		if !m.isUnresponsive || !m.hasFailed() {
			respondingCount++
		}
	}
	// Until dials have confirmed the shared delay, it postpones no dial of a client whose members are all silent.
	isUnconfirmed := p.sharedDelay.isUnconfirmed()
	mayRespond := func(m *Member) bool {
		return !m.isPingPending || !p.isDue(m.pingTime.Add(minStallTimeout+p.ownDelay.getMargin()), now)
	}
	if respondingCount == 0 || isUnconfirmed && !slices.ContainsFunc(p.members, mayRespond) {
		parallelCount := 1
		if p.clusterID == 0 {
			parallelCount = max(1, targetMembers-len(p.arrivals))
		}
		// A saturated network silences members that are healthy.
		if backoff := p.getDialBackoff(); len(p.members) > 0 && backoff > 0 && !isUnconfirmed && !p.isDue(p.SelectMember().pingTime.Add(backoff), now) {
			return
		}
		if isUnconfirmed && len(p.members) > 0 && !p.isDue(p.sharedDelay.redialTime, now) {
			return
		}
		for p.canDial(parallelCount, now) && p.startDial(p.selectEndpoint(outageBackoff, nil, now), now, plan) {
		}
		return
	}
	if !p.canDial(1, now) {
		return
	}
	var candidate *Endpoint
	fixedDelay, spread := time.Duration(0), dialSpread
	switch {
	case len(p.members) == maxMembers:
	case !p.IsReady():
		candidate, spread = p.selectEndpoint(outageBackoff, nil, now), outageDialSpread
	case !slices.ContainsFunc(p.members, func(m *Member) bool { return m.penalty < suspectPenalty }):
		// Two failed probes of each would outlast a short lease.
		candidate, fixedDelay, spread = p.selectEndpoint(outageBackoff, nil, now), suspicionDelay, outageDialSpread
	case respondingCount < targetMembers:
		candidate = p.selectEndpoint(deficitBackoff, nil, now)
	case p.countUsableMembers() < targetMembers:
		candidate = p.selectEndpoint(holdDown, nil, now)
	case !p.sharedDelay.isCongested():
		worst := slices.MaxFunc(p.members, func(a, b *Member) int { return compareConnectionRanks(a.Endpoint, b.Endpoint) })
		candidate = p.selectEndpoint(holdDown, worst.Endpoint, now)
	}
	d := &p.dialing
	d.hasStarted = d.hasStarted || candidate == nil || len(p.members) >= targetMembers
	isUrgent := p.urgent.isDue
	p.urgent.isDue = false
	if candidate == nil {
		d.dueTime = time.Time{}
		return
	}
	if d.dueTime.IsZero() || d.dueTime.Sub(now) > spread {
		d.dueTime, d.callCount = now.Add(fixedDelay+p.drawDuration(spread-fixedDelay)), 0
	}
	if !d.hasStarted || isUrgent || d.callCount >= callsPerDial || p.isDue(d.dueTime.Add(p.getDialBackoff()), now) {
		p.startDial(candidate, now, plan)
	}
}

func (p *Policy) countCallBeforeDial(now time.Time) {
	p.dialing.callCount++
	if p.dialing.callCount == callsPerDial && !p.dialing.dueTime.IsZero() {
		p.wakeAt(now)
	}
}

// canDial reports whether fewer than parallelCount recent dials are in progress.
func (p *Policy) canDial(parallelCount int, now time.Time) bool {
	totalCount, recentCount := 0, 0
	for _, e := range p.endpoints {
		if !e.dialTime.IsZero() {
			totalCount++
		}
	}
	stagger := p.getDialStagger(totalCount)
	for _, e := range p.endpoints {
		if !e.dialTime.IsZero() && !p.isDue(e.dialTime.Add(stagger), now) {
			recentCount++
		}
	}
	return totalCount < p.getMaxDials() && recentCount < parallelCount
}

// getDialStagger returns for how long each of dialCount dials in progress delays the next. One unanswered dial may have met a frozen
// member, but many probably wait behind a fleet's handshakes, so the delay doubles. That begins later for a client whose members have all failed.
func (p *Policy) getDialStagger(dialCount int) time.Duration {
	promptCount := targetMembers
	if p.clusterID != 0 && !p.IsReady() {
		promptCount = minMaxDials
	}
	return dialStagger<<min(max(dialCount-promptCount, 0), maxStaggerDoublings) + p.ownDelay.getMargin()
}

// abandonExcessDials selects the overdue dials whose connections retireExcess would close.
func (p *Policy) abandonExcessDials(now time.Time, plan *Plan) {
	if len(p.members) < targetMembers || slices.ContainsFunc(p.members, (*Member).IsSuspect) {
		return
	}
	for _, e := range p.endpoints {
		isOutranked := func(m *Member) bool { return compareConnectionRanks(e, m.Endpoint) < 0 }
		if p.isDialOverdue(e, now) && !slices.ContainsFunc(p.members, isOutranked) {
			plan.Abandoned = append(plan.Abandoned, e)
		}
	}
}

// startDial returns false if e is nil.
func (p *Policy) startDial(e *Endpoint, now time.Time, plan *Plan) bool {
	if e != nil {
		e.dialTime, p.dialing.dueTime, plan.Dials = now, time.Time{}, append(plan.Dials, e)
		p.dialing.backoffShare = p.random.Float64()
		p.Statistics.Dials++
		if fault := p.findZoneFault(e); fault != nil {
			p.recordFailure(fault, true, now)
		}
		p.wakeAt(now.Add(dialStagger + p.ownDelay.getMargin()))
	}
	return e != nil
}

// selectEndpoint returns the best unused endpoint whose backoff has passed, and that outranks rival unless that is nil.
// Those in their hold-down come last, and take turns.
func (p *Policy) selectEndpoint(bounds backoff, rival *Endpoint, now time.Time) (best *Endpoint) {
	sparesVoters := p.mustSpareVoters()
	compare := func(a, b *Endpoint) int {
		if sparesVoters && a.isSpared != b.isSpared && a.isFallback == b.isFallback {
			return compareBools(a.isSpared, b.isSpared)
		}
		isHeldA, isHeldB := now.Before(p.getDialTime(a, holdDown)), now.Before(p.getDialTime(b, holdDown))
		if isHeldA && isHeldB {
			return a.lastFailureTime.Compare(b.lastFailureTime)
		}
		return cmp.Or(compareBools(isHeldA, isHeldB), compareBools(a.isFallback, b.isFallback), cmp.Compare(p.countFaultsBeside(a), p.countFaultsBeside(b)),
			compareRoles(a, b), p.getTurnTime(a).Compare(p.getTurnTime(b)), compareConnectionRanks(a, b))
	}
	for _, e := range p.endpoints {
		isUsed := e.isInUse() || e.isAdvertised && p.members.hasDuplicate(e, e.memberID)
		if !isUsed && (rival == nil || compareConnectionRanks(e, rival) < 0) && p.isDue(p.getDialTime(e, bounds), now) && (best == nil || compare(e, best) < 0) {
			best = e
		}
	}
	return best
}
