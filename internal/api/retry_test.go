package api

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// retryScenario is 20 s of one clientv3, as a member that redirects sees them.
type retryScenario struct {
	endpointCount, periodMillis int
	// roundTripMillis is that between the client and this member.
	roundTripMillis int
	// repeatedShare of the calls have the same request.
	repeatedShare float64
	hasDeadline   bool
	serveCost     time.Duration
}

type retryOutcome struct {
	arrivalCount, servedCount int
	// maxDelayMillis is the longest time from a call's start to its last arrival.
	maxDelayMillis int
	// singleMillis is the time for which the connection was classified as its client's only one.
	singleMillis int
}

func (s retryScenario) simulate() (outcome retryOutcome) {
	type simulatedCall struct {
		key                       uint64
		startMillis, attemptCount int
	}
	const backoffMillis, timeoutMillis, durationMillis = 25, 5000, 20000
	random, arrivals := rand.New(rand.NewPCG(1, 2)), make(map[int][]simulatedCall)
	var tracker retryTracker
	for millis := range durationMillis {
		if started := (simulatedCall{key: random.Uint64(), startMillis: millis}); millis%s.periodMillis == 0 {
			if random.Float64() < s.repeatedShare {
				started.key = 0
			}
			arrivals[millis] = append(arrivals[millis], started)
		}
		if tracker.isSingleEndpoint(time.UnixMilli(int64(millis))) {
			outcome.singleMillis++
		}
		for _, c := range arrivals[millis] {
			if random.IntN(s.endpointCount) != 0 {
				continue
			}
			outcome.arrivalCount, outcome.maxDelayMillis = outcome.arrivalCount+1, max(outcome.maxDelayMillis, millis-c.startMillis)
			arrived := attempt{time: time.UnixMilli(int64(millis))}
			if s.hasDeadline {
				arrived.timeout = time.Duration(timeoutMillis+c.startMillis-millis) * time.Millisecond
			}
			if !tracker.shouldRedirect(c.key, arrived, s.serveCost) {
				outcome.servedCount++
				continue
			}
			retryMillis := millis + 1 + s.roundTripMillis
			c.attemptCount++
			if c.attemptCount%(s.endpointCount/2+1) == 0 {
				retryMillis += backoffMillis
			}
			arrivals[retryMillis] = append(arrivals[retryMillis], c)
		}
	}
	return outcome
}

func TestRetryTrackerDetectsOnlyASingleEndpoint(t *testing.T) {
	for _, s := range []retryScenario{{repeatedShare: 0.5}, {repeatedShare: 0.5, hasDeadline: true}, {repeatedShare: 1, hasDeadline: true}} {
		for _, s.endpointCount = range []int{1, 2, 3, 5} {
			for _, s.periodMillis = range []int{1, 5} {
				s.serveCost = infiniteServeCost
				if outcome := s.simulate(); s.endpointCount == 1 && outcome.maxDelayMillis > 130 || s.endpointCount > 1 && outcome.servedCount > 0 {
					t.Errorf("%+v: %+v", s, outcome)
				}
			}
		}
	}
}

func TestRedirectsCostNoMoreThanAResponse(t *testing.T) {
	for _, endpointCount := range []int{1, 2, 5} {
		t.Run(fmt.Sprint(endpointCount), func(t *testing.T) {
			s := retryScenario{endpointCount: endpointCount, periodMillis: 5, roundTripMillis: 70, hasDeadline: true, serveCost: 70 * time.Millisecond}
			if outcome := s.simulate(); outcome.maxDelayMillis > 2*s.roundTripMillis || outcome.singleMillis > 0 && endpointCount > 1 {
				t.Errorf("%+v, expected at most one redirect of each call", outcome)
			}
		})
	}
}

// Over a slow link, two returns end the redirects of a call. A client with few calls has no others to contradict them.
func TestReturnsByChanceDoNotKeepAClientOnASlowMember(t *testing.T) {
	s := retryScenario{roundTripMillis: 200, hasDeadline: true, serveCost: 400 * time.Millisecond}
	for _, s.endpointCount = range []int{1, 3, 5} {
		for s.periodMillis = 50; s.periodMillis <= 150; s.periodMillis += 10 {
			if outcome := s.simulate(); s.endpointCount == 1 && outcome.singleMillis < 18000 || s.endpointCount > 1 && outcome.singleMillis > 4000 {
				t.Errorf("%+v: %+v", s, outcome)
			}
		}
	}
}

// server.TestRepeatedRequestIsNotARetry cannot give its calls equal timeouts, because scheduling delays shorten them.
func TestCallsWithEqualTimeoutsAreNoRetries(t *testing.T) {
	for _, serveCost := range []time.Duration{0, 400 * time.Millisecond, infiniteServeCost} {
		var tracker retryTracker
		for index := range int64(100) {
			if !tracker.shouldRedirect(1, attempt{time: time.UnixMilli(25 * index), timeout: 20 * time.Second}, serveCost) {
				t.Fatalf("serveCost=%v: call %d was served, expected a redirect", serveCost, index)
			}
		}
	}
}
