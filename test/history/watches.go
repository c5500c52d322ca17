package history

import (
	"slices"
	"strings"
)

// checkWatches requires that each watch received exactly the change log's events
// in its range, in whole revisions, up to its last event or progress revision.
func (c *checker) checkWatches() {
	for _, watch := range c.Watches {
		nextRevision := watch.StartRevision
		for i, response := range watch.Responses {
			if response.CompactRevision != 0 {
				isRequested := c.wasCompactionRequested(response.Time, func(revision int64) bool { return revision == response.CompactRevision })
				isExpected := isRequested || c.startsInGap(watch.StartRevision, response.CompactRevision)
				if !isExpected || response.CompactRevision <= nextRevision {
					c.report(ErrFalseCompacted, "watch on %v that needed revision %d got %+v", watch.Endpoints, nextRevision, response)
				}
				continue
			}
			lastRevision := response.ProgressRevision
			if len(response.Events) > 0 {
				lastRevision = response.Events[len(response.Events)-1].ModRevision
			}
			expected := c.listEvents(watch.Prefix, nextRevision, lastRevision)
			if !slices.Equal(response.Events, expected) &&
				c.wasCompactionRequested(response.Time, func(revision int64) bool { return revision == nextRevision }) {
				removePreviousOfPuts(expected, nextRevision)
			}
			// A watch from a future revision may report progress below its start.
			movesBack := lastRevision < nextRevision-1 && nextRevision > watch.StartRevision
			if response.Error != "" || movesBack || lastRevision > c.GetLastRevision() || !slices.Equal(response.Events, expected) {
				c.report(ErrWatch, "response %d of the watch of %q from revision %d on %v is %+v, expected events from revision %d: %+v",
					i, watch.Prefix, watch.StartRevision, watch.Endpoints, response, nextRevision, expected)
				break
			}
			nextRevision = max(nextRevision, lastRevision+1)
		}
	}
}

// removePreviousOfPuts changes events to what a watch receives if it starts or
// resumes at compactRevision: no put of that revision has a previous version.
func removePreviousOfPuts(events []Event, compactRevision int64) {
	for i, event := range events {
		if event.exists() && event.ModRevision == compactRevision {
			events[i].Previous = KeyValue{}
		}
	}
}

func (c *checker) listEvents(prefix string, firstRevision, lastRevision int64) []Event {
	var events []Event
	for revision := range c.iterateRevisions(firstRevision) {
		if revision > lastRevision {
			break
		}
		events = append(events, slices.DeleteFunc(slices.Clone(c.getChange(revision).Events), func(event Event) bool {
			return !strings.HasPrefix(event.Key, prefix)
		})...)
	}
	return events
}
