package archive

import (
	"context"
	"io"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/storage/backup"
)

// Extract verifies plan, and then writes its state to the new file path, as a compact backup. If path is "", it only verifies.
func Extract(ctx context.Context, plan *Plan, path string, report ProgressReporter) error {
	replayObjects := func() (*replay, error) { return replayWholeState(ctx, plan, report) }
	if path == "" {
		_, err := plan.replayAroundDamage(replayObjects)
		return err
	}
	return backup.CreateFile(ctx, path, func(destination io.Writer) error {
		replayed, err := plan.replayAroundDamage(replayObjects)
		if err != nil {
			return err
		}
		capture := replayed.capture
		// As in any backup, one without history has its compact revision as its revision.
		capture.Revision, capture.CompactRevision = max(plan.Revision, replayed.compactRevision), replayed.compactRevision
		return backup.WriteVersions(destination, capture, func(visit func(mvcc.Version) error) error {
			return replayed.scanVersions(ctx, nil, newProgressMeter(report, "writing", plan.objects), visit)
		})
	})
}

func replayWholeState(ctx context.Context, plan *Plan, report ProgressReporter) (*replay, error) {
	// A compaction within the last increment may follow plan.Revision.
	last := plan.objects[len(plan.objects)-1]
	if plan.isExceededBy(last) {
		last = plan.objects[len(plan.objects)-2]
	}
	var compactRevisions [2]int64
	for index, source := range [...]object{plan.objects[0], last} {
		header, err := source.read(ctx, plan.store, nil, nil)
		if err != nil {
			return nil, err
		}
		compactRevisions[index] = header.CompactRevision
	}
	replayed, err := replayPlan(ctx, plan, max(compactRevisions[0], compactRevisions[1]), newProgressMeter(report, "verifying", plan.objects))
	if err != nil {
		return nil, err
	}
	return replayed, replayed.inexactErr
}
