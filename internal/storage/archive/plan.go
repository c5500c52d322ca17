package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxPointAge is how long before Target.Time the restored state may be. A running Writer leaves no longer pause.
const maxPointAge = 2 * idleInterval

// errMissingFullBackup is wrapped by the error for a state that only the increments of a timeline without a full backup have.
var errMissingFullBackup = errors.New("its full backup is missing or unfinished")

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
	// Time is that of a backup that includes Revision.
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
	// ReportDamage, if set, is called for each damaged object that a restore replaces by others.
	ReportDamage func(error)
	// ReportWarning, if set, is called if the state may not be the last one with the revision of the Target.
	ReportWarning func(string)

	store Store
	// selectsRevision means that the state is the last one with Revision to which usable leads.
	selectsRevision bool
	// lastListedIndex is the highest log index in the timeline.
	lastListedIndex uint64
	// endIndex is the log index of the state, or 0 if it lies within the last object and is selected by Revision.
	endIndex uint64
	// objects is a full backup and the increments after it. The last one may go past the state.
	objects []object
	// usable has the objects of the timeline that are not known to be damaged.
	usable []object
}

// Describe returns one line for an operator.
func (p *Plan) Describe() string {
	return fmt.Sprintf("%v, from timeline %s: the full backup of %s and %d increments", p.RestorePoint, p.Timeline, FormatTime(p.objects[0].time), len(p.objects)-1)
}

// FormatFlags returns the flags that select this state again, whatever is written meanwhile. A revision
// does not suffice, because changes of leases, users and limits have none of their own.
func (p *Plan) FormatFlags() string {
	if found, _ := (Target{Time: p.Time}).findObject(p.usable); found.endIndex == p.endIndex {
		return fmt.Sprintf("--at-time %s --timeline %s", FormatTime(p.Time), p.Timeline)
	}
	return fmt.Sprintf("--at-revision %d --timeline %s", p.Revision, p.Timeline)
}

// isExceededBy reports whether the state of p precedes the end of o.
func (p *Plan) isExceededBy(o object) bool {
	return o.revision > p.Revision || p.endIndex != 0 && o.endIndex > p.endIndex
}

// linkObjects sets objects, with the latest full backup that leads to the state, and reports whether there is one.
func (p *Plan) linkObjects() bool {
	if p.selectsRevision {
		p.endIndex = 0
	}
	chains := findChains(slices.DeleteFunc(slices.Clone(p.usable), p.isExceededBy))
	if len(chains) == 0 {
		return false
	}
	linked := chains[len(chains)-1].linkObjects()
	if last := linked[len(linked)-1]; p.selectsRevision || last.endIndex != p.endIndex {
		// Even if last has the revision, the next increment may begin with changes of leases, users and limits that have it too.
		index := slices.IndexFunc(p.usable, func(o object) bool { return !o.isFull() && o.startIndex <= last.endIndex && p.isExceededBy(o) })
		switch {
		case index >= 0:
			linked = append(linked, p.usable[index])
		case p.selectsRevision && last.revision == p.Revision:
			p.Time, p.endIndex = last.time, last.endIndex
		default:
			return false
		}
	}
	p.objects = linked
	return true
}

// replayAroundDamage calls replayObjects again after each damageError, while other objects lead to the same state.
func (p *Plan) replayAroundDamage(replayObjects func() (*replay, error)) (*replay, error) {
	for {
		replayed, err := replayObjects()
		damage, isDamage := errors.AsType[*damageError](err)
		if !isDamage {
			if err == nil && p.selectsRevision && p.ReportWarning != nil && (replayed.lacksChanges || p.endIndex != 0 && p.endIndex < p.lastListedIndex) {
				p.ReportWarning(fmt.Sprintf("the state may lack later changes of leases, users and limits at revision %d, because no usable backup has them in order", p.Revision))
			}
			return replayed, err
		}
		p.usable = slices.DeleteFunc(p.usable, func(o object) bool { return o == damage.object })
		if !p.linkObjects() {
			return nil, fmt.Errorf("%w. No other backup leads to that state. Without it, the timeline lists:%s", err, describeChains(p.usable))
		}
		if p.ReportDamage != nil {
			p.ReportDamage(err)
		}
	}
}

