package hedging

import (
	"testing"
	"time"
)

// measureStreamMove returns how long after a round of pings, which only the other member answers, the streams leave.
func measureStreamMove(isSuspect bool, moveDuration time.Duration) time.Duration {
	w := newModel(1, never, allURLs...)
	w.runFor(time.Second)
	p, now := w.proxies[0], w.now
	hung, other := p.ListMembers()[0], p.ListMembers()[1]
	p.StartPings(0, now)
	p.RecordPing(other, now)
	if isSuspect {
		p.SuspectMember(hung, now)
	}
	for p.Maintain(now); !p.CheckStreamInactivity(hung, moveDuration, now) && !p.ShouldMoveStreams(hung); p.Maintain(now) {
		now = p.GetWakeTime()
	}
	return now.Sub(w.now)
}

func TestStreamsLeaveAnUnresponsiveMemberWithItsCalls(t *testing.T) {
	for _, test := range []struct {
		isSuspect              bool
		moveDuration, expected time.Duration
	}{{true, time.Millisecond, initialWriteDelay}, {false, time.Millisecond, longInactivity}, {true, 600 * time.Millisecond, 600 * time.Millisecond}} {
		if delay := measureStreamMove(test.isSuspect, test.moveDuration); delay.Truncate(time.Millisecond) != test.expected {
			t.Errorf("%+v: the streams moved after %v", test, delay)
		}
	}
}

func TestRenewalIsLateOnlyAfterTheLatencyOfAWrite(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{5 * time.Millisecond: minResponseTimeout, 30 * time.Millisecond: 30 * time.Millisecond, time.Second: longInactivity} {
		p := New(allURLs, 1, startTime)
		for range 20 {
			p.writeDelay.recordLatency(latency)
		}
		if timeout := p.GetResponseTimeout(); timeout < expected || timeout > 3*expected/2 && latency != expected {
			t.Errorf("latency=%v: timeout=%v, expected %v", latency, timeout, expected)
		}
	}
}
