package archive

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

// interruptingStore ends a download with an error after 10 bytes if isInterrupted returns true for its name.
type interruptingStore struct {
	Store
	isInterrupted func(name string) bool
}

func (s interruptingStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	content, err := s.Store.Open(ctx, name)
	if err != nil || !s.isInterrupted(name) {
		return content, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(content, 10), iotest.ErrReader(io.ErrNoProgress)), content}, nil
}

func newStoreWithUnreadable(store Store, unreadable ...object) Store {
	return interruptingStore{store, func(name string) bool {
		return slices.ContainsFunc(unreadable, func(o object) bool { return o.getName() == name })
	}}
}

func TestUnreadableObjectsBlockNoRestoreVerificationOrRetention(t *testing.T) {
	directory := newTestDirectory(t, 0, 1, 0, 2, 1, 4, 4, 6, 0, 5, 6, 8, 5, 9)
	store := newStoreWithUnreadable(directory, newObject(testTimeline, 0, 5), newObject(testTimeline, 6, 8))
	if plan, err := verifyTarget(t.Context(), store, Target{}); err != nil || plan.Revision != 9 {
		t.Errorf("the plan is %+v with error %v, expected revision 9", plan, err)
	}
	var faults []string
	intactCount, err := Verify(t.Context(), store, ignoreProgress, func(fault error) { faults = append(faults, fault.Error()) })
	if err != nil || intactCount != 5 || len(faults) != 2 || !strings.Contains(faults[0], "delivers other objects") {
		t.Errorf("the verification has %d intact objects, the faults %q and the error %v, expected 5 and 2 unreadable ones", intactCount, faults, err)
	}
	require.NoError(t, removeExpired(t.Context(), store, testTime.Add(time.Hour), time.Minute))
	if plan, err := verifyTarget(t.Context(), directory, Target{}); err != nil || plan.usable[0].revision != 2 {
		t.Errorf("after retention, the plan is %+v with error %v, expected the backups from revision 2", plan, err)
	}
}

// Each range of consecutive downloads fails, as in an outage that begins and ends at any moment.
func TestOutageMarksNoObjectAsUnreadable(t *testing.T) {
	directory := newTestDirectory(t, 0, 2, 2, 4, 4, 6, 0, 5, 6, 8)
	for failureCount := 1; failureCount < 12; failureCount++ {
		downloadCount := 0
		store := interruptingStore{directory, func(string) bool { downloadCount++; return downloadCount <= failureCount }}
		tested, objects := verifier{store: store}, []object{newObject(testTimeline, 4, 6)}
		tested.retainResults(objects)
		if err := tested.verifyObjects(t.Context(), objects); err == nil || tested.isDamaged(objects[0]) {
			t.Errorf("after %d failed downloads, the error is %v and the results are %v, expected an error and no result", failureCount, err, tested.results)
		}
	}
	store := interruptingStore{directory, func(string) bool { return true }}
	err := removeExpired(t.Context(), store, testTime.Add(time.Hour), time.Minute)
	if objects, _ := testTimeline.listAllObjects(t.Context(), directory); err == nil || len(objects) != 5 {
		t.Errorf("retention left %d objects with error %v, expected all 5 and an error", len(objects), err)
	}
}

func TestWriterStartsNewTimelineIfLastObjectIsUnreadable(t *testing.T) {
	directory := newTestDirectory(t, 0, 2, 2, 4, 4, 6)
	for expectedDelay, store := range map[time.Duration]Store{
		0:           newStoreWithUnreadable(directory, newObject(testTimeline, 4, 6)),
		time.Minute: interruptingStore{directory, func(string) bool { return true }},
	} {
		synctest.Test(t, func(t *testing.T) {
			loop, startTime := &incrementLoop{Writer: NewWriter(WriterConfig{Store: store, Logger: slog.New(slog.DiscardHandler)})}, time.Now()
			end, err := loop.readLatestEnd(t.Context(), []timeline{testTimeline}, 1)
			for ; err != nil && time.Since(startTime) < time.Hour; end, err = loop.readLatestEnd(t.Context(), []timeline{testTimeline}, 1) {
				time.Sleep(maxRetryDelay)
			}
			if delay := time.Since(startTime); end != nil || delay != expectedDelay {
				t.Errorf("the end is %v after %v, expected none after %v", end, delay, expectedDelay)
			}
		})
	}
}

// slowListStore delays each listing by 10 s.
type slowListStore struct{ Store }

func (s slowListStore) List(ctx context.Context, directory string) ([]Entry, error) {
	time.Sleep(10 * time.Second)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return s.Store.List(ctx, directory)
}

func TestCheckTimeoutAppliesToEachListing(t *testing.T) {
	directory := Directory(t.TempDir())
	addTimeline(t, directory, 0, 6, 0)
	fulls, err := testTimeline.listObjects(t.Context(), directory, fullDirectory)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		loop := &checkLoop{Writer: NewWriter(WriterConfig{Store: slowListStore{directory}})}
		if objects, err := loop.listFromBase(t.Context(), fulls[0], testTime); err != nil || len(objects) != 7 {
			t.Errorf("the listing has %d objects and the error %v, expected 7", len(objects), err)
		}
	})
}

// Otherwise two writers replace each other's full backups without end (bug 1682).
func TestWriterWithUnreadableUploadReplacesNoUnreadableFullOfAnother(t *testing.T) {
	own, others := newObject(testTimeline, 0, 2), newObject(testTimeline, 0, 5)
	store := newStoreWithUnreadable(newTestDirectory(t, 0, 2, 2, 4, 4, 6, 0, 5), own, others)
	loop := &fullLoop{Writer: NewWriter(WriterConfig{Store: store}), fulls: verifier{store: store}, unverifiedName: own.getName()}
	loop.fulls.retainResults([]object{own, others})
	for _, full := range []object{own, others} {
		if err := loop.verifyFull(t.Context(), full); !errors.Is(err, ErrUnreadable) || loop.fulls.isDamaged(full) != (full == own) {
			t.Errorf("%s has the error %v and isDamaged=%t, expected that only the first is replaced", full.getName(), err, loop.fulls.isDamaged(full))
		}
	}
}
