package load

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// unknownVersion stands for a key whose events a watch missed legitimately.
var unknownVersion = keyVersion{revision: -1}

// watchChecker replays the events of one watch on [firstIndex, endIndex). Values
// carry consecutive sequence numbers per key, so a gap shows at the key's next
// put, or else in checkComplete.
type watchChecker struct {
	firstIndex, endIndex int
	needsPrevious        bool
	// nextRevision is the lowest revision that may still be delivered, and where
	// the watch resumes.
	nextRevision int64
	// startRevision is that of the latest create request, or 0 for "from now".
	startRevision int64
	// deliveredRevision is that of the latest event.
	deliveredRevision int64
	versions          []keyVersion
}

// newWatchChecker requires that no write to the range is in flight.
func (m *model) newWatchChecker(firstIndex, endIndex int, needsPrevious bool) watchChecker {
	versions := make([]keyVersion, endIndex-firstIndex)
	for i := range versions {
		versions[i] = m.getState(firstIndex + i).keyVersion
	}
	return watchChecker{firstIndex: firstIndex, endIndex: endIndex, needsPrevious: needsPrevious, versions: versions}
}

// checkEvent returns the scheduled send time of the write, or 0 for a delete.
func (w *watchChecker) checkEvent(m *model, event *mvccpb.Event) (scheduledUnixNanos int64, err error) {
	revision := event.Kv.GetModRevision()
	index, err := m.parseKey(event.Kv.GetKey(), w.firstIndex, w.endIndex)
	if err != nil {
		return 0, err
	}
	// Each revision changes one key, so revisions increase strictly.
	if revision < w.nextRevision {
		return 0, fmt.Errorf("duplicate or reordered event for key %q: revision=%d, expected at least %d", event.Kv.Key, revision, w.nextRevision)
	}
	w.nextRevision, w.deliveredRevision = revision+1, revision

	previous := w.versions[index-w.firstIndex]
	current := previous.getSuccessor(0)
	if event.Type == mvccpb.Event_PUT {
		version, header, decodeErr := m.decodeVersion(index, event.Kv)
		current, scheduledUnixNanos, err = version, header.ScheduledUnixNanos, decodeErr
	} else if previous == unknownVersion {
		current = unknownVersion
	}
	w.versions[index-w.firstIndex] = current
	if err == nil && previous != unknownVersion {
		err = w.checkTransition(m, index, previous, current, event)
	}
	if err != nil {
		return 0, fmt.Errorf("%s event for key %q at revision=%d: %w", event.Type, event.Kv.Key, revision, err)
	}
	return scheduledUnixNanos, nil
}

// omitsCompactedPrevious reports whether event lacks its prev_kv as the first PUT
// of a watch from the compact revision does. The caller must verify the compaction.
func (w *watchChecker) omitsCompactedPrevious(event *mvccpb.Event) bool {
	return w.needsPrevious && event.PrevKv == nil && event.Type == mvccpb.Event_PUT &&
		event.Kv.GetVersion() > 1 && event.Kv.GetModRevision() == w.startRevision
}

func (w *watchChecker) checkTransition(m *model, index int, previous, current keyVersion, event *mvccpb.Event) error {
	if current != previous.getSuccessor(current.revision) || !current.exists() && !previous.exists() {
		return fmt.Errorf("gap: %+v does not follow %+v", current, previous)
	}
	if isExpected := w.needsPrevious && previous.exists() && !w.omitsCompactedPrevious(event); isExpected != (event.PrevKv != nil) {
		return fmt.Errorf("presence of prev_kv is %t, expected %t", !isExpected, isExpected)
	}
	if event.PrevKv == nil {
		return nil
	}
	actual, _, err := m.decodeVersion(index, event.PrevKv)
	if err != nil || actual != previous {
		return errors.Join(fmt.Errorf("prev_kv is %+v, expected %+v", actual, previous), err)
	}
	return nil
}

// checkProgress records the promise that no event up to revision will follow.
func (w *watchChecker) checkProgress(revision int64) error {
	if revision < w.deliveredRevision {
		return fmt.Errorf("progress revision=%d is below the delivered revision %d", revision, w.deliveredRevision)
	}
	w.nextRevision = max(w.nextRevision, revision+1)
	return nil
}

// resynchronize forgets the state of a watch whose revision was compacted.
func (w *watchChecker) resynchronize() {
	w.nextRevision, w.deliveredRevision = 0, 0
	for i := range w.versions {
		w.versions[i] = unknownVersion
	}
}

// checkComplete compares the replayed state with the acknowledged writes. No
// write may be pending.
func (w *watchChecker) checkComplete(m *model) error {
	for i, actual := range w.versions {
		if expected := m.getState(w.firstIndex + i).keyVersion; actual != expected && actual != unknownVersion {
			return fmt.Errorf("missing events for key %q: the watch reached %+v, expected %+v", m.formatKey(w.firstIndex+i), actual, expected)
		}
	}
	return nil
}
