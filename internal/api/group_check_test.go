package api

import (
	"slices"
	"testing"
	"time"
)

// checkedCall sends the attempts of one call to a groupCheck, on a simulated clock.
type checkedCall struct {
	check      *groupCheck
	key        trialKey
	clientHash uint32
	arrived    attempt
	isOpen     bool
}

// sendAttempt makes the call arrive after delay, which closes the window of a rejection unless it is 0.
func (c *checkedCall) sendAttempt(delay time.Duration) (action checkAction, isSingleEndpoint bool) {
	c.arrived, c.isOpen = attempt{c.arrived.time.Add(delay), c.arrived.timeout - delay}, c.isOpen && delay == 0
	return c.check.recordArrival(c.key, c.clientHash, c.arrived, true, func() func() bool {
		c.isOpen = true
		return func() bool { return c.isOpen }
	})
}

// Bug 1912.
func TestGroupIsNotHeldIfItsClientsHaveOneEndpoint(t *testing.T) {
	const backoff = 25 * time.Millisecond
	for name, test := range map[string]struct {
		delays           []time.Duration
		expected         []checkAction
		isSingleEndpoint bool
	}{
		"one endpoint":            {[]time.Duration{0, 0, backoff, 0}, []checkAction{checkRejects, checkRedirects, checkRejects, checkIgnores}, true},
		"two endpoints":           {[]time.Duration{0, 0, backoff, backoff}, []checkAction{checkRejects, checkRedirects, checkRejects, checkIgnores}, false},
		"three endpoints":         {[]time.Duration{0, backoff, backoff}, []checkAction{checkRejects, checkIgnores, checkIgnores}, false},
		"concurrent equal writes": {[]time.Duration{0, 0, 0, 0}, []checkAction{checkRejects, checkRedirects, checkIgnores, checkIgnores}, false},
	} {
		c := startHold(t)
		for clientHash := range uint32(minSingleCount) {
			if !c.isHeld() {
				t.Fatalf("%s: the hold ended after %d checks", name, clientHash)
			}
			c.now = c.now.Add(time.Second)
			call := checkedCall{check: &c.group.check, key: trialKey{connection: new(connection)}, clientHash: clientHash, arrived: attempt{c.now, time.Second}}
			actions, isSingleEndpoint := make([]checkAction, len(test.delays)), false
			for i, delay := range test.delays {
				actions[i], isSingleEndpoint = call.sendAttempt(delay)
			}
			if !slices.Equal(actions, test.expected) || isSingleEndpoint != test.isSingleEndpoint {
				t.Errorf("%s: actions=%v and isSingleEndpoint=%t, expected %v and %t", name, actions, isSingleEndpoint, test.expected, test.isSingleEndpoint)
			}
		}
		if c.isHeld() == test.isSingleEndpoint {
			t.Errorf("%s: isHeld=%t after minSingleCount=%d checks", name, c.isHeld(), minSingleCount)
		}
	}
}
