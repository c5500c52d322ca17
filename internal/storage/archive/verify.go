package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// Verify reads every object of store, and replays each full backup up to the next one. It calls reportFault for
// each damaged or missing object, and returns the number of intact ones. It fails if it cannot reach store.
func Verify(ctx context.Context, store Store, report ProgressReporter, reportFault func(error)) (intactCount int, err error) {
	timelines, err := listTimelines(ctx, store)
	if err != nil {
		return 0, err
	}
	for _, listed := range timelines {
		count, err := listed.verifyObjects(ctx, store, report, reportFault)
		if err != nil {
			return 0, err
		}
		intactCount += count
	}
	if intactCount == 0 {
		return 0, errors.New("found no intact full backup; check the location")
	}
	// Each other failure of the plan is a fault of a timeline with a full backup.
	if _, err := MakePlan(ctx, store, Target{}); errors.Is(err, errMissingFullBackup) {
		reportFault(err)
	}
	return intactCount, reportMissingFulls(ctx, store, timelines, reportFault)
}

// reportMissingFulls reports each timeline without a full backup that lies between two with one, and beside none.
// An earlier one may be expired, because retention removes the full backups first.
func reportMissingFulls(ctx context.Context, store Store, timelines []timeline, reportFault func(error)) error {
	var restorable, unrestorable []object
	for _, listed := range timelines {
		objects, err := listed.listAllObjects(ctx, store)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(objects, object.isFull) {
			restorable = append(restorable, objects[len(objects)-1])
		} else if len(objects) > 0 && len(restorable) > 0 {
			unrestorable = append(unrestorable, objects[len(objects)-1])
		}
	}
	for _, last := range unrestorable {
		// The timeline of a second writer overlaps this one, and may continue for any time.
		isParallel := slices.ContainsFunc(restorable, func(other object) bool {
			return other.timeline.startTime.Before(last.time) && other.time.After(last.timeline.startTime) && last.time.Sub(other.time) <= maxPointAge
		})
		if !isParallel && restorable[len(restorable)-1].isLaterThan(last) {
			reportFault(fmt.Errorf("timeline %s has the state %v, but %w; if no copy of that exists, delete the timeline", last.timeline.getName(), last.getPoint(), errMissingFullBackup))
		}
	}
	return nil
}

func (t timeline) verifyObjects(ctx context.Context, store Store, report ProgressReporter, reportFault func(error)) (intactCount int, err error) {
	objects, err := t.listAllObjects(ctx, store)
	if err != nil {
		return 0, err
	}
	objects = listFromFirstFull(objects)
	meter := newProgressMeter(report, "verifying "+t.getName(), objects)
	// faults has nil for an object that was read and is intact.
	faults := map[object]error{}
	for index, next := range objects {
		var err error
		if next.isFull() {
			err = verifyFromFull(ctx, store, objects[index:], meter, faults)
		} else if _, isRead := faults[next]; !isRead {
			_, err = next.read(ctx, store, meter, ignoreVersion)
		}
		if damage, isDamage := errors.AsType[*damageError](err); isDamage {
			faults[damage.object] = err
		} else if err != nil {
			return 0, err
		}
	}
	// A Writer may have added objects during the first listing, and removed expired ones since.
	remaining, err := t.listAllObjects(ctx, store)
	if err != nil || len(objects) == 0 {
		return 0, err
	}
	remaining = listFromFirstFull(remaining)
	for _, next := range objects {
		if faults[next] == nil {
			intactCount++
		} else if len(remaining) > 0 && compareObjects(next, remaining[0]) >= 0 {
			reportFault(faults[next])
		}
	}
	lastIndex := objects[len(objects)-1].endIndex
	for _, found := range findChains(remaining) {
		if err := found.checkSuccessor(remaining); err != nil && found.getLast().endIndex < lastIndex {
			reportFault(err)
		}
	}
	return intactCount, nil
}

// verifyFromFull replays objects[0] and the increments that lead from it past the next full backup. It adds them to faults if they are intact.
func verifyFromFull(ctx context.Context, store Store, objects []object, meter *progressMeter, faults map[object]error) error {
	candidates := []object{objects[0]}
	hasPassedFull := false
	for _, next := range objects[1:] {
		if next.isFull() {
			hasPassedFull = true
		} else if candidates = append(candidates, next); hasPassedFull {
			break
		}
	}
	linked := findChains(candidates)[0].linkObjects()
	last := linked[len(linked)-1]
	if _, err := replayPlan(ctx, &Plan{RestorePoint: last.getPoint(), store: store, endIndex: last.endIndex, objects: linked}, 0, meter); err != nil {
		return err
	}
	for _, replayed := range linked {
		if _, isRead := faults[replayed]; !isRead {
			faults[replayed] = nil
		}
	}
	return nil
}
