package archive

import (
	"context"
	"errors"
	"slices"
)

// Verify reads every object of store, and replays each full backup up to the next one. It calls
// reportFault for each state that cannot be restored, and returns the number of intact objects.
func Verify(ctx context.Context, store Store, report ProgressReporter, reportFault func(error)) (intactCount int, err error) {
	timelines, err := listTimelines(ctx, store)
	if err != nil {
		return 0, err
	}
	for _, listed := range timelines {
		objects, err := listed.listAllObjects(ctx, store)
		if err != nil {
			return 0, err
		}
		objects = listRestorable(objects)
		meter := newProgressMeter(report, "verifying "+listed.getName(), objects)
		isReplayed := map[object]bool{}
		for index, next := range objects {
			var err error
			if next.isFull() {
				err = verifyFromFull(ctx, store, objects, index, meter, isReplayed)
			} else if !isReplayed[next] {
				_, err = next.read(ctx, store, meter, ignoreVersion)
			}
			if err == nil {
				intactCount++
				continue
			}
			// A Writer may have removed the object as expired since the listing.
			fulls, listErr := listed.listObjects(ctx, store, fullDirectory)
			if listErr != nil || ctx.Err() != nil {
				return 0, errors.Join(listErr, ctx.Err())
			}
			if len(fulls) > 0 && compareObjects(next, fulls[0]) >= 0 {
				reportFault(err)
			}
		}
	}
	if intactCount == 0 {
		return 0, errors.New("found no intact full backup; check the location")
	}
	return intactCount, nil
}

// verifyFromFull replays objects[index], and the increments that need it. It adds them to isReplayed if they are intact.
func verifyFromFull(ctx context.Context, store Store, objects []object, index int, meter *progressMeter, isReplayed map[object]bool) error {
	last := objects[len(objects)-1]
	if distance := slices.IndexFunc(objects[index+1:], object.isFull); distance >= 0 {
		last = objects[index+distance]
	}
	linked, err := linkObjects(objects[index], last, objects)
	if err != nil {
		return err
	}
	if _, err := replayPlan(ctx, &Plan{RestorePoint: last.getPoint(), store: store, objects: linked}, 0, meter); err != nil {
		return err
	}
	for _, replayed := range linked {
		isReplayed[replayed] = true
	}
	return nil
}
