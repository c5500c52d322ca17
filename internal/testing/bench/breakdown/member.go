// Package breakdown divides the latency of writes into phases. It joins the generator's samples with the timelines
// of all members, which must share one clock. See journal/where-the-time-goes.md.
package breakdown

import (
	"cmp"
	"slices"

	"steadykv.example/steadykv/internal/base/timeline"
)

// memberTimeline has one member's events, each list in the order of its search key.
type memberTimeline struct {
	appends, syncs, commits, applications, dispatches []timeline.Event
	// queuedCalls and proposedCalls are by revision, and sentTimes by sequence.
	queuedCalls, proposedCalls map[int64]timeline.Event
	sentTimes                  map[uint64]int64
}

func getIndex(event timeline.Event) uint64   { return event.Index }
func getID(event timeline.Event) uint64      { return event.ID }
func getRevision(event timeline.Event) int64 { return event.Revision }

func newMemberTimeline(events []timeline.Event) *memberTimeline {
	m := &memberTimeline{queuedCalls: map[int64]timeline.Event{}, proposedCalls: map[int64]timeline.Event{}, sentTimes: map[uint64]int64{}}
	for _, event := range events {
		switch event.Kind {
		case timeline.CallQueued:
			m.queuedCalls[event.Revision] = event
		case timeline.CallProposed:
			m.proposedCalls[event.Revision] = event
		case timeline.BatchSent:
			m.sentTimes[event.ID] = event.End
		case timeline.Appended:
			// A new leader can replace the end of the log.
			for len(m.appends) > 0 && m.appends[len(m.appends)-1].Index >= event.Index {
				m.appends = m.appends[:len(m.appends)-1]
			}
			m.appends = append(m.appends, event)
		case timeline.Synced:
			// A batch without entries has no ID.
			if event.ID != 0 && event.Start != 0 {
				m.syncs = append(m.syncs, event)
			}
		case timeline.Committed:
			m.commits = append(m.commits, event)
		case timeline.Applied:
			m.applications = append(m.applications, event)
		case timeline.Dispatched:
			m.dispatches = append(m.dispatches, event)
		}
	}
	return m
}

// findFirst returns the first of events whose key is at least minKey. The zero Event means that there is none.
func findFirst[Key cmp.Ordered](events []timeline.Event, getKey func(timeline.Event) Key, minKey Key) timeline.Event {
	position, _ := slices.BinarySearchFunc(events, minKey, func(event timeline.Event, key Key) int { return cmp.Compare(getKey(event), key) })
	if position == len(events) {
		return timeline.Event{}
	}
	return events[position]
}

// entryEvents is the passage of one write through one member. A stage that was not recorded has an End of 0.
type entryEvents struct {
	appended, synced, committed, applied, dispatched timeline.Event
}

func (m *memberTimeline) findEntryEvents(index uint64, revision int64) entryEvents {
	events := entryEvents{
		appended:   findFirst(m.appends, getIndex, index),
		committed:  findFirst(m.commits, getIndex, index),
		applied:    findFirst(m.applications, getIndex, index),
		dispatched: findFirst(m.dispatches, getRevision, revision),
	}
	if events.appended.End != 0 {
		events.synced = findFirst(m.syncs, getID, events.appended.ID)
	}
	return events
}

// getBusyShare returns the fraction of [start, end] that events cover. They must not overlap.
func getBusyShare(events []timeline.Event, start, end int64) float64 {
	var total int64
	for _, event := range events {
		total += max(min(event.End, end)-max(event.Start, start), 0)
	}
	return float64(total) / float64(end-start)
}
