package hedging

import (
	"slices"
	"testing"
	"time"
)

// fleetQuietInterval is that of a member with 5,600 streams.
const fleetQuietInterval = 2800 * time.Millisecond

func (w *model) setFleetSize() *model {
	for _, p := range w.proxies {
		p.RecordQuietInterval(fleetQuietInterval)
	}
	return w
}

// This is the test of bug 1080.
func TestFleetAddsLittleToASaturatedNetwork(t *testing.T) {
	w := newZoneModel(slowZone).setFleetSize()
	saturation := modelFault{getDelay: func(w *model) time.Duration { return 150*time.Millisecond + drawLossDelay(w) }}
	for index := tierVoterCount; index < len(w.faults); index++ {
		w.setFault(index, saturation)
	}
	w.runFor(time.Minute)
	voterCount, replicaCount := sumCounts(w.handshakeCounts[:tierVoterCount]), sumCounts(w.handshakeCounts[tierVoterCount:])
	t.Logf("%v; %d handshakes of voters and %d of replicas", w, voterCount, replicaCount)
	if voterCount > 0 || 4*replicaCount > zoneClientCount || 2*w.probeCount > w.callCount || w.pingCount > w.callCount {
		t.Errorf("%d clients add too many handshakes, probes or pings", zoneClientCount)
	}
	for index := range w.faults {
		w.setFault(index, modelFault{})
	}
	w.runFor(3 * time.Minute)
	if count := w.countClientsInSlowZone(); count != zoneClientCount {
		t.Errorf("%d clients use their zone after the overload, expected %d", count, zoneClientCount)
	}
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func TestFaultOfOneMemberOrZoneIsNoSharedDelay(t *testing.T) {
	for name, fault := range followerFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			member, zone := newModel(sidecarCount/4, sidecarInterval, allURLs...).setFleetSize(), newZoneModel(slowZone).setFleetSize()
			member.runFor(30 * time.Second)
			member.setFault(0, fault)
			zone.setZoneFault(fault)
			for _, w := range []*model{member, zone} {
				w.runFor(10 * time.Second)
				if slices.ContainsFunc(w.proxies, func(p *modelProxy) bool { return p.sharedDelay.estimate > 0 }) {
					t.Errorf("a client of %d members has a shared delay", len(w.faults))
				}
			}
		})
	}
}

func TestFleetLeavesTwoFrozenMembersWithinTwoSeconds(t *testing.T) {
	w := newModel(sidecarCount, sidecarInterval, allURLs...).setFleetSize()
	w.runFor(5 * time.Second)
	frozen := newDelay(never)
	frozen.isFrozen = true
	w.setFault(0, frozen)
	w.setFault(1, frozen)
	w.runFor(30 * time.Second)
	if latency := slices.Max(slices.Concat(w.latencies...)); latency > 2*time.Second {
		t.Errorf("a call took %v", latency)
	}
}

func TestMembersThatPauseInTurnRaiseTheSharedDelayLittle(t *testing.T) {
	p, _ := connectTwoOfThree()
	p.RecordQuietInterval(fleetQuietInterval)
	members, now := p.ListMembers(), startTime
	for turn := range 3 {
		p.StartPings(0, now)
		p.RecordPing(members[turn%2], now)
		p.RecordPing(members[1-turn%2], now.Add(time.Second))
		now = now.Add(2 * time.Second)
	}
	if estimate := p.sharedDelay.estimate; estimate != 2*minSharedDelay {
		t.Errorf("estimate=%v, expected %v", estimate, 2*minSharedDelay)
	}
}

func TestQuietClientLearnsTheLatencyOfItsClusterFromFewCalls(t *testing.T) {
	estimator := delayEstimator{quantile: initialWriteDelay}
	for _, latency := range []time.Duration{18, 25, 20, 35} {
		estimator.recordLatency(latency * time.Millisecond)
	}
	if delay := estimator.getDelay(); delay < 35*time.Millisecond {
		t.Errorf("delay=%v, expected at least the 35ms of the slowest call", delay)
	}
}

// This is the test of bugs 1930 and 1931.
func TestFleetLeavesFrozenMembersAfterASharedDelay(t *testing.T) {
	frozen := newDelay(never)
	frozen.isFrozen = true
	for _, frozenCount := range []int{1, 2} {
		w := newModel(sidecarCount/4, 200*time.Millisecond, allURLs...).setFleetSize()
		w.runFor(5 * time.Second)
		for _, fault := range []modelFault{newDelay(time.Second), {}} {
			for index := range w.faults {
				w.setFault(index, fault)
			}
			w.runFor(time.Second)
		}
		w.runFor(3 * time.Second)
		for index := range frozenCount {
			w.setFault(index, frozen)
		}
		w.runFor(30 * time.Second)
		if latency := slices.Max(slices.Concat(w.latencies...)); latency > time.Duration(frozenCount)*time.Second {
			t.Errorf("a call took %v with %d frozen members", latency, frozenCount)
		}
	}
}

