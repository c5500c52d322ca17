package load

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// schedule describes the requests of one kind in one phase.
type schedule struct {
	kind      requestKind
	rate      float64
	startTime time.Time
	duration  time.Duration
}

// arrivals is a Poisson process. One scheduler owns it.
type arrivals struct {
	schedule schedule
	gaps     *rand.Rand
	// nextAt is the scheduled time of the first request not yet dispatched.
	nextAt time.Time
	// nextUnixNanos publishes nextAt, or is math.MaxInt64 once no request will follow.
	nextUnixNanos atomic.Int64
}

// addArrivals returns a process with share of the rate of s.
func (t *traffic) addArrivals(s schedule, share float64, gaps *rand.Rand) *arrivals {
	s.rate *= share
	a := &arrivals{schedule: s, gaps: gaps, nextAt: s.startTime}
	a.advance()
	t.arrivals = append(t.arrivals, a)
	return a
}

func (a *arrivals) isOver() bool { return a.nextUnixNanos.Load() == math.MaxInt64 }

// advance follows the dispatch of the result of takeRequest.
func (a *arrivals) advance() {
	a.nextAt = a.nextAt.Add(time.Duration(a.gaps.ExpFloat64() / a.schedule.rate * float64(time.Second)))
	if a.nextAt.Sub(a.schedule.startTime) >= a.schedule.duration {
		a.nextUnixNanos.Store(math.MaxInt64)
	} else {
		a.nextUnixNanos.Store(a.nextAt.UnixNano())
	}
}

// takeRequest returns the request at nextAt, which counts as in flight until recordResult.
func (a *arrivals) takeRequest(g *Generator) request {
	next := request{a.schedule.kind, a.nextAt, g.getMeasurement(a.nextAt)}
	if next.measurement != nil {
		next.measurement.inFlightCount.Add(1)
	}
	return next
}
