package member

import (
	"context"
	"log/slog"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// scrubInterval precedes each pass. The first one waits too, because a start reads all current values.
const scrubInterval = 6 * time.Hour

// The pause after a step of a scrub is at least minScrubPause, which allows 64 reads and about 1 MiB a second.
// That is below the baseline of the smallest cloud volumes, whose burst credits it would otherwise use up. The pause is also
// scrubPauseFactor times the step's duration, so that a slow or busy disk spends at most 5% of its time on the scrub.
const (
	minScrubPause    = 250 * time.Millisecond
	scrubPauseFactor = 19
	maxScrubPause    = time.Minute
)

// valueScrubber finds the corrupted values that no client reads, while other copies still exist. The storage then repairs them.
type valueScrubber struct {
	store  *mvcc.Store
	logger *slog.Logger
}

func (s valueScrubber) run(ctx context.Context) error {
	for wait.Sleep(ctx, scrubInterval) == nil {
		s.runPass(ctx)
	}
	return nil
}

// verifySkippedValues reads the local copies of the values that peers supplied because the disk was slow.
// Clients have asked for those, so it may use half of the disk's time.
func (s valueScrubber) verifySkippedValues(ctx context.Context) error {
	for pause := minScrubPause; wait.Sleep(ctx, pause) == nil; {
		stepStartTime := time.Now()
		// The next pass reads the values of a step that failed.
		isDone, _ := s.store.ScrubSkippedValues()
		pause = min(max(time.Since(stepStartTime), minScrubPause), maxScrubPause)
		if isDone {
			wait.ForSignal(ctx, s.store.GetSkippedValueSignal())
		}
	}
	return nil
}

func (s valueScrubber) runPass(ctx context.Context) {
	var pass mvcc.Scrubber
	var lastErr error
	for passStartTime := time.Now(); ; {
		stepStartTime := time.Now()
		isDone, err := pass.Step(s.store)
		if err != nil {
			lastErr = err
		}
		if isDone {
			s.logger.Info("scrubbed the stored values", "values", pass.ValueCount, "bytes", pass.ByteCount, "damaged", pass.CorruptedCount,
				"duration", time.Since(passStartTime).Round(time.Second), "error", lastErr)
			return
		}
		if wait.Sleep(ctx, min(max(scrubPauseFactor*time.Since(stepStartTime), minScrubPause), maxScrubPause)) != nil {
			return
		}
	}
}
