package hedging

import "time"

const (
	// MaxCopies bounds the unanswered copies of one call.
	MaxCopies = maxMembers + 1
	// maxErrorCount is the number of errors from members after which a call gives up.
	maxErrorCount = 3
	// A call is sent again at once after immediateRetryCount ended copies, and then after doubling delays.
	immediateRetryCount          = 2
	minRetryDelay, maxRetryDelay = 10 * time.Millisecond, 320 * time.Millisecond
	// maxLightShedCount is the number of times that a call with IsLight is shed before it gives up, within about 0.3 s.
	maxLightShedCount = 8
	// A late call is examined again after an eighth of its age, within these bounds.
	minPollInterval, maxPollInterval = time.Millisecond, 250 * time.Millisecond
)

// Kind says how a call may be repeated.
type Kind uint8

const (
	// KindOnce has an effect and no request ID. It is sent again only after a rejection.
	KindOnce Kind = iota
	// KindRead has no effect and costs little.
	KindRead
	// KindScan has no effect, but may take long on any member. Delay alone does not copy it.
	KindScan
	// KindWrite has a request ID.
	KindWrite
	// KindOpen opens a session. It takes as long as a write, and may be repeated like a read.
	KindOpen
)

// Outcome is the end of one copy.
type Outcome uint8

const (
	// OutcomeResponse is the result of the call, which may be an error that any member would return.
	OutcomeResponse Outcome = iota
	// OutcomeRedirect had no effect, because of that member or its connection.
	OutcomeRedirect
	// OutcomeShed had no effect, for a reason that other members may share: overload, or no leader.
	OutcomeShed
	// OutcomeRejection had no effect, because of the request, its token or its session.
	OutcomeRejection
	// OutcomeError is a member's error that leaves the effect unknown.
	OutcomeError
	// OutcomeLoss is a transport's error that leaves the effect unknown.
	OutcomeLoss
	// OutcomeFenced had no effect, because of its number. A new copy has a higher one.
	OutcomeFenced
)

// Decision is the state of a call.
type Decision uint8

const (
	// DecisionPending needs further calls of Advance.
	DecisionPending Decision = iota
	// DecisionResponded follows OutcomeResponse.
	DecisionResponded
	// DecisionRejected means that every copy was rejected. The last rejection may be passed on, or the call repeated under a new ID.
	DecisionRejected
	// DecisionUnknown means that a copy may have taken effect, or still may.
	DecisionUnknown
)

// sentCopy is an unanswered copy, or the zero value.
type sentCopy struct {
	member   *Member
	sendTime time.Time
	// isExempt is set if it was sent outside the budget, while another copy was unanswered.
	isExempt bool
	// isSpeculative is set if it has Step.LateAfter.
	isSpeculative bool
}

// Call is the state of one call, under one request ID if it has any.
type Call struct {
	// IsLight is set by the owner if the caller has far fewer calls than the proxy's others. A member does not shed
	// such a client's calls, but sees only the proxy's connection. So they are repeated, outside the budget.
	IsLight bool

	kind      Kind
	startTime time.Time
	// subject is the member being probed, or nil.
	subject              *Member
	isSubjectRedirecting bool
	copies               [MaxCopies]sentCopy
	// sendTime is that of the latest copy.
	sendTime                         time.Time
	sentCount, endedCount, shedCount int
	// errorCount counts OutcomeError and OutcomeRejection.
	errorCount int
	// lastMember ended the latest copy with lastOutcome. No member gets another before retryTime.
	lastMember  *Member
	lastOutcome Outcome
	retryTime   time.Time
	// isUncertain is set once a copy has ended with an unknown effect.
	isUncertain, hasResponse bool
	// The copy that answered was sent at responseSendTime, and took responseLatency.
	responseSendTime time.Time
	responseLatency  time.Duration
	isSample         bool
}

// NewCall starts a call. Advance sends it, and FinishCall must follow.
func (p *Policy) NewCall(kind Kind, now time.Time) Call {
	p.Statistics.Calls++
	p.budget.recordCall()
	p.urgent.recordCall(now)
	estimator := p.getEstimator(kind)
	isSample := kind != KindScan && !estimator.isSampling
	estimator.isSampling = estimator.isSampling || isSample
	return Call{kind: kind, startTime: now, isSample: isSample}
}

