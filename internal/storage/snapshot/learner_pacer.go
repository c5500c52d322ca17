package snapshot

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// pauseFactor is the ratio of the pause after a response to the time that the source has spent on it, or has waited for a processor.
	pauseFactor = 8
	// maxPause keeps a transfer above slowSourceRate.
	maxPause = 100 * time.Millisecond
	// timerResolution is the delay of a timer in an idle process.
	timerResolution = time.Millisecond
)

// learnerPacer leaves most of a source's processor and disk to its own work while it copies its state to a learner.
type learnerPacer struct{ delay time.Duration }

// isBulkRequest reports whether request is the first of an empty member, or asks for history. The later rounds of an import must outpace the writes.
func isBulkRequest(request request) bool {
	return !request.isFinal && (request.chunks.IsHistory || request.importedIndex == 0)
}

func (p *learnerPacer) computePause(buildDuration time.Duration) time.Duration {
	return min(pauseFactor*(buildDuration+max(p.delay-timerResolution, 0)), maxPause)
}

// pause follows a response that took buildDuration to build.
func (p *learnerPacer) pause(ctx context.Context, buildDuration time.Duration) {
	duration, startTime := p.computePause(buildDuration), time.Now()
	_ = wait.Sleep(ctx, duration) // The stream ends with ctx.
	p.delay = time.Since(startTime) - duration
}
