package history

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestOnlyPutsAtCompactRevisionMayOmitPreviousVersions(t *testing.T) {
	newEvent := func(key string, revision, version int64) Event {
		return Event{KeyValue{Key: key, ModRevision: revision, Version: version}, KeyValue{Key: key, ModRevision: 1, Version: 1}}
	}
	// Revision 2 has two puts and a delete, and revision 3 has a put.
	events := []Event{newEvent("a", 2, 2), newEvent("b", 2, 2), newEvent("c", 2, 0), newEvent("d", 3, 2)}
	for name, test := range map[string]struct {
		compactRevision int64
		receivedAt      time.Duration
		omittedIndexes  []int
		expected        error
	}{
		"none":                     {2, 2 * second, nil, nil},
		"both puts":                {2, 2 * second, []int{0, 1}, nil},
		"one of the puts":          {2, 2 * second, []int{0}, ErrWatch},
		"delete":                   {2, 2 * second, []int{0, 1, 2}, ErrWatch},
		"put of the next revision": {2, 2 * second, []int{0, 1, 3}, ErrWatch},
		"before the compaction":    {2, 0, []int{0, 1}, ErrWatch},
		"compaction below start":   {1, 2 * second, []int{0, 1}, ErrWatch},
		"compaction above start":   {3, 2 * second, []int{3}, ErrWatch},
	} {
		received := slices.Clone(events)
		for _, index := range test.omittedIndexes {
			received[index].Previous = KeyValue{}
		}
		_, err := (&History{
			InitialRevision: 1, Changes: []Change{{Events: events[:3]}, {Events: events[3:]}},
			Compactions: []Compaction{{Call: second, Revision: test.compactRevision}},
			Watches:     []*Watch{{StartRevision: 2, Responses: []WatchResponse{{Time: test.receivedAt, Events: received}}}},
		}).Check()
		// The history has no operations, so other checkers report errors too.
		if errors.Is(err, ErrWatch) != (test.expected != nil) {
			t.Errorf("%s: Check returned %v, expected %v from the watch checker", name, err, test.expected)
		}
	}
}

func TestOnlyWatchThatStartsInsideGapMayEnd(t *testing.T) {
	const lastRevision, gapEnd = 5, 3e13
	for startRevision, isFalse := range map[int64]bool{lastRevision: true, lastRevision + 1: true, lastRevision + 2: false, gapEnd: true} {
		h := newValidHistory()
		h.ObserveChange(Change{Events: []Event{{KeyValue: KeyValue{Key: "c", ModRevision: gapEnd + 1}}}})
		h.Watches = []*Watch{{StartRevision: startRevision, Responses: []WatchResponse{{CompactRevision: gapEnd}}}}
		if _, err := h.Check(); errors.Is(err, ErrFalseCompacted) != isFalse {
			t.Errorf("a watch from revision %d: Check returned %v", startRevision, err)
		}
	}
}
