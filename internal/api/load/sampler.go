// Package load estimates which prefixes, users and addresses cause a member's load.
//
// A Sampler keeps a priority sample of each second's events. An event's priority is its cost divided by a uniform
// random number in (0, 1]. A bucket holds exactly the events above its threshold, and each of them stands for
// max(1, threshold/cost) events. Sums over any subset are thus unbiased, and exact while no bucket is full.
// Memory does not depend on the number of names, because events are grouped only by a query.
package load

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// BucketDuration is the period at which the owner of a Sampler calls Rotate.
	BucketDuration = time.Second
	// bucketCount includes the bucket that is being filled.
	bucketCount          = 6
	maxBucketSampleCount = 512
	// thresholdDecay lets a bucket start near the threshold of a steady load.
	thresholdDecay = 1.5
	// MaxNameBytes truncates keys and users.
	MaxNameBytes = 200
)

// Counts describes one event, or the events of one second.
type Counts struct {
	// Cost is in the unit of fairness.Class.Cost.
	Cost float64 `json:"cost_per_second"`
	// Calls includes ShedCalls, and the requests of watch and keepalive streams.
	Calls         float64 `json:"calls_per_second"`
	ShedCalls     float64 `json:"shed_calls_per_second"`
	ReceivedBytes float64 `json:"received_bytes_per_second"`
	SentBytes     float64 `json:"sent_bytes_per_second"`
	WatchEvents   float64 `json:"watch_events_per_second"`
}

func (c *Counts) addScaled(other Counts, factor float64) {
	c.Cost += factor * other.Cost
	c.Calls += factor * other.Calls
	c.ShedCalls += factor * other.ShedCalls
	c.ReceivedBytes += factor * other.ReceivedBytes
	c.SentBytes += factor * other.SentBytes
	c.WatchEvents += factor * other.WatchEvents
}

// Draw is the outcome of Sampler.Draw.
type Draw struct{ cost, priority float64 }

// Event is a call, or a message of a stream. Sampler.Add sets its Cost.
type Event struct {
	Counts
	Method, Key, User string
	Client            Client
}

type sample struct {
	Event
	priority float64
}

type bucket struct {
	startTime time.Time
	threshold float64
	// samples is only appended to or replaced, so a query reads a copy of the slice without the mutex.
	samples []*sample
}

// Sampler is safe for concurrent use.
type Sampler struct {
	// thresholdBits is the threshold of the last bucket.
	thresholdBits atomic.Uint64
	mutex         sync.Mutex
	buckets       []bucket
}

// NewSampler returns a Sampler whose first bucket starts at now.
func NewSampler(now time.Time) *Sampler { return &Sampler{buckets: []bucket{{startTime: now}}} }

// Draw reports whether the caller must describe an event with cost to Add. It writes no shared memory.
func (s *Sampler) Draw(cost int64) (draw Draw, isSampled bool) {
	draw = Draw{cost: float64(cost), priority: float64(cost) / (1 - rand.Float64())}
	return draw, draw.priority > math.Float64frombits(s.thresholdBits.Load())
}

// Add keeps event, unless the threshold has risen since draw.
func (s *Sampler) Add(draw Draw, event Event) {
	event.Cost = draw.cost
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := &s.buckets[len(s.buckets)-1]
	if draw.priority <= last.threshold {
		return
	}
	last.samples = append(last.samples, &sample{Event: event, priority: draw.priority})
	if len(last.samples) < maxBucketSampleCount {
		return
	}
	sorted := slices.Clone(last.samples)
	slices.SortFunc(sorted, func(a, b *sample) int { return cmp.Compare(b.priority, a.priority) })
	last.samples, last.threshold = sorted[:len(sorted)/2], sorted[len(sorted)/2].priority
	s.thresholdBits.Store(math.Float64bits(last.threshold))
}

// Rotate starts a bucket at now, and drops the oldest.
func (s *Sampler) Rotate(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := bucket{startTime: now}
	if last := s.buckets[len(s.buckets)-1]; len(last.samples) >= maxBucketSampleCount/2 {
		next.threshold = last.threshold / thresholdDecay
	}
	s.buckets = append(slices.Clone(s.buckets[max(len(s.buckets)+1-bucketCount, 0):]), next)
	s.thresholdBits.Store(math.Float64bits(next.threshold))
}

// visitEvents calls visit for each sampled event, with the number of events per second that it stands for.
func (s *Sampler) visitEvents(now time.Time, visit func(event *Event, rate float64)) (seconds float64) {
	s.mutex.Lock()
	buckets := slices.Clone(s.buckets)
	s.mutex.Unlock()
	seconds = max(now.Sub(buckets[0].startTime), BucketDuration).Seconds()
	for _, b := range buckets {
		for _, sampled := range b.samples {
			visit(&sampled.Event, max(1, b.threshold/sampled.Cost)/seconds)
		}
	}
	return seconds
}
