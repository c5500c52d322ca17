package archive

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
)

// ErrUnreadable is the fault of an object that a Store fails to deliver while it delivers others. A service
// with checksums responds so to damage on its disk. The object is avoided like a damaged one, but may be intact.
var ErrUnreadable = errors.New("the location delivers other objects, but not this one")

// probeBytes is how much of another object shows that a Store delivers it.
const probeBytes = 64 << 10

// describeFault returns the adjective for err, which is a damageError.
func describeFault(err error) string {
	if errors.Is(err, ErrUnreadable) {
		return "unreadable"
	}
	return "damaged"
}

// isUnreadable follows a failed download of o. It reports whether a second one fails between two
// successful downloads of another object, which no single outage of store can cause.
func (o object) isUnreadable(ctx context.Context, store Store) bool {
	probe, isFound := o.findReadableProbe(ctx, store)
	return isFound && downloadObject(ctx, store, o, math.MaxInt64) != nil && downloadObject(ctx, store, probe, probeBytes) == nil && ctx.Err() == nil
}

// findReadableProbe tries the last, the first and a middle one of the latest increments, and then of the full backups.
// An increment is compared with full backups only if it has no peer, so that a fault of all increments causes no series of full backups.
func (o object) findReadableProbe(ctx context.Context, store Store) (probe object, isFound bool) {
	ctx, cancel := context.WithTimeout(ctx, maxIncrementTimeout)
	defer cancel()
	hours, err := o.timeline.listHours(ctx, store)
	if err != nil {
		return object{}, false
	}
	// The last hour may have only o.
	const hourCount = 2
	for _, directories := range [][]string{hours[max(len(hours)-hourCount, 0):], {fullDirectory}} {
		others, err := o.timeline.listObjects(ctx, store, directories...)
		if err != nil {
			return object{}, false
		}
		others = slices.DeleteFunc(others, func(other object) bool { return other.getName() == o.getName() })
		if len(others) == 0 {
			continue
		}
		for _, index := range slices.Compact([]int{len(others) - 1, len(others) / 2, 0}) {
			if downloadObject(ctx, store, others[index], probeBytes) == nil {
				return others[index], true
			}
		}
		if !o.isFull() {
			break
		}
	}
	return object{}, false
}

// downloadObject discards up to maxBytes of o.
func downloadObject(ctx context.Context, store Store, o object, maxBytes int64) error {
	content, err := store.Open(ctx, o.getName())
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(&meteredReader{ctx: ctx, source: content}, maxBytes))
	return err
}
