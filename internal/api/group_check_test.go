package api

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/knownbug"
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

// assertSingleOwner compares member 1, which lists members 1 to 5, with members 2 to lastID, which list 1 to 6.
func assertSingleOwner(t *testing.T, lastID uint64) {
	const requestCount = 6000
	current := &raft.Configuration{Members: []raft.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6}}}
	stale := &raft.Configuration{Members: current.Members[:5]}
	sharedCount := 0
	for id := uint64(2); id <= lastID; id++ {
		ownedCount := 0
		for requestHash := range uint64(requestCount) {
			if isRequestOwner(current, id, requestHash) {
				ownedCount++
				if isRequestOwner(stale, 1, requestHash) {
					sharedCount++
				}
			}
		}
		if ownedCount < requestCount/8 {
			t.Fatalf("member %d owns %d of %d requests, expected about a sixth", id, ownedCount, requestCount)
		}
	}
	if sharedCount > 0 {
		t.Errorf("%d of %d requests have two owners", sharedCount, requestCount)
	}
}

// Bug 2022.
func TestMembersThatListEachOtherOwnDifferentRequests(t *testing.T) {
	assertSingleOwner(t, 5)
}

func TestAddedMemberAndStaleMemberOwnDifferentRequests(t *testing.T) {
	knownbug.ExpectFailure(t, 2022, "requests have two owners")
	assertSingleOwner(t, 6)
}
