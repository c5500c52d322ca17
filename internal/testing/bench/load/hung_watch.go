package load

import (
	"context"

	"steadykv.example/steadykv/internal/base/wait"
)

// overdueSampleCount is the number of revisions that are sampled per Config.RequestTimeout.
const overdueSampleCount = 10

// trackOverdueRevision keeps overdueRevision one Config.RequestTimeout behind the observed revision.
func (g *Generator) trackOverdueRevision(ctx context.Context) {
	var revisions [overdueSampleCount]int64
	for i := 0; wait.Sleep(ctx, g.config.RequestTimeout/overdueSampleCount) == nil; i = (i + 1) % overdueSampleCount {
		g.overdueRevision.Store(revisions[i])
		revisions[i] = g.model.observedRevision.Load()
	}
}

// countIfHung counts the stream, once per measurement, if it delivers an event of an
// overdue revision. It requires s.mutex.
func (s *watchStream) countIfHung(current *measurement, eventRevision int64) {
	if s.hungMeasurement != current && eventRevision <= s.generator.overdueRevision.Load() {
		s.hungMeasurement = current
		current.hungStreamCount.Add(1)
	}
}