func describeChains(objects []object) (description string) {
	for _, found := range findChains(objects) {
		description += fmt.Sprintf("\n  %s: from %v to %v", found[0].timeline.getName(), found[0].getPoint(), found.getLast().getPoint())
	}
	return cmp.Or(description, " nothing")
}

// findObject returns the element of restorable that holds t, however long before t.Time it is. restorable may have gaps.
func (t Target) findObject(restorable []object) (found object, isFound bool) {
	if t.Revision != 0 {
		// Plan.linkObjects finds the last state with the revision, which may follow this object.
		for _, candidate := range slices.Backward(slices.Concat(findChains(restorable)...)) {
			if candidate.revision == t.Revision {
				return candidate, true
			}
		}
		index := slices.IndexFunc(restorable, func(o object) bool { return o.revision >= t.Revision && !o.isFull() })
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
	// A time is that of an object's arrival, so a later state may have arrived shortly before.
	for _, candidate := range slices.Backward(restorable) {
		if isFound && !candidate.time.After(t.Time) && found.time.Sub(candidate.time) <= maxPointAge {
			return candidate, true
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
	// unrestorable has the candidates of the timelines without a full backup.
	var candidates, unrestorable []object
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
		if len(objects) > 0 && target.Revision == 0 && !slices.ContainsFunc(objects, object.isFull) {
			if found, isFound := target.findObject(objects); isFound {
				unrestorable = append(unrestorable, found)
			}
		}
		objects = listFromFirstFull(objects)
		if len(objects) == 0 {
			continue
		}
		restorable[listed] = objects
		ranges = append(ranges, describeChains(objects))
		if found, isFound := target.findObject(objects); isFound {
			candidates = append(candidates, found)
		}
	}
	if len(ranges) == 0 {
		return nil, errors.New("found no timeline with a complete full backup; check the location and --timeline")
	}
	last, err := target.selectCandidate(candidates, restorable)
	if err == nil {
		err = checkUnrestorable(last, unrestorable)
	}
	if err != nil {
		return nil, fmt.Errorf("%w. The timelines are:%s", err, strings.Join(ranges, ""))
	}
	plan := &Plan{RestorePoint: last.getPoint(), Timeline: last.timeline.getName(), store: store, endIndex: last.endIndex, usable: restorable[last.timeline]}
	if target.Revision != 0 {
		plan.Revision, plan.selectsRevision, plan.lastListedIndex = target.Revision, true, plan.usable[len(plan.usable)-1].endIndex
	}
	if err := plan.linkToTarget(target); err != nil {
		return nil, fmt.Errorf("%w. The timelines are:%s", err, strings.Join(ranges, ""))
	}
	return plan, nil
}

// checkUnrestorable fails if an element of unrestorable is later than selected. Another writer's timeline beside that of selected does not count.
func checkUnrestorable(selected object, unrestorable []object) error {
	for _, found := range slices.Backward(unrestorable) {
		if found.isLaterThan(selected) && (!found.isParallelTo(selected) || !selected.isParallelTo(found)) {
			return fmt.Errorf("timeline %s has a later state, %v, but %w; to restore %v instead, add --timeline %s",
				found.timeline.getName(), found.getPoint(), errMissingFullBackup, selected.getPoint(), selected.timeline.getName())
		}
	}
	return nil
}

// linkToTarget sets objects. It fails if a lost increment precedes the state, or may have had a later one for target.
func (p *Plan) linkToTarget(target Target) error {
	isLinked := p.linkObjects()
	for _, found := range slices.Backward(findChains(p.usable)) {
		last := found.getLast()
		if !isLinked && !p.isExceededBy(last) || last.endIndex == p.endIndex && target.Time.After(last.time) {
			if err := found.checkSuccessor(p.usable); err != nil {
				return err
			}
		}
	}
	if !isLinked {
		return errors.New("no backup has that state")
	}
	return nil
}

// selectCandidate chooses among the results of findObject for each timeline.
func (t Target) selectCandidate(candidates []object, restorable map[timeline][]object) (object, error) {
	if len(candidates) == 0 {
		return object{}, errors.New("no backup has that state")
	}
	latest := candidates[0]
	for _, later := range candidates[1:] {
		if later.isLaterThan(latest) && (t.Time.IsZero() || later.time.After(latest.time) || later.isParallelTo(latest)) {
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
