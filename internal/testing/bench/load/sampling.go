package load

import (
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/testing/bench/breakdown"
)

// maxSampleCount bounds the writes of a sampler, and likewise its watch events.
const maxSampleCount = 1 << 20

// sampler keeps the writes and watch events of the revisions that the members' timelines have. A nil sampler keeps none.
type sampler struct {
	mutex   sync.Mutex
	samples breakdown.Samples
}

// sampleWrite follows the response to a write that committed at revision.
func (g *Generator) sampleWrite(revision int64, scheduledAt, sentAt, receivedAt time.Time) {
	if !timeline.IsSampled(revision) {
		return
	}
	if current := g.getMeasurement(scheduledAt); current != nil && current.sampler != nil {
		write := breakdown.Write{Revision: revision, ScheduledAt: scheduledAt.UnixNano(), SentAt: sentAt.UnixNano(), ReceivedAt: receivedAt.UnixNano()}
		appendSample(current.sampler, &current.sampler.samples.Writes, write)
	}
}

func (s *sampler) addWatchEvent(revision int64, receivedAt time.Time) {
	if s != nil && timeline.IsSampled(revision) {
		appendSample(s, &s.samples.WatchEvents, breakdown.WatchEvent{Revision: revision, ReceivedAt: receivedAt.UnixNano()})
	}
}

func appendSample[Sample any](s *sampler, samples *[]Sample, sample Sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(*samples) < maxSampleCount {
		*samples = append(*samples, sample)
	}
}

// GetSamples returns the samples of the latest phase, which must have Phase.IsSampled.
func (g *Generator) GetSamples() breakdown.Samples {
	m := g.measurement.Load()
	m.sampler.mutex.Lock()
	defer m.sampler.mutex.Unlock()
	samples := m.sampler.samples
	samples.Start, samples.End = m.startTime, m.startTime.Add(time.Duration(m.endOffset.Load()))
	return samples
}
