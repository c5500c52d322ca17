package archive

import (
	"slices"
	"strings"
	"testing"
	"time"
)

var testTime = time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)

// addTimeline stores an empty increment for each hour from firstHour to lastHour, and a full backup after those of fullHours.
func addTimeline(t *testing.T, store Store, firstHour, lastHour int, fullHours ...int) {
	parent := timeline{startTime: testTime.Add(time.Duration(firstHour) * time.Hour), clusterID: 1}
	for hour := firstHour; hour <= lastHour; hour++ {
		index := uint64(10 * (hour + 1))
		objects := []object{{timeline: parent, time: testTime.Add(time.Duration(hour) * time.Hour), startIndex: index, endIndex: index + 10, revision: int64(index + 10)}}
		if slices.Contains(fullHours, hour) {
			objects = append(objects, object{timeline: parent, time: objects[0].time.Add(time.Minute), endIndex: index + 15, revision: int64(index + 15)})
		}
		for _, added := range objects {
			putObject(t, store, added)
		}
	}
}

func TestRetentionKeepsEveryStateFromHorizonAndTheLatestOne(t *testing.T) {
	for horizonHour := range 20 {
		store := Directory(t.TempDir())
		addTimeline(t, store, 0, 4, 0, 2)
		addTimeline(t, store, 6, 12, 6, 8, 11)
		addTimeline(t, store, 14, 15)
		if err := removeExpired(t.Context(), store, testTime.Add(time.Duration(horizonHour+24)*time.Hour), 24*time.Hour); err != nil {
			t.Fatal(err)
		}
		for _, hour := range []int{1, 2, 3, 4, 7, 8, 9, 10, 11, 12} {
			_, err := MakePlan(t.Context(), store, Target{Time: testTime.Add(time.Duration(hour) * time.Hour)})
			if isNeeded := hour >= min(horizonHour, 12); isNeeded && err != nil {
				t.Errorf("with the horizon at hour %d, hour %d fails: %v", horizonHour, hour, err)
			} else if hour < min(horizonHour, 14)-2 && err == nil {
				t.Errorf("with the horizon at hour %d, hour %d remains", horizonHour, hour)
			}
		}
		timelines, err := ListTimelines(t.Context(), store)
		if horizonHour > 15 && (err != nil || len(timelines) != 1 || timelines[0].FullCount != 1 || timelines[0].IncrementCount != 1) {
			t.Errorf("with the horizon at hour %d, the timelines are %+v with error %v, expected one full backup and one increment", horizonHour, timelines, err)
		}
	}
}

func FuzzLinkNames(f *testing.F) {
	parent := timeline{startTime: testTime, clusterID: 0xabc}
	f.Add(parent.getName(), object{timeline: parent, time: testTime, endIndex: 1}.getName()+" "+object{timeline: parent, time: testTime, startIndex: 1, endIndex: 2}.getName()+" "+object{timeline: parent, time: testTime, startIndex: 2, endIndex: 3}.getName())
	f.Fuzz(func(t *testing.T, timelineName, objectNames string) {
		parent, _ := parseTimeline(timelineName)
		var objects []object
		for name := range strings.FieldsSeq(objectNames) {
			if parsed, isValid := parseObject(parent, name); isValid {
				objects = append(objects, parsed)
			}
		}
		slices.SortFunc(objects, compareObjects)
		for _, found := range findChains(objects) {
			linked := found.linkObjects()
			if !linked[0].isFull() || linked[len(linked)-1].endIndex != found.getLast().endIndex {
				t.Fatalf("%v does not lead from a full backup to the end of %v", linked, found)
			}
			for index := 1; index < len(linked); index++ {
				if linked[index].startIndex > linked[index-1].endIndex {
					t.Fatalf("%v has a gap before element %d", linked, index)
				}
			}
		}
		for _, last := range objects {
			for _, plan := range []*Plan{
				{RestorePoint: last.getPoint(), endIndex: last.endIndex, usable: objects},
				{RestorePoint: last.getPoint(), selectsRevision: true, usable: objects},
				{RestorePoint: RestorePoint{Revision: last.revision - 1}, selectsRevision: true, usable: objects},
			} {
				if plan.linkObjects() {
					requireLinkedPlan(t, plan)
				}
			}
		}
	})
}

