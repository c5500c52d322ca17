package archive

import (
	"context"
	"path"
	"slices"
	"time"
)

// removeExpired removes the objects that no state of the retention period before now needs. It keeps the
// latest state of the last timeline that has a full backup, however old that is.
func removeExpired(ctx context.Context, store Store, now time.Time, retention time.Duration) error {
	timelines, err := listTimelines(ctx, store)
	if err != nil {
		return err
	}
	hasLaterFull := false
	for _, listed := range slices.Backward(timelines) {
		fulls, err := listed.listObjects(ctx, store, fullDirectory)
		if err != nil {
			return err
		}
		expired, err := listed.listExpired(ctx, store, fulls, now, now.Add(-retention), hasLaterFull)
		if err != nil {
			return err
		}
		for _, removed := range expired {
			if err := store.Remove(ctx, removed.getName()); err != nil {
				return err
			}
		}
		hasLaterFull = hasLaterFull || len(fulls) > 0
	}
	return store.RemoveAbandonedUploads(ctx)
}

// listExpired returns the full backups first, so that an interrupted removal leaves none without its increments.
func (t timeline) listExpired(ctx context.Context, store Store, fulls []object, now, horizon time.Time, hasLaterFull bool) ([]object, error) {
	hours, err := t.listHours(ctx, store)
	if err != nil {
		return nil, err
	}
	baseIndex, lastBeforeHorizonIndex := -1, -1
	for index, full := range fulls {
		// A later one with an earlier time was written under a wrong clock. So was one after now, which must not stop retention.
		if !full.time.After(horizon) {
			lastBeforeHorizonIndex = index
			if baseIndex < 0 || !full.time.Before(fulls[baseIndex].time) {
				baseIndex = index
			}
		} else if !full.time.After(now) {
			break
		}
	}
	if lastBeforeHorizonIndex == len(fulls)-1 && (hasLaterFull || len(fulls) == 0) {
		last, _, err := t.findLastObject(ctx, store)
		if err != nil {
			return nil, err
		}
		if last.time.Before(horizon) {
			increments, err := t.listObjects(ctx, store, hours...)
			return append(fulls, increments...), err
		}
	}
	if baseIndex < 0 {
		return nil, nil
	}
	base := fulls[baseIndex]
	hours = slices.DeleteFunc(hours, func(hour string) bool { return path.Base(hour) > base.time.Format(hourLayout) })
	increments, err := t.listObjects(ctx, store, hours...)
	increments = slices.DeleteFunc(increments, func(o object) bool { return compareObjects(o, base) > 0 })
	return slices.Concat(fulls[:baseIndex], increments), err
}