// NewProbe is NewCall for a read that goes to m first. m passes unless another member answers clearly sooner, or none does.
func (p *Policy) NewProbe(m *Member, now time.Time) Call {
	return Call{kind: KindRead, startTime: now, subject: m}
}

// CountPendingCopies returns the number of unanswered copies.
func (c *Call) CountPendingCopies() int { return c.sentCount - c.endedCount }

// MayHaveEffect reports whether a copy is unanswered, or has ended with an unknown effect.
func (c *Call) MayHaveEffect() bool { return c.isUncertain || c.CountPendingCopies() > 0 }

// Step is what a call needs next.
type Step struct {
	Decision Decision
	// Target, unless it is nil, gets a copy now, whose end is reported with CopyIndex.
	Target    *Member
	CopyIndex int
	// AcceptsRedirect tells Target that a healthy member can take the copy instead.
	AcceptsRedirect bool
	// LateAfter is 0 unless the only reason for the copy is that the call has taken this long. Target may reject it if it is as slow.
	LateAfter time.Duration
	// Pings is a result of StartPings.
	Pings []*Member
	// WakeTime is when to call Advance again, unless a copy ends earlier.
	WakeTime time.Time
}

// Advance must follow NewCall and each RecordOutcome.
func (p *Policy) Advance(c *Call, now time.Time) (step Step) {
	delay, age := p.getEstimator(c.kind).getDelay(), now.Sub(c.startTime)
	if c.subject != nil {
		// A client may make no read. One takes as long as a write without its sync.
		delay = max(delay, p.writeDelay.getDelay()-(initialWriteDelay-minDelay)) + p.getMargin()
	}
	switch {
	case c.hasResponse:
		return Step{Decision: DecisionResponded}
	case c.sentCount == 0:
		step = p.sendFirstCopy(c, now)
	case c.CountPendingCopies() == 0:
		step = p.repeatCall(c, now)
	case now.Sub(c.sendTime) >= delay:
		step = p.hedgeCall(c, delay, now)
		if c.subject == nil {
			step.Pings = p.StartPings(min(max(delay, age*3/4), minStallTimeout), now)
		}
		if age >= max(longInactivity, strandedFactor*delay) && c.requestProbes(now) {
			p.wakeAt(now)
		}
	}
	p.checkStrandedCall(c, delay, now)
	step.WakeTime = c.sendTime.Add(delay)
	if c.CountPendingCopies() == 0 || !now.Before(step.WakeTime) {
		step.WakeTime = now.Add(min(max(age/8, minPollInterval), maxPollInterval))
	}
	return step
}

// requestProbes calls RequestProbe for the unanswered copies of a call that delay alone does not copy, and reports whether a probe follows.
func (c *Call) requestProbes(now time.Time) (isRequested bool) {
	for _, sent := range c.copies {
		if sent.member != nil && (c.kind == KindOnce || c.kind == KindScan) && sent.member.RequestProbe(now) {
			isRequested = true
		}
	}
	return isRequested
}

func (p *Policy) getEstimator(kind Kind) *delayEstimator {
	if kind == KindRead {
		return &p.readDelay
	}
	return &p.writeDelay
}

// getTolerance returns by how much a healthy member may be slower than another. Probes need the writes' view of an overload.
func (p *Policy) getTolerance(kind Kind) time.Duration {
	return max(p.getEstimator(kind).getDelay()/3, p.writeDelay.getDelay()/3, minDelay, p.ownDelay.getMargin())
}

// addCopy requires fewer than MaxCopies unanswered copies.
func (c *Call) addCopy(sent sentCopy) Step {
	index := c.findCopy(nil)
	c.copies[index], c.sendTime = sent, sent.sendTime
	c.sentCount++
	return Step{Target: sent.member, CopyIndex: index}
}

// findCopy returns the index of the unanswered copy at m, or -1.
func (c *Call) findCopy(m *Member) int {
	for index := range c.copies {
		if c.copies[index].member == m {
			return index
		}
	}
	return -1
}