func requireLinkedPlan(t *testing.T, plan *Plan) {
	linked := plan.objects
	last := linked[len(linked)-1]
	if !linked[0].isFull() || plan.isExceededBy(linked[0]) || last.endIndex != plan.endIndex && !plan.isExceededBy(last) {
		t.Fatalf("%v does not lead from a full backup to revision %d at log index %d", linked, plan.Revision, plan.endIndex)
	}
	for index, previous := range linked[:len(linked)-1] {
		if linked[index+1].startIndex > previous.endIndex || plan.isExceededBy(previous) {
			t.Fatalf("%v has a gap after element %d, or that exceeds revision %d", linked, index, plan.Revision)
		}
	}
}

// addObjects stores a full backup and the increment after it for each of times, and returns the last revision.
func addObjects(t *testing.T, store Store, parent timeline, revision int64, times ...time.Time) int64 {
	for _, moment := range times {
		index := uint64(revision)
		full := object{timeline: parent, time: moment, endIndex: index + 5, revision: revision + 5}
		revision += 10
		for _, added := range []object{full, {timeline: parent, time: moment.Add(time.Second), startIndex: index, endIndex: index + 10, revision: revision}} {
			putObject(t, store, added)
		}
	}
	return revision
}

func TestBackupsOutlastPeriodWithWrongClock(t *testing.T) {
	for _, year := range []int{1970, 2100} {
		store, now := Directory(t.TempDir()), testTime.Add(4*time.Hour)
		wrongTime := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
		addObjects(t, store, timeline{startTime: testTime, clusterID: 1}, 10, testTime, testTime.Add(time.Hour), wrongTime, testTime.Add(3*time.Hour))
		if err := removeExpired(t.Context(), store, now, 24*time.Hour); err != nil {
			t.Fatal(err)
		}
		for _, target := range []Target{{Revision: 20}, {Time: testTime.Add(time.Minute)}} {
			if plan, err := MakePlan(t.Context(), store, target); err != nil || plan.Revision != 20 {
				t.Errorf("after a clock in %d, %+v selects %+v with error %v, expected revision 20", year, target, plan, err)
			}
		}
		if err := removeExpired(t.Context(), store, now, time.Minute); err != nil {
			t.Fatal(err)
		}
		if timelines, err := ListTimelines(t.Context(), store); err != nil || timelines[0].FullCount != 1 {
			t.Errorf("after a clock in %d, the timelines are %+v with error %v, expected one full backup", year, timelines, err)
		}
	}
}

func TestFullBackupWithWrongTimeDoesNotExpireBaseOfRetentionPeriod(t *testing.T) {
	store, now := Directory(t.TempDir()), testTime.Add(2*time.Hour)
	parent := timeline{startTime: testTime, clusterID: 1}
	revision := addObjects(t, store, parent, 10, testTime)
	recent := object{timeline: parent, time: now.Add(-time.Minute), startIndex: uint64(revision), endIndex: uint64(revision + 10), revision: revision + 10}
	if err := store.Put(t.Context(), recent.getName(), strings.NewReader("")); err != nil {
		t.Fatal(err)
	}
	addObjects(t, store, parent, recent.revision, time.Date(1970, 1, 1, 0, 0, 0, 0, time.UTC))
	if err := removeExpired(t.Context(), store, now, time.Hour); err != nil {
		t.Fatal(err)
	}
	if plan, err := MakePlan(t.Context(), store, Target{Time: recent.time}); err != nil || plan.Revision != recent.revision {
		t.Errorf("the plan is %+v with error %v, expected revision %d", plan, err, recent.revision)
	}

	addObjects(t, store, timeline{startTime: now, clusterID: 2}, 100, now)
	if err := removeExpired(t.Context(), store, now.Add(24*time.Hour), time.Hour); err != nil {
		t.Fatal(err)
	}
	if objects, err := parent.listAllObjects(t.Context(), store); err != nil || len(objects) > 0 {
		t.Errorf("the expired timeline has the objects %+v with error %v, expected none", objects, err)
	}
}

func TestLatestStateIsInNewTimelineAfterClockWentBack(t *testing.T) {
	store := Directory(t.TempDir())
	revision := addObjects(t, store, timeline{startTime: testTime, clusterID: 1}, 10, testTime, testTime.Add(2*time.Hour))
	revision = addObjects(t, store, timeline{startTime: testTime.Add(time.Hour), clusterID: 1}, revision, testTime.Add(time.Hour))
	if plan, err := MakePlan(t.Context(), store, Target{}); err != nil || plan.Revision != revision {
		t.Errorf("the plan is %+v with error %v, expected revision %d", plan, err, revision)
	}
}
