package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// retentionInterval is the longest time between two removals of expired objects.
const retentionInterval = 10 * time.Minute

// runRetention is the goroutine of a Writer that removes expired objects.
func (w *Writer) runRetention(ctx context.Context) error {
	wait.ForSignal(ctx, w.ownershipConfirmed)
	for ctx.Err() == nil {
		if err := removeExpired(ctx, w.config.Store, time.Now(), w.config.Retention); err != nil && ctx.Err() == nil {
			w.metrics.failures.WithLabelValues(kindRetention).Inc()
			w.config.Logger.Warn("cannot remove expired backups", "error", err)
		}
		_ = wait.Sleep(ctx, min(retentionInterval, w.config.FullInterval))
	}
	return nil
}

// expiry is one pass of removeExpired.
type expiry struct {
	store        Store
	now, horizon time.Time
	// fulls has the full backups of the timelines that remain, and isIntact the results of reading them.
	fulls    map[timeline][]object
	isIntact map[object]bool
}

// removeExpired removes the objects that no state of the retention period before now needs. It removes a state only after
// it has read a full backup with a later one, so the latest restorable state remains, however old it is.
func removeExpired(ctx context.Context, store Store, now time.Time, retention time.Duration) error {
	timelines, err := listTimelines(ctx, store)
	if err != nil {
		return err
	}
	e := expiry{store: store, now: now, horizon: now.Add(-retention), fulls: map[timeline][]object{}, isIntact: map[object]bool{}}
	for _, listed := range timelines {
		if e.fulls[listed], err = listed.listObjects(ctx, store, fullDirectory); err != nil {
			return err
		}
	}
	for _, listed := range timelines {
		expired, err := e.listExpired(ctx, listed)
		if err != nil {
			return err
		}
		for _, removed := range expired {
			if err := store.Remove(ctx, removed.getName()); err != nil {
				return err
			}
		}
		e.fulls[listed] = slices.DeleteFunc(e.fulls[listed], func(full object) bool { return slices.Contains(expired, full) })
	}
	return store.RemoveAbandonedUploads(ctx)
}

// listExpired returns the full backups first, so that an interrupted removal leaves none without its increments.
func (e *expiry) listExpired(ctx context.Context, t timeline) ([]object, error) {
	hours, err := t.listHours(ctx, e.store)
	if err != nil {
		return nil, err
	}
	fulls := e.fulls[t]
	var baseIndexes []int
	lastBeforeHorizonIndex := -1
	for index, full := range fulls {
		// A later one with an earlier time was written under a wrong clock. So was one after now, which must not stop retention.
		if !full.time.After(e.horizon) {
			lastBeforeHorizonIndex = index
			if len(baseIndexes) == 0 || !full.time.Before(fulls[baseIndexes[len(baseIndexes)-1]].time) {
				baseIndexes = append(baseIndexes, index)
			}
		} else if !full.time.After(e.now) {
			break
		}
	}
	if lastBeforeHorizonIndex == len(fulls)-1 {
		last, isFound, err := t.findLastObject(ctx, e.store)
		if !isFound {
			return nil, err
		}
		if last.time.Before(e.horizon) {
			increments, err := t.listObjects(ctx, e.store, hours...)
			if err != nil {
				return nil, err
			}
			objects := slices.Concat(fulls, increments)
			if isReplaced, err := e.isReplaced(ctx, objects); isReplaced || err != nil {
				return objects, err
			}
		}
	}
	for _, baseIndex := range slices.Backward(baseIndexes) {
		base := fulls[baseIndex]
		hours = slices.DeleteFunc(hours, func(hour string) bool { return path.Base(hour) > base.time.Format(hourLayout) })
		increments, err := t.listObjects(ctx, e.store, hours...)
		expired := slices.Concat(fulls[:baseIndex], slices.DeleteFunc(increments, func(o object) bool { return compareObjects(o, base) > 0 }))
		if err != nil || len(expired) == 0 {
			return nil, err
		}
		if isIntact, err := e.verifyFull(ctx, base); isIntact || err != nil {
			return expired, err
		}
	}
	return nil, nil
}

// isReplaced reports whether another timeline has an intact full backup after all that can be restored from objects, which are one timeline.
func (e *expiry) isReplaced(ctx context.Context, objects []object) (bool, error) {
	chains := findChains(slices.SortedFunc(slices.Values(objects), compareObjects))
	if len(chains) == 0 {
		return true, nil
	}
	last := chains[len(chains)-1].getLast()
	for other, fulls := range e.fulls {
		for _, full := range slices.Backward(fulls) {
			if other == last.timeline || !full.isLaterThan(last) {
				continue
			}
			if isIntact, err := e.verifyFull(ctx, full); isIntact || err != nil {
				return isIntact, err
			}
		}
	}
	return false, nil
}

func (e *expiry) verifyFull(ctx context.Context, full object) (isIntact bool, err error) {
	if isIntact, isKnown := e.isIntact[full]; isKnown {
		return isIntact, nil
	}
	_, err = full.read(ctx, e.store, nil, ignoreVersion)
	e.isIntact[full] = err == nil
	if _, isDamage := errors.AsType[*damageError](err); isDamage {
		return false, nil
	}
	return err == nil, err
}
