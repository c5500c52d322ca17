package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxPointAge is how long before Target.Time the restored state may be. A running Writer leaves no longer pause.
const maxPointAge = 2 * idleInterval

// Target selects a state. The zero value is the latest one.
type Target struct {
	// Time selects the last backup that has no later write. At most one of Time and Revision is set.
	Time     time.Time
	Revision int64
	// Timeline, if set, is the name of the only timeline to consider.
	Timeline string
}

// RestorePoint is a state that a Store can restore.
type RestorePoint struct {
	// Time is that of the first backup that includes Revision.
	Time     time.Time `json:"time"`
	Revision int64     `json:"revision"`
}

func (p RestorePoint) String() string {
	return fmt.Sprintf("revision %d at %s", p.Revision, FormatTime(p.Time))
}

// FormatTime returns a text that selects the backup of moment if it is given as a target.
func FormatTime(moment time.Time) string { return moment.UTC().Format("2006-01-02T15:04:05.000Z") }

func (o object) getPoint() RestorePoint { return RestorePoint{Time: o.time, Revision: o.revision} }

// Plan has the objects that make up one state.
type Plan struct {
	RestorePoint
	Timeline string

	store Store
	// objects is a full backup and the increments after it. The last one may go past Revision.
	objects []object
}

// Describe returns one line for an operator.
func (p *Plan) Describe() string {
	return fmt.Sprintf("%v, from timeline %s: the full backup of %s and %d increments", p.RestorePoint, p.Timeline, FormatTime(p.objects[0].time), len(p.objects)-1)
}

// listRestorable returns the objects from the first full backup on.
func listRestorable(objects []object) []object {
	if index := slices.IndexFunc(objects, object.isFull); index >= 0 {
		return objects[index:]
	}
	return nil
}

// findObject returns the element of restorable that holds t, however long before t.Time it is.
func (t Target) findObject(restorable []object) (found object, isFound bool) {
	if t.Revision != 0 {
		index := slices.IndexFunc(restorable, func(o object) bool { return o.revision == t.Revision || o.revision > t.Revision && !o.isFull() })
		if index < 0 || restorable[0].revision > t.Revision {
			return object{}, false
		}
		return restorable[index], true
	}
	if t.Time.IsZero() {
		return restorable[len(restorable)-1], true
	}
	// The times are not in order if the writer's clock has gone back.
	for _, candidate := range restorable {
		if !candidate.time.After(t.Time) && !candidate.time.Before(found.time) {
			found, isFound = candidate, true
		}
	}
	return found, isFound
}

// MakePlan finds target in store. It reads no object.
func MakePlan(ctx context.Context, store Store, target Target) (*Plan, error) {
	timelines, err := listTimelines(ctx, store)
	if err != nil {
		return nil, err
	}
	var candidates []object
	var ranges []string
	restorable := map[timeline][]object{}
	for _, listed := range timelines {
		if target.Timeline != "" && target.Timeline != listed.getName() {
			continue
		}
		objects, err := listed.listAllObjects(ctx, store)
		if err != nil {
			return nil, err
		}
		objects = listRestorable(objects)
		if len(objects) == 0 {
			continue
		}
		restorable[listed] = objects
		ranges = append(ranges, fmt.Sprintf("\n  %s: from %v to %v", listed.getName(), objects[0].getPoint(), objects[len(objects)-1].getPoint()))
		if found, isFound := target.findObject(objects); isFound {
			candidates = append(candidates, found)
		}
	}
	if len(ranges) == 0 {
		return nil, errors.New("found no timeline with a complete full backup; check the location and --timeline")
	}
	last, err := target.selectCandidate(candidates, restorable)
	if err != nil {
		return nil, fmt.Errorf("%w. The timelines are:%s", err, strings.Join(ranges, ""))
	}
	plan := &Plan{RestorePoint: last.getPoint(), Timeline: last.timeline.getName(), store: store}
	if target.Revision != 0 {
		plan.Revision = target.Revision
	}
	var base object
	for _, listed := range restorable[last.timeline] {
		if listed.isFull() && listed.endIndex <= last.endIndex && listed.revision <= plan.Revision {
			base = listed
		}
	}
	plan.objects, err = linkObjects(base, last, restorable[last.timeline])
	return plan, err
}

// selectCandidate chooses among the results of findObject for each timeline.
func (t Target) selectCandidate(candidates []object, restorable map[timeline][]object) (object, error) {
	if len(candidates) == 0 {
		return object{}, errors.New("no backup has that state")
	}
	latest := candidates[0]
	for _, later := range candidates[1:] {
		// A later timeline with a higher revision has the latest state, even if the writer's clock has gone back.
		if later.time.After(latest.time) || t.Time.IsZero() && later.revision > latest.revision {
			latest = later
		}
	}
	if t.Time.Sub(latest.time) > maxPointAge {
		return object{}, fmt.Errorf("no backup was taken in the %v before %s; the last one before is %v", maxPointAge, FormatTime(t.Time), latest.getPoint())
	}
	for _, other := range candidates {
		objects := restorable[other.timeline]
		hasRunBeside := !t.Time.IsZero() && other.timeline.clusterID != latest.timeline.clusterID && objects[len(objects)-1].time.After(latest.time)
		if other.timeline != latest.timeline && (t.Revision != 0 || hasRunBeside) {
			return object{}, fmt.Errorf("both %s and %s have that point, perhaps with different states; choose one with --timeline", other.timeline.getName(), latest.timeline.getName())
		}
	}
	return latest, nil
}

// linkObjects returns base and those of objects that lead from it to last, in order.
func linkObjects(base, last object, objects []object) ([]object, error) {
	byEndIndex := map[uint64]object{}
	for _, listed := range objects {
		if !listed.isFull() && listed.startIndex < listed.endIndex {
			byEndIndex[listed.endIndex] = listed
		}
	}
	var linked []object
	for next := last; next.endIndex > base.endIndex; {
		linked = append(linked, next)
		if next.startIndex <= base.endIndex {
			break
		}
		previous, isFound := byEndIndex[next.startIndex]
		if !isFound {
			return nil, fmt.Errorf("the increment before %s is missing; restore an earlier state, or one from the next full backup on", next.getName())
		}
		next = previous
	}
	linked = append(linked, base)
	slices.Reverse(linked)
	return linked, nil
}