func (p *Policy) sendFirstCopy(c *Call, now time.Time) Step {
	target := c.subject
	if target == nil {
		target = p.SelectMember()
		if target == nil {
			return Step{}
		}
		if p.primary != nil && p.primary != target {
			p.Statistics.Switches++
		}
		p.primary = target
		p.countCallBeforeDial(now)
	}
	step := c.addCopy(sentCopy{member: target, sendTime: now})
	step.AcceptsRedirect = p.hasAlternative(target)
	return step
}

// hasAlternative reports whether a member other than m answers, and has failed no probe.
func (p *Policy) hasAlternative(m *Member) bool {
	return p.selectMemberWhere(func(other *Member) bool {
		return other != m && !other.isUnresponsive && other.penalty <= suspectPenalty
	}) != nil
}

// repeatCall continues a call whose copies have all ended without a response.
func (p *Policy) repeatCall(c *Call, now time.Time) Step {
	isShed := c.lastOutcome == OutcomeShed && !c.isUncertain
	target := p.selectMemberWhere(func(m *Member) bool { return m != c.lastMember && !m.isUnresponsive })
	mayRepeatShed := c.shedCount == 1 && target != nil && p.budget.hasCopy() && !now.Before(p.budget.speculationTime) ||
		c.IsLight && c.shedCount < maxLightShedCount
	switch {
	case c.isUncertain && (c.kind == KindOnce || c.errorCount >= maxErrorCount):
		return Step{Decision: DecisionUnknown}
	case !c.isUncertain && c.lastOutcome == OutcomeRejection, isShed && !mayRepeatShed:
		return Step{Decision: DecisionRejected}
	case target == nil:
		target = p.SelectMember()
	}
	if target == nil || now.Before(c.retryTime) {
		return Step{}
	}
	p.countCopy(c, isShed && !c.IsLight)
	if isShed {
		p.budget.speculationTime = now.Add(p.getEstimator(c.kind).getDelay())
	}
	return c.addCopy(sentCopy{member: target, sendTime: now})
}

func (p *Policy) countCopy(c *Call, isBudgeted bool) {
	switch {
	case c.subject != nil:
	case isBudgeted:
		p.budget.chargeCopy()
		p.Statistics.HedgedCopies++
	default:
		p.Statistics.FailoverCopies++
	}
}

// hedgeCall continues a call whose unanswered copies are all late.
func (p *Policy) hedgeCall(c *Call, delay time.Duration, now time.Time) Step {
	inactivityTimeout := p.getTolerance(c.kind)
	if p.budget.hasDebt() {
		inactivityTimeout = max(2*delay, longInactivity)
	}
	target := p.selectMemberWhere(func(m *Member) bool { return !m.isUnresponsive && c.findCopy(m) < 0 })
	// areAllUnresponsive also counts a member that answers pings, but redirects calls while target does not.
	areAllUnresponsive, minPenalty := true, failedPenalty
	for _, sent := range c.copies {
		if sent.member == nil || sent.member.isRetired {
			continue
		}
		// A scan may take long on a healthy member, but that one redirects no ping.
		hasRedirectedPing := sent.member.redirectTime.After(sent.sendTime)
		if (c.kind != KindScan && c.kind != KindOnce || hasRedirectedPing) && now.Sub(sent.sendTime) >= p.GetStallTimeout() {
			p.SuspectMember(sent.member, now)
		}
		isStranded := target != nil && target.redirectTime.IsZero() && hasRedirectedPing && now.Sub(sent.sendTime) >= inactivityTimeout
		areAllUnresponsive = (p.checkInactivity(sent.member, inactivityTimeout, now) || isStranded) && areAllUnresponsive
		minPenalty = min(minPenalty, sent.member.penalty)
	}
	var lateAfter time.Duration
	switch {
	case target == nil || c.kind == KindOnce || c.findCopy(nil) < 0 || now.Before(c.retryTime) || c.errorCount >= maxErrorCount:
		return Step{}
	case c.subject == nil && c.isWaitingForUplink(target, now):
		return Step{}
	case areAllUnresponsive || c.subject != nil:
	case !p.budget.hasCopy():
		return Step{}
	case minPenalty > target.penalty:
	case c.kind == KindScan || c.sentCount > 1 || target.hasFailed() || now.Before(p.budget.speculationTime):
		return Step{}
	default:
		p.budget.speculationTime, lateAfter = now.Add(delay), delay
	}
	p.countCopy(c, !areAllUnresponsive)
	step := c.addCopy(sentCopy{member: target, sendTime: now, isExempt: areAllUnresponsive && c.subject == nil, isSpeculative: lateAfter > 0})
	step.LateAfter = lateAfter
	return step
}

