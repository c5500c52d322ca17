package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/storage/backup"
)

const (
	timeLayout    = "20060102T150405.000Z"
	hourLayout    = "20060102T15"
	fullDirectory = "full"
	// changesDirectory has a subdirectory for each hour, so that a Writer that starts lists only the last one.
	changesDirectory = "changes"
)

// timeline is a top directory of a Store.
type timeline struct {
	startTime time.Time
	clusterID uint64
}

func (t timeline) getName() string {
	return fmt.Sprintf("%s-%x", t.startTime.UTC().Format(timeLayout), t.clusterID)
}

// object is what a listing says of an object.
type object struct {
	timeline timeline
	// time is the writer's clock just after the cluster had the state at endIndex.
	time time.Time
	// startIndex is 0 for a full backup.
	startIndex, endIndex uint64
	revision             int64
	byteCount            int64
	fingerprint          string
}

func countBytes(objects []object) (byteCount int64) {
	for _, counted := range objects {
		byteCount += counted.byteCount
	}
	return byteCount
}

// damageError says that an object is corrupt, gone or ErrUnreadable, and that the Store is not merely out of reach.
type damageError struct {
	object object
	cause  error
}

func (e *damageError) Error() string { return fmt.Sprintf("read %s: %v", e.object.getName(), e.cause) }
func (e *damageError) Unwrap() error { return e.cause }

func (o object) wrapReadError(err error) error {
	if errors.Is(err, backup.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return &damageError{object: o, cause: err}
	}
	return fmt.Errorf("read %s: %w", o.getName(), err)
}

// wrapStoreError is wrapReadError for an error of store itself, which may concern only o.
func (o object) wrapStoreError(ctx context.Context, store Store, err error) error {
	wrapped := o.wrapReadError(err)
	if _, isDamage := errors.AsType[*damageError](wrapped); !isDamage && ctx.Err() == nil && o.isUnreadable(ctx, store) {
		return &damageError{object: o, cause: fmt.Errorf("%w: %w", ErrUnreadable, err)}
	}
	return wrapped
}

func (o object) isFull() bool { return o.startIndex == 0 }

func (o object) getName() string {
	directory := fullDirectory
	if !o.isFull() {
		directory = path.Join(changesDirectory, o.time.UTC().Format(hourLayout))
	}
	base := fmt.Sprintf("%s-%d-%d-%d", o.time.UTC().Format(timeLayout), o.startIndex, o.endIndex, o.revision)
	return path.Join(o.timeline.getName(), directory, base)
}

// parseName reads a time, a hyphen, and then fields in format. The caller checks that the result has the same name.
func parseName(name, format string, fields ...any) time.Time {
	timeText, rest, _ := strings.Cut(name, "-")
	parsed, _ := time.Parse(timeLayout, timeText)
	_, _ = fmt.Sscanf(rest, format, fields...)
	return parsed
}

func parseTimeline(name string) (parsed timeline, isValid bool) {
	parsed.startTime = parseName(name, "%x", &parsed.clusterID)
	return parsed, parsed.getName() == name
}

func parseObject(parent timeline, name string) (parsed object, isValid bool) {
	parsed.timeline = parent
	parsed.time = parseName(path.Base(name), "%d-%d-%d", &parsed.startIndex, &parsed.endIndex, &parsed.revision)
	return parsed, parsed.getName() == name && parsed.startIndex <= parsed.endIndex
}

func compareObjects(a, b object) int {
	return cmp.Or(cmp.Compare(a.endIndex, b.endIndex), a.time.Compare(b.time))
}

// listTimelines returns the timelines, oldest first. Like the other listings, it ignores mismatched names.
func listTimelines(ctx context.Context, store Store) (timelines []timeline, err error) {
	entries, err := store.List(ctx, "")
	for _, entry := range entries {
		if parsed, isValid := parseTimeline(entry.Name); isValid {
			timelines = append(timelines, parsed)
		}
	}
	slices.SortFunc(timelines, func(a, b timeline) int { return strings.Compare(a.getName(), b.getName()) })
	return timelines, err
}

// listObjects returns the objects in directories of t, in the order of compareObjects.
func (t timeline) listObjects(ctx context.Context, store Store, directories ...string) (objects []object, err error) {
	for _, directory := range directories {
		directory = path.Join(t.getName(), directory)
		entries, err := store.List(ctx, directory)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if parsed, isValid := parseObject(t, path.Join(directory, entry.Name)); isValid {
				parsed.byteCount, parsed.fingerprint = entry.ByteCount, entry.Fingerprint
				objects = append(objects, parsed)
			}
		}
	}
	slices.SortFunc(objects, compareObjects)
	return objects, nil
}

// listHours returns the directories of t that have increments, oldest first.
func (t timeline) listHours(ctx context.Context, store Store) (directories []string, err error) {
	entries, err := store.List(ctx, path.Join(t.getName(), changesDirectory))
	for _, entry := range entries {
		if _, err := time.Parse(hourLayout, entry.Name); err == nil {
			directories = append(directories, path.Join(changesDirectory, entry.Name))
		}
	}
	slices.Sort(directories)
	return directories, err
}

// findLastObject returns the last increment of t or, without any, its last full backup.
func (t timeline) findLastObject(ctx context.Context, store Store) (last object, isFound bool, err error) {
	hours, err := t.listHours(ctx, store)
	if err != nil {
		return object{}, false, err
	}
	for _, directory := range slices.Backward(append([]string{fullDirectory}, hours...)) {
		objects, err := t.listObjects(ctx, store, directory)
		if err != nil {
			return object{}, false, err
		}
		if len(objects) > 0 {
			return objects[len(objects)-1], true, nil
		}
	}
	return object{}, false, nil
}

// listAllObjects returns the full backups and the increments of t.
func (t timeline) listAllObjects(ctx context.Context, store Store) ([]object, error) {
	hours, err := t.listHours(ctx, store)
	if err != nil {
		return nil, err
	}
	return t.listObjects(ctx, store, append(hours, fullDirectory)...)
}

// read is backup.ReadSegment of o. It also checks that the header matches the name, and counts the bytes in meter.
func (o object) read(ctx context.Context, store Store, meter *progressMeter, visit func(mvcc.Version) error) (backup.SegmentHeader, error) {
	content, err := store.Open(ctx, o.getName())
	if err != nil {
		return backup.SegmentHeader{}, o.wrapStoreError(ctx, store, err)
	}
	defer content.Close()
	source := &meteredReader{ctx: ctx, source: content, meter: meter}
	header, err := backup.ReadSegment(source, visit)
	if source.sourceErr != nil && errors.Is(err, source.sourceErr) {
		return header, o.wrapStoreError(ctx, store, err)
	}
	if err == nil && (header.ClusterID != o.timeline.clusterID || header.Start.Index != o.startIndex || header.End.Index != o.endIndex ||
		header.End.Revision != o.revision || o.isFull() && header.Capture == nil) {
		err = fmt.Errorf("%w: it holds revision %d at log index %d of cluster %x", backup.ErrCorrupt, header.End.Revision, header.End.Index, header.ClusterID)
	}
	if err != nil {
		return header, o.wrapReadError(err)
	}
	return header, nil
}

func ignoreVersion(mvcc.Version) error { return nil }
