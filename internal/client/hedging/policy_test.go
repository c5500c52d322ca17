package hedging

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

const (
	sidecarCount    = 1000
	sidecarInterval = 2700 * time.Millisecond
)

var allURLs = []string{"0", "1", "2", "3", "4"}

func newDelay(delay time.Duration) modelFault {
	return modelFault{getDelay: func(*model) time.Duration { return delay }}
}

func newPeriodicPause(duration, period time.Duration) modelFault {
	return modelFault{getDelay: func(w *model) time.Duration { return max(0, duration-w.now.Sub(startTime)%period) }}
}

// drawLossDelay retransmits a request and its response until 30% loss lets each through.
func drawLossDelay(w *model) (delay time.Duration) {
	for range 2 {
		for timeout := 200 * time.Millisecond; w.random.Float64() < 0.3; timeout *= 2 {
			delay += timeout
		}
	}
	return delay
}

var followerFaults = map[string]modelFault{
	"none": {}, "kill": {isDead: true}, "hang": newDelay(never), "loss": {getDelay: drawLossDelay}, "drain": {isRedirecting: true, callDelay: time.Second},
	"delay 15ms": newDelay(15 * time.Millisecond), "delay 20ms": newDelay(20 * time.Millisecond), "delay 30ms": newDelay(30 * time.Millisecond),
	"delay 200ms": newDelay(200 * time.Millisecond), "lag": {callDelay: 300 * time.Millisecond},
	"long pauses": newPeriodicPause(time.Second, 3*time.Second), "short pauses": newPeriodicPause(150*time.Millisecond, 200*time.Millisecond),
	"throttling": newPeriodicPause(50*time.Millisecond, 100*time.Millisecond),
}

func (w *model) String() string {
	p99, worstSecond := w.computeLatencies()
	return fmt.Sprintf("p99 %v, worst second %v; %d calls, %d copies, %d trials, %d pings, at most %d dials a second; first copies %v",
		p99.Round(100*time.Microsecond), worstSecond.Round(100*time.Microsecond), w.callCount, w.copyCount, w.probeCount, w.pingCount, slices.Max(w.dialCounts), w.firstCopyCounts)
}

func (w *model) assertLatencies(t *testing.T) {
	t.Helper()
	t.Log(w)
	if p99, worstSecond := w.computeLatencies(); p99 >= 25*time.Millisecond || worstSecond >= 50*time.Millisecond ||
		slices.Max(slices.Concat(w.latencies...)) >= never || 20*w.copyCount > w.callCount {
		t.Error("a call failed, or a latency or the share of copies is too high")
	}
}

func (w *model) assertEvenSpread(t *testing.T, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		if share := 100 * len(indexes) * w.firstCopyCounts[index] / w.callCount; share < 85 || share > 115 {
			t.Errorf("member %d has %d%% of its share: %v", index, share, w)
		}
	}
}

func TestSidecarsMaskAFaultAndReturnAfterIt(t *testing.T) {
	for name, fault := range followerFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newModel(sidecarCount, sidecarInterval, "0", "1", "2")
			w.runFor(30 * time.Second)
			w.setFault(0, fault)
			w.runFor(time.Minute)
			w.assertLatencies(t)
			if slices.Max(w.dialCounts) > sidecarCount/12 {
				t.Error("too many dials in one second")
			}
			w.setFault(0, modelFault{})
			w.runFor(100 * time.Second)
			w.runFor(20 * time.Second)
			w.assertEvenSpread(t, 0, 1, 2, 3, 4)
			if slices.ContainsFunc(w.proxies, func(p *modelProxy) bool { return len(p.members) != targetMembers }) {
				t.Errorf("a proxy does not have %d members", targetMembers)
			}
		})
	}
}

func TestBusyProxyMasksAFault(t *testing.T) {
	for name, fault := range followerFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newModel(1, time.Millisecond, allURLs...)
			w.runFor(5 * time.Second)
			w.setFault(getIndex(w.proxies[0].SelectMember().Endpoint), fault)
			w.runFor(time.Minute)
			w.assertLatencies(t)
		})
	}
}