// RecordOutcome records the end of the copy with index.
func (p *Policy) RecordOutcome(c *Call, index int, outcome Outcome, now time.Time) {
	ended := c.copies[index]
	c.copies[index] = sentCopy{}
	c.endedCount++
	if c.hasResponse {
		if ended.member == c.subject && outcome == OutcomeResponse {
			c.lastMember = ended.member
		}
		return
	}
	// The member has rejected only the speculation, which the redirect of the first copy has made obsolete.
	if ended.isSpeculative && outcome == OutcomeShed && c.lastOutcome == OutcomeRedirect {
		return
	}
	c.lastMember, c.lastOutcome = ended.member, outcome
	if excess := c.endedCount - immediateRetryCount - 1; excess >= 0 {
		limit := min(minRetryDelay<<min(excess, 16), maxRetryDelay)
		c.retryTime = now.Add(limit/2 + p.drawDuration(limit/2))
	}
	switch outcome {
	case OutcomeResponse:
		p.recordResponse(c, ended, now)
	case OutcomeRedirect:
		c.isSubjectRedirecting = c.isSubjectRedirecting || ended.member == c.subject
		p.RecordRedirect(ended.member, now)
	case OutcomeShed:
		c.shedCount++
	case OutcomeRejection:
		c.errorCount++
	case OutcomeError:
		c.isUncertain, c.errorCount = true, c.errorCount+1
		p.SuspectMember(ended.member, now)
	case OutcomeLoss:
		c.isUncertain = true
	case OutcomeFenced:
		c.lastMember = nil // That member is as good as before.
	}
}

func (p *Policy) recordResponse(c *Call, responded sentCopy, now time.Time) {
	c.hasResponse, c.responseSendTime, c.responseLatency = true, responded.sendTime, now.Sub(responded.sendTime)
	for _, sent := range c.copies {
		if sent.isExempt && sent.sendTime.After(responded.sendTime) {
			p.budget.chargeCopy()
		}
	}
}

// GetGracePeriod returns how long to wait for the copies that a later one has overtaken, before FinishCall.
// A stall of the whole cluster ends on all members at once, and must not count against the one that came second.
func (p *Policy) GetGracePeriod(c *Call) time.Duration {
	for _, sent := range c.copies {
		if c.isOvertaken(sent) {
			return max(min(c.responseLatency, maxDelay)/2, p.getTolerance(c.kind))
		}
	}
	return 0
}

func (c *Call) isOvertaken(sent sentCopy) bool {
	return sent.member != nil && c.hasResponse && sent.sendTime.Before(c.responseSendTime)
}

// FinishCall ends c, in any state. The caller cancels its unanswered copies.
func (p *Policy) FinishCall(c *Call, now time.Time) {
	if c.subject != nil {
		hasQuorum := c.hasResponse && c.lastMember == c.subject
		if !hasQuorum {
			c.subject.hasOnlyRedirected = c.subject.hasOnlyRedirected && c.isSubjectRedirecting
			p.recordFailedProbe(c, now)
		}
		// Moving away from an overloaded member would add handshakes and watches to the load.
		p.finishProbe(c.subject, hasQuorum || c.shedCount > 0, now)
		return
	}
	// The caller's timeout may be too short for the probe of Advance.
	if !c.hasResponse && now.Sub(c.startTime) >= p.getEstimator(c.kind).getDelay() && c.requestProbes(now) {
		p.wakeAt(now)
	}
	if estimator := p.getEstimator(c.kind); c.isSample {
		estimator.isSampling = false
		if c.hasResponse {
			estimator.recordLatency(c.responseLatency)
		}
	}
	for _, sent := range c.copies {
		if c.isOvertaken(sent) {
			p.recordMemberDelay(sent.member, now.Sub(sent.sendTime)-c.responseLatency, now)
			p.SuspectMember(sent.member, now)
		}
	}
}
