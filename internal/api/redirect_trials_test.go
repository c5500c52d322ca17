package api

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/testing/require"
)

// trialClients sends requests to a clientGroup, on a simulated clock.
type trialClients struct {
	group       clientGroup
	now         time.Time
	requestHash uint64
	// backoff replaces that of clientv3 unless it is 0.
	backoff      time.Duration
	hasNoTimeout bool
}

// sendRequest makes a request arrive arrivalCount times, and returns the results of recordAttempt.
func (c *trialClients) sendRequest(conn *connection, isInSample bool, arrivalCount int) (redirectCount int) {
	c.now, c.requestHash = c.now.Add(10*time.Millisecond), c.requestHash+1
	for i := range arrivalCount {
		delay := time.Duration(i) * cmp.Or(c.backoff, 25*time.Millisecond)
		arrived := attempt{c.now.Add(delay), 5*time.Second - delay}
		if c.hasNoTimeout {
			arrived.timeout = 0
		}
		if c.group.recordAttempt(trialKey{conn, c.requestHash}, arrived, isInSample, true) {
			redirectCount++
		}
	}
	c.group.expireTrials(c.now)
	return redirectCount
}

func (c *trialClients) isHeld() bool { return c.group.isHeld(c.now.Add(maxTrialTimeout)) }

func startHold(t *testing.T) *trialClients {
	c := &trialClients{now: time.Now()}
	for range trialWindow {
		if c.isHeld() {
			t.Fatalf("the hold began before trialWindow=%d trials", trialWindow)
		}
		c.sendRequest(new(connection), false, 3)
	}
	if !c.isHeld() {
		t.Fatal("no hold, although all trials have returned")
	}
	return c
}

func TestHoldNeedsNearlyAllClientsToReturn(t *testing.T) {
	busy := new(connection)
	for name, sendRequest := range map[string]func(c *trialClients, index int){
		"all leave": func(c *trialClients, _ int) { c.sendRequest(new(connection), true, 1) },
		"all repeat at once": func(c *trialClients, _ int) {
			c.backoff = time.Millisecond
			c.sendRequest(new(connection), true, 3)
		},
		"all return once without a timeout": func(c *trialClients, _ int) {
			c.hasNoTimeout = true
			c.sendRequest(new(connection), true, 2)
		},
		"all poll without a timeout": func(c *trialClients, _ int) {
			c.hasNoTimeout, c.backoff = true, 2*maxRepeatInterval
			c.sendRequest(new(connection), true, 3)
		},
		"a quarter leaves":         func(c *trialClients, index int) { c.sendRequest(new(connection), true, min(1+2*(index%4), 3)) },
		"only a busy client sends": func(c *trialClients, _ int) { c.sendRequest(busy, true, 3) },
	} {
		c := &trialClients{now: time.Now()}
		for index := range 4 * maxTrials {
			if sendRequest(c, index); c.isHeld() {
				t.Fatalf("%s: a hold began at request %d", name, index)
			}
		}
	}
}

func TestHoldRedirectsOnlyTheSample(t *testing.T) {
	c := startHold(t)
	for range 4 * maxTrials {
		unsampledCount, sampledCount := c.sendRequest(new(connection), false, 1), c.sendRequest(new(connection), true, 5)
		if unsampledCount != 0 || sampledCount != 2 || !c.isHeld() {
			t.Fatalf("unsampledCount=%d, sampledCount=%d and isHeld=%t, expected 0, 2 and true", unsampledCount, sampledCount, c.isHeld())
		}
	}
}

func TestHoldEndsWhenTrialsLeave(t *testing.T) {
	c := startHold(t)
	for range minLeftCount {
		if !c.isHeld() {
			t.Fatalf("the hold ended before minLeftCount=%d trials had left", minLeftCount)
		}
		conn := new(connection)
		c.sendRequest(new(connection), true, 2)
		c.sendRequest(conn, true, 1)
		c.now = c.now.Add(time.Second)
		if c.group.expireTrials(c.now); conn.leftGroup.Load() != &c.group {
			t.Error("a client stays in the hold, although its own trial has left")
		}
	}
	if c.isHeld() {
		t.Error("the hold continues, although its trials leave")
	}
}

// Bug 1911.
func TestHoldEndsWithoutTrials(t *testing.T) {
	for leftCount, expected := range []time.Duration{maxUnconfirmedDuration, maxUnconfirmedDuration / 2} {
		c := startHold(t)
		for range leftCount {
			c.sendRequest(new(connection), true, 1)
		}
		startTime := c.now
		for c.isHeld() && c.now.Sub(startTime) < time.Minute {
			c.sendRequest(new(connection), false, 1)
		}
		if duration := c.now.Sub(startTime); (duration - expected).Abs() > 100*time.Millisecond {
			t.Errorf("leftCount=%d: the hold lasted for %v, expected %v", leftCount, duration, expected)
		}
		for range trialWindow {
			c.sendRequest(new(connection), false, 2)
		}
		if !c.isHeld() {
			t.Errorf("leftCount=%d: no second hold, although all new trials have returned", leftCount)
		}
	}
}