func TestOverloadAddsLittleWork(t *testing.T) {
	for proxyCount, interval := range map[int]time.Duration{sidecarCount: sidecarInterval, 2: time.Millisecond} {
		w := newModel(proxyCount, interval, allURLs...)
		w.runFor(10 * time.Second)
		for index := range w.faults {
			w.setFault(index, modelFault{callDelay: 50 * time.Millisecond, getDelay: func(w *model) time.Duration { return time.Duration(2e7 * w.random.ExpFloat64()) }})
		}
		for range 2 {
			w.runFor(time.Minute)
			t.Log(w, w.rejectedCount)
			if 50*(w.copyCount-w.rejectedCount) > w.callCount || slices.Max(w.dialCounts) > 2 || 20*w.probeCount > w.callCount {
				t.Errorf("%d proxies add too many copies, dials or trials", proxyCount)
			}
		}
	}
}

func TestProxiesLeaveTwoMembersThatFailTogether(t *testing.T) {
	for name, fault := range map[string]modelFault{"hang": newDelay(never), "partition": {callDelay: never}, "kill": {isDead: true}} {
		w := newModel(sidecarCount, sidecarInterval, allURLs...)
		w.runFor(5 * time.Second)
		w.setFault(0, fault)
		w.setFault(1, fault)
		w.runFor(30 * time.Second)
		t.Log(name, w)
		w.runFor(30 * time.Second)
		w.assertLatencies(t)
		w.assertEvenSpread(t, 2, 3, 4)
	}
}

func TestBusyClientsLeaveTwoSlowMembersWithinTheFirstSecond(t *testing.T) {
	for name, fault := range map[string]modelFault{"hang": newDelay(never), "delay": newDelay(400 * time.Millisecond), "redirects": {isRedirecting: true, callDelay: time.Second}} {
		w := newModel(50, 10*time.Millisecond, allURLs...)
		w.runFor(5 * time.Second)
		w.setFault(0, fault)
		w.setFault(1, fault)
		w.runFor(10 * time.Second)
		if _, worstSecond := w.computeLatencies(); worstSecond > 250*time.Millisecond {
			t.Errorf("%s: worstSecond=%v, expected at most 250ms; %v", name, worstSecond, w)
		}
	}
}

func TestQuietClientOfASmallFleetDialsIfBothPingsAreLate(t *testing.T) {
	for _, test := range []struct {
		quietInterval                  time.Duration
		respondingCount, expectedCount int
	}{{minIdleInterval, 0, 1}, {minIdleInterval, 1, 0}, {time.Second, 0, 0}} {
		p := New([]string{"0", "1", "2"}, 1, startTime)
		p.RecordQuietInterval(test.quietInterval)
		for _, e := range p.Maintain(startTime).Dials {
			p.RecordConnection(e, Identity{ClusterID: 1, MemberID: uint64(1 + getIndex(e))}, 0, startTime)
		}
		p.Maintain(startTime)
		for _, m := range p.StartPings(0, startTime)[:test.respondingCount] {
			p.RecordPing(m, startTime)
		}
		earlyCount := len(p.Maintain(startTime.Add(longInactivity)).Dials)
		if dialCount := len(p.Maintain(startTime.Add(2 * longInactivity)).Dials); earlyCount != 0 || dialCount != test.expectedCount {
			t.Errorf("%+v: %d and then %d dials", test, earlyCount, dialCount)
		}
	}
}

// Bug 1514. The client has no watch, and neither of its members answers.
func TestIdleClientDialsSoonIfItsCallAndBothPingsAreLate(t *testing.T) {
	const maxDialDelay = 500 * time.Millisecond
	for name, hasFewClients := range map[string]bool{"small fleet": true, "large fleet": false} {
		t.Run(name, func(t *testing.T) {
			if !hasFewClients {
				knownbug.ExpectFailure(t, 1514, "no dial within")
			}
			p, _ := connectTwoOfThree()
			for _, m := range p.members {
				m.identity.HasFewClients = hasFewClients
			}
			c := p.NewCall(KindRead, startTime)
			for now := startTime; len(p.Maintain(now).Dials) == 0; now = now.Add(10 * time.Millisecond) {
				if p.Advance(&c, now); now.Sub(startTime) > maxDialDelay {
					t.Fatalf("no dial within %v", maxDialDelay)
				}
			}
		})
	}
}

func TestOnlyTheGivenEndpointsNeedToBeReachable(t *testing.T) {
	w := newModel(sidecarCount, sidecarInterval, "0", "1", "2")
	w.setFault(3, newDelay(never))
	w.setFault(4, newDelay(never))
	w.runFor(30 * time.Second)
	w.setFault(0, newDelay(never))
	w.runFor(time.Minute)
	w.assertLatencies(t)
	w.setFault(0, modelFault{})
	w.runFor(2 * time.Minute)
	w.runFor(20 * time.Second)
	w.assertEvenSpread(t, 0, 1, 2)
}
