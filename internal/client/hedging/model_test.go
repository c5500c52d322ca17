package hedging

import (
	"container/heap"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// never is the latency of a call that gets no response.
const never = time.Hour

var startTime = time.Unix(1e9, 0)

type event struct {
	dueTime time.Time
	run     func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].dueTime.Before(q[j].dueTime) }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any)    { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any          { *q = (*q)[:len(*q)-1]; return nil }

// modelFault is the fault of a modeled member. The zero value is healthy.
type modelFault struct {
	// getDelay, unless it is nil, delays every response. callDelay spares pings and dials.
	getDelay              func(*model) time.Duration
	callDelay             time.Duration
	isDead, isRedirecting bool
	// isFrozen exempts the socket of a dial from getDelay, because the kernel accepts it.
	isFrozen bool
}

// model is a discrete-event model of proxies and members, whose URLs are their indexes.
type model struct {
	now            time.Time
	events         eventQueue
	random         *rand.Rand
	advertisements []Advertisement
	faults         []modelFault
	proxies        []*modelProxy
	// The counts cover the latest call of runFor. latencies and dialCounts have an element for each second.
	latencies                           [][]time.Duration
	dialCounts                          []int
	windowStart                         time.Time
	callCount, copyCount, rejectedCount int
	probeCount, pingCount               int
	firstCopyCounts, handshakeCounts    []int
}

type modelProxy struct {
	*Policy
	*model
	timerTime time.Time
}

// newModel starts five members without zones, and proxies that each make a write every meanInterval.
func newModel(proxyCount int, meanInterval time.Duration, given ...string) *model {
	w := &model{now: startTime, random: rand.New(rand.NewPCG(1, 2)), faults: make([]modelFault, 5)}
	for index := range w.faults {
		w.advertisements = append(w.advertisements, Advertisement{MemberID: uint64(1 + index), URLs: []string{strconv.Itoa(index)}})
	}
	for range proxyCount {
		p := &modelProxy{Policy: New(given, w.random.Uint64(), w.now), model: w}
		w.proxies = append(w.proxies, p)
		var write func()
		write = func() {
			p.runCall(p.NewCall(KindWrite, w.now), 5*time.Second)
			p.schedule(time.Duration(w.random.ExpFloat64()*float64(meanInterval)), write)
		}
		p.schedule(0, func() {})
		p.schedule(time.Duration(w.random.Float64()*float64(meanInterval)), write)
	}
	return w
}

func (w *model) runFor(duration time.Duration) {
	secondCount := int(duration/time.Second) + 1
	w.latencies, w.dialCounts, w.windowStart = make([][]time.Duration, secondCount), make([]int, secondCount), w.now
	w.callCount, w.copyCount, w.rejectedCount, w.probeCount, w.pingCount, w.firstCopyCounts = 0, 0, 0, 0, 0, make([]int, len(w.advertisements))
	w.handshakeCounts = make([]int, len(w.advertisements))
	endTime := w.now.Add(duration)
	for w.events[0].dueTime.Before(endTime) {
		next := w.events[0]
		heap.Pop(&w.events)
		w.now = next.dueTime
		next.run()
	}
	w.now = endTime
}

func (w *model) setFault(index int, fault modelFault) {
	w.faults[index] = fault
	for _, p := range w.proxies {
		for _, m := range p.ListMembers() {
			if fault.isDead && getIndex(m.Endpoint) == index {
				p.schedule(0, func() { p.RemoveMember(m, errors.New("reset"), w.now) })
			}
		}
	}
}

func getIndex(e *Endpoint) int {
	index, _ := strconv.Atoi(e.URL)
	return index
}

func (w *model) drawRoundTrip(e *Endpoint) time.Duration {
	if getDelay := w.faults[getIndex(e)].getDelay; getDelay != nil {
		return 300*time.Microsecond + getDelay(w)
	}
	return 300 * time.Microsecond
}

func (p *modelProxy) schedule(delay time.Duration, run func()) {
	heap.Push(&p.events, event{p.now.Add(max(delay, 0)), func() {
		run()
		if wakeTime := p.GetWakeTime(); !wakeTime.IsZero() && !wakeTime.Equal(p.timerTime) {
			p.timerTime = wakeTime
			p.schedule(wakeTime.Sub(p.now), func() { p.maintain(wakeTime) })
		}
	}})
}

func (p *modelProxy) maintain(wakeTime time.Time) {
	if !wakeTime.Equal(p.timerTime) {
		return
	}
	p.timerTime = time.Time{}
	plan := p.Maintain(p.now)
	p.sendPings(plan.Pings)
	for _, m := range plan.Probes {
		p.probeCount++
		p.runCall(p.NewProbe(m, p.now), p.GetStallTimeout())
	}
	for _, e := range plan.Dials {
		p.dialCounts[p.now.Sub(p.windowStart)/time.Second]++
		identity, roundTrip := Identity{ClusterID: 1, MemberID: uint64(1 + getIndex(e)), Members: p.advertisements, Incarnations: []uint64{1}}, p.drawRoundTrip(e)
		if timeout := p.GetConnectTimeout(); timeout > 0 && roundTrip > timeout && !p.faults[getIndex(e)].isFrozen {
			p.schedule(timeout, func() {
				p.RecordSlowConnect(p.now)
				p.RecordDialFailure(e, p.now)
			})
		} else if p.faults[getIndex(e)].isDead || roundTrip >= never {
			p.schedule(min(roundTrip, 20*time.Second), func() { p.RecordDialFailure(e, p.now) })
		} else {
			p.handshakeCounts[getIndex(e)]++
			p.schedule(3*roundTrip, func() { p.RecordConnection(e, identity, roundTrip, p.now) })
		}
	}
}

func (p *modelProxy) sendPings(members []*Member) {
	for _, m := range members {
		p.pingCount++
		p.schedule(p.drawRoundTrip(m.Endpoint), func() {
			p.RecordPing(m, p.now)
			if p.faults[getIndex(m.Endpoint)].isRedirecting {
				p.RecordRedirectedPing(m, p.now)
			}
		})
	}
}

// runCall draws the commit latency once for all copies: p50 is 7.5 ms and p99 13.4 ms, as in the benchmark.
func (p *modelProxy) runCall(c Call, timeout time.Duration) {
	commitLatency, isFinished, generation := time.Millisecond, false, 0
	if c.subject == nil {
		commitLatency = time.Duration(7.5e6 * math.Exp(p.model.random.NormFloat64()/4))
	}
	var advance func()
	advance = func() {
		step := p.Advance(&c, p.now)
		isFinished = step.Decision != DecisionPending || p.now.Sub(c.startTime) >= timeout
		if isFinished {
			p.recordCall(&c)
			p.schedule(p.GetGracePeriod(&c), func() { p.FinishCall(&c, p.now) })
			return
		}
		p.sendPings(step.Pings)
		if step.Target != nil {
			outcome, latency := p.drawOutcome(&c, step, commitLatency)
			p.schedule(latency, func() {
				p.RecordOutcome(&c, step.CopyIndex, outcome, p.now)
				if !isFinished {
					advance()
				}
			})
		}
		generation++
		current := generation
		p.schedule(step.WakeTime.Sub(p.now), func() {
			if !isFinished && generation == current {
				advance()
			}
		})
	}
	advance()
}

func (w *model) drawOutcome(c *Call, step Step, commitLatency time.Duration) (Outcome, time.Duration) {
	index, roundTrip := getIndex(step.Target.Endpoint), w.drawRoundTrip(step.Target.Endpoint)
	if c.subject == nil && c.sentCount == 1 {
		w.firstCopyCounts[index]++
	}
	switch fault := w.faults[index]; {
	case fault.isDead:
		return OutcomeLoss, roundTrip
	case step.LateAfter > 0 && c.kind == KindWrite && fault.callDelay > step.LateAfter:
		w.rejectedCount++
		return OutcomeShed, roundTrip
	case fault.isRedirecting && step.AcceptsRedirect:
		return OutcomeRedirect, roundTrip
	default:
		return OutcomeResponse, roundTrip + fault.callDelay + max(commitLatency-w.now.Sub(c.startTime), min(commitLatency, 8*time.Millisecond))
	}
}

func (w *model) recordCall(c *Call) {
	if c.subject != nil || c.startTime.Before(w.windowStart) {
		return
	}
	second, latency := c.startTime.Sub(w.windowStart)/time.Second, never
	if c.hasResponse {
		latency = w.now.Sub(c.startTime)
	}
	w.latencies[second], w.callCount, w.copyCount = append(w.latencies[second], latency), w.callCount+1, w.copyCount+c.sentCount-1
}

func computeP99(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	if len(latencies) == 0 {
		return 0
	}
	return latencies[len(latencies)*99/100]
}

func (w *model) computeLatencies() (p99, worstSecond time.Duration) {
	for _, latencies := range w.latencies {
		worstSecond = max(worstSecond, computeP99(latencies))
	}
	return computeP99(slices.Concat(w.latencies...)), worstSecond
}