func TestPromptRedirectsDoNotEndASharedDelay(t *testing.T) {
	for _, isRedirected := range []bool{false, true} {
		p, _ := connectTwoOfThree()
		p.RecordSlowConnect(startTime)
		for now := startTime; now.Before(startTime.Add(5 * time.Second)); now = now.Add(10 * time.Millisecond) {
			for _, m := range p.Maintain(now).Pings {
				p.RecordPing(m, now)
				if isRedirected {
					p.RecordRedirectedPing(m, now)
				}
			}
		}
		if hasEstimate := p.sharedDelay.estimate > 0; hasEstimate != isRedirected {
			t.Errorf("estimate=%v with isRedirected=%v", p.sharedDelay.estimate, isRedirected)
		}
	}
}

// This is a test of bug 1930. The members freeze before a check can end the shared delay.
func TestSilentMembersCauseFewDialsBeforeTheDialBackoff(t *testing.T) {
	p, _ := connectTwoOfThree()
	p.RecordQuietInterval(fleetQuietInterval)
	p.dialing.backoffShare = 1
	p.raiseSharedDelay(maxSharedDelay, startTime)
	p.StartPings(0, startTime)
	var dialTimes []time.Duration
	for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += 10 * time.Millisecond {
		now := startTime.Add(elapsed)
		for _, e := range p.Maintain(now).Dials {
			if timeout := p.GetConnectTimeout(); timeout == 0 || timeout >= maxSharedDelay {
				t.Errorf("the connect timeout is %v, expected one without the shared delay", timeout)
			}
			dialTimes = append(dialTimes, elapsed)
			p.RecordSlowConnect(now)
			p.RecordDialFailure(e, now)
		}
	}
	if len(dialTimes) != confirmingConnectCount || dialTimes[0] > minStallTimeout {
		t.Errorf("dialTimes=%v, expected %d from %v", dialTimes, confirmingConnectCount, minStallTimeout)
	}
}

// This is the test of bug 2001.
func TestEndedSharedDelaysDoNotPostponeTheNextCheck(t *testing.T) {
	p, _ := connectTwoOfThree()
	p.RecordQuietInterval(fleetQuietInterval)
	now := startTime
	for delayIndex := range 6 {
		p.raiseSharedDelay(maxSharedDelay, now)
		delayTime := now
		for ; p.sharedDelay.estimate > 0; now = now.Add(10 * time.Millisecond) {
			for _, m := range p.Maintain(now).Pings {
				p.RecordPing(m, now)
			}
		}
		if elapsed, limit := now.Sub(delayTime), maxSharedDelay+longInactivity; elapsed > limit {
			t.Errorf("the estimate of delay %d lasted %v, expected at most %v", delayIndex, elapsed, limit)
		}
		now = now.Add(3 * time.Second)
	}
}

// The members freeze before a check can end the shared delay. The limits are those of TestFleetLeavesFrozenMembersAfterASharedDelay.
func TestFleetLeavesMembersThatFreezeJustAfterASharedDelay(t *testing.T) {
	for name, frozenCount := range map[string]int{"one member": 1, "two members": 2} {
		t.Run(name, func(t *testing.T) {
			// The clients make no writes, whose latency estimate would learn the delay.
			w := newModel(sidecarCount/4, 1000*time.Hour, allURLs...).setFleetSize()
			for _, p := range w.proxies {
				var readRange func()
				readRange = func() {
					p.runCall(p.NewCall(KindScan, w.now), 5*time.Second)
					p.schedule(500*time.Millisecond, readRange)
				}
				p.schedule(p.drawDuration(500*time.Millisecond), readRange)
			}
			w.runFor(5 * time.Second)
			recoveryTime := w.now.Add(1500 * time.Millisecond)
			for index := range w.faults {
				w.setFault(index, modelFault{getDelay: func(w *model) time.Duration { return max(recoveryTime.Sub(w.now), 0) }})
			}
			w.runFor(1800 * time.Millisecond)
			frozen := newDelay(never)
			frozen.isFrozen = true
			for index := range frozenCount {
				w.setFault(index, frozen)
			}
			w.runFor(15 * time.Second)
			if latency := slices.Max(slices.Concat(w.latencies...)); latency > time.Duration(frozenCount)*time.Second {
				t.Errorf("a range read took %v with %d frozen members", latency, frozenCount)
			}
		})
	}
}

func TestOneSlowEarlyCallRaisesTheCopyDelayLittle(t *testing.T) {
	estimator := delayEstimator{quantile: initialWriteDelay}
	for _, latency := range []time.Duration{7, 7, 30, 7, 7, 7} {
		estimator.recordLatency(latency * time.Millisecond)
	}
	if delay, limit := estimator.getDelay(), initialWriteDelay+initialWriteDelay/raiseDivisor; delay > limit {
		t.Errorf("delay=%v after one slow call, expected at most %v", delay, limit)
	}
}