func TestHoldOutlastsTheDelayOfBusyClients(t *testing.T) {
	c := startHold(t)
	c.backoff = 900 * time.Millisecond
	c.sendRequest(new(connection), true, 3)
	for range minLeftCount {
		c.sendRequest(new(connection), true, 1)
	}
	c.group.expireTrials(c.now.Add(2 * c.backoff))
	if !c.isHeld() {
		t.Errorf("the hold has ended, although retries take backoff=%v", c.backoff)
	}
}

// A peer that is first to hold the clients keeps every request outside the sample.
func TestHoldFollowsThatOfAPeer(t *testing.T) {
	c := &trialClients{now: time.Now()}
	for range sampledWindow {
		for range sampleDivisor {
			c.sendRequest(new(connection), false, 1)
		}
		c.sendRequest(new(connection), true, 3)
	}
	if !c.isHeld() {
		t.Error("no hold, although all requests of the sample have returned")
	}
}

func TestBacklogResumesTheOldestCallsFirst(t *testing.T) {
	// A slow test must not let the turns expire.
	backlog, now := callBacklog{resumedCount: maxResumedCalls}, time.Now()
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := backlog.waitForTurn(canceled, now); !errors.Is(err, context.Canceled) {
		t.Fatalf("err=%v, expected %v", err, context.Canceled)
	}
	const callCount = 100
	resumed := make(chan int, callCount)
	for index := range callCount {
		go func() {
			endTurn := require.Value(backlog.waitForTurn(t.Context(), now.Add(time.Duration(index))))
			resumed <- index
			endTurn()
		}()
	}
	require.NoError(t, wait.Until(t.Context(), time.Minute, "all calls wait", func() bool {
		backlog.mutex.Lock()
		defer backlog.mutex.Unlock()
		return len(backlog.waiters) == callCount
	}))
	backlog.endTurn()
	for expected := range callCount {
		if index := <-resumed; index != expected {
			t.Fatalf("call %d resumed, expected call %d", index, expected)
		}
	}
}

func TestOutageOutlastsAMomentOfService(t *testing.T) {
	var detector outageDetector
	now, unavailable := time.Now(), routing.Decision{Mode: routing.ModeUnavailable}
	_, first := detector.update(now, unavailable, true)
	if isCutOff, _ := detector.update(now.Add(10*time.Millisecond), routing.Decision{}, false); isCutOff {
		t.Error("a member that serves is cut off")
	}
	if isCutOff, current := detector.update(now.Add(500*time.Millisecond), unavailable, false); !isCutOff || current != first {
		t.Errorf("isCutOff=%t and outage=%p on a member that rejoins late, expected true and %p", isCutOff, current, first)
	}
	if isCutOff, current := detector.update(now.Add(rejoinDuration), unavailable, false); isCutOff || current != nil {
		t.Errorf("isCutOff=%t and outage=%p after rejoinDuration, expected false and nil", isCutOff, current)
	}
}

func TestRedirectedBacklogIsPaced(t *testing.T) {
	startTime, ended := time.Now(), make(chan time.Time, 1)
	resumed := routeWait{endTurn: func() { ended <- time.Now() }}
	resumed.leaveBacklog(apierror.ErrRedirect)
	if duration := (<-ended).Sub(startTime); duration < redirectedTurnDuration {
		t.Errorf("the turn of a redirected call ended after %v, expected at least %v", duration, redirectedTurnDuration)
	}
}

// Bug 1911.
func TestShortLeaseIsHeldOnlyEarlyInAnOutage(t *testing.T) {
	server := &Server{routes: new(routeMonitor)}
	newStream := func() *call { return &call{server: server, connection: new(connection)} }
	long, short, unknown := newStream(), newStream(), newStream()
	recordLeaseTTL(long, minLongTTL)
	if hold := getRenewalHold(unknown, time.Minute); hold != maxRedirectDelay {
		t.Errorf("hold=%v for an unknown TTL beside long ones, expected %v", hold, maxRedirectDelay)
	}
	recordLeaseTTL(short, 9)
	recordLeaseTTL(short, minLongTTL)
	for age, expected := range map[time.Duration][3]time.Duration{time.Second: {maxHoldDuration, 2 * time.Second, 0}, time.Minute: {maxHoldDuration, 0, 0}} {
		if holds := [...]time.Duration{getRenewalHold(long, age), getRenewalHold(short, age), getRenewalHold(unknown, age)}; holds != expected {
			t.Errorf("outageAge=%v: holds=%v for a long, a short and an unknown TTL, expected %v", age, holds, expected)
		}
	}
}
