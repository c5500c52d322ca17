package member

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/kv/watch"
)

// runStages applies entries of 100 revisions, one each millisecond, for 10 s. The dispatcher
// passes at most stepRevisionCount revisions in each stepDuration, and reports load if some remain.
func runStages(t *testing.T, stepRevisionCount int64, stepDuration time.Duration, load watch.DispatchLoad) (appliedCount, maxBacklog int64, maxWait time.Duration) {
	const entryRevisionCount = 100
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		pressure := backPressure{stepFinished: make(chan struct{}, 1)}
		var backlog atomic.Int64
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			for ctx.Err() == nil {
				step := watch.DispatchResult{HasAdvanced: true, RevisionCount: min(backlog.Load(), stepRevisionCount)}
				if step.RevisionCount == stepRevisionCount {
					step.Load = load
				}
				time.Sleep(stepDuration)
				backlog.Add(-step.RevisionCount)
				pressure.recordStep(step, stepDuration)
			}
		}()
		for ctx.Err() == nil {
			time.Sleep(time.Millisecond)
			appliedCount += entryRevisionCount
			maxBacklog = max(maxBacklog, backlog.Add(entryRevisionCount))
			maxWait = max(maxWait, pressure.waitForCredit(ctx, entryRevisionCount))
		}
		<-finished
	})
	return appliedCount, maxBacklog, maxWait
}

func TestSlowDispatcherLimitsTheApplierToItsRate(t *testing.T) {
	appliedCount, maxBacklog, _ := runStages(t, 100, 5*time.Millisecond, watch.LoadManyChanges)
	if appliedCount < 190_000 || maxBacklog > 7000 {
		t.Errorf("appliedCount=%d maxBacklog=%d, expected about the dispatcher's 200000 revisions and a backlog of at most 7000", appliedCount, maxBacklog)
	}
}

func TestExpensiveWatchesDoNotSlowTheApplier(t *testing.T) {
	if _, _, maxWait := runStages(t, 100, 5*time.Millisecond, watch.LoadManyWatchers); maxWait > 0 {
		t.Errorf("the applier waited %v, expected 0", maxWait)
	}
}

func TestStuckDispatcherDoesNotStopTheApplier(t *testing.T) {
	appliedCount, _, maxWait := runStages(t, 100, 2*time.Second, watch.LoadManyChanges)
	if appliedCount < 800_000 || maxWait > maxStepDuration {
		t.Errorf("appliedCount=%d maxWait=%v, expected at least 800000 and at most %v", appliedCount, maxWait, maxStepDuration)
	}
}
