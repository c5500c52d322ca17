package breakdown

import (
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/timeline"
)

const testRevision = 64

// newTimelines has member 1 propose the entry at index 5 to the leader, member 0, whose disk hangs. Member 2 syncs second.
func newTimelines() (Write, [][]timeline.Event) {
	return Write{Revision: testRevision, ScheduledAt: 100, SentAt: 101, ReceivedAt: 220}, [][]timeline.Event{{
		{Kind: timeline.Appended, Index: 5, ID: 9, End: 121},
		{Kind: timeline.Committed, Index: 5, End: 155},
	}, {
		{Kind: timeline.BatchSent, ID: 3, End: 115},
		{Kind: timeline.Appended, Index: 6, ID: 2, End: 123},
		{Kind: timeline.Synced, ID: 2, Start: 124, End: 140},
		{Kind: timeline.Committed, Index: 4, End: 150},
		{Kind: timeline.Committed, Index: 6, End: 166},
		{Kind: timeline.Applied, Index: 4, Revision: testRevision - 2, Start: 167, End: 178},
		{Kind: timeline.Applied, Index: 5, Revision: testRevision + 1, ID: 3, Start: 178, End: 191},
		{Kind: timeline.CallQueued, Revision: testRevision, Start: 103, End: 106},
		{Kind: timeline.CallProposed, Revision: testRevision, Start: 110, End: 205},
	}, {
		// An earlier leader's entries, which the next event replaces.
		{Kind: timeline.Appended, Index: 7, ID: 1, End: 90},
		{Kind: timeline.Appended, Index: 5, ID: 2, End: 128},
		{Kind: timeline.Synced, ID: 1, Start: 91, End: 135},
		{Kind: timeline.Synced, ID: 2, Start: 136, End: 145},
	}}
}

func traceTimelines(write Write, timelines [][]timeline.Event) (writePath, bool) {
	var members []*memberTimeline
	for _, events := range timelines {
		members = append(members, newMemberTimeline(events))
	}
	return tracePath(write, members)
}

func TestPathLeadsThroughTheMemberThatCompletesTheMajority(t *testing.T) {
	path, isComplete := traceTimelines(newTimelines())
	expected := [len(phases)]time.Duration{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	if !isComplete || path.durations != expected || path.total != 120 {
		t.Fatalf("isComplete=%t, durations=%v, total=%v, expected %v", isComplete, path.durations, path.total, expected)
	}
	if duration := path.getMajorityDuration(func(e *entryEvents) int64 { return e.synced.Start }); duration != 16 {
		t.Errorf("the majority's sync took %v, expected 16ns", duration)
	}
}

func TestOverlappingPhasesAddUpToTheLatency(t *testing.T) {
	write, timelines := newTimelines()
	timelines[1][6].End = 300
	path, _ := traceTimelines(write, timelines)
	for phase, duration := range path.durations {
		if duration < 0 {
			t.Errorf("%s took %v", phases[phase].name, duration)
		}
	}
	if path.total != 120 {
		t.Errorf("total=%v, expected 120ns", path.total)
	}
}

func TestFormatCountsWritesThatItCannotTrace(t *testing.T) {
	write, timelines := newTimelines()
	samples := Samples{Start: time.Unix(0, 100), End: time.Unix(0, 200), Writes: []Write{write, {Revision: 2 * testRevision}}}
	text := Format(samples, timelines)
	if !strings.HasPrefix(text, "1 of 2 sampled writes") || !strings.Contains(text, "log writer [0 16 44]") {
		t.Errorf("unexpected tables:\n%s", text)
	}
	timelines[2] = nil
	if text := Format(samples, timelines); !strings.HasPrefix(text, "0 of 2 sampled writes") {
		t.Errorf("a write without a majority of syncs was traced:\n%s", text)
	}
}
