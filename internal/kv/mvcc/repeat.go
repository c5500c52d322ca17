package mvcc

import (
	"bytes"
	"slices"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
)

// RepeatTxn returns the Result that ApplyTxn returned for encoded when that left the store at
// revision. It changes nothing, and reads nothing until the Result is used. The response is equal
// to the first one, or fails as one that cannot be read.
func (s *Store) RepeatTxn(encoded []byte, revision int64, hasChanges bool) *Result {
	return &Result{store: s, revision: revision, hasChanges: hasChanges, repeated: bytes.Clone(encoded)}
}

// evaluateRepeated completes a Result of RepeatTxn.
func (r *Result) evaluateRepeated() {
	if r.repeated == nil {
		return
	}
	x, err := r.store.beginSession(modeRead)
	t := transaction{session: x}
	defer t.end()
	if err == nil {
		err = t.repeat(r)
	}
	if err == nil {
		r.countCopies(0, t.getHeldBytes())
		r.pinValues(&t.session)
	}
	r.repeated = nil
	if err != nil {
		r.steps, r.err = nil, ErrHistoryUnavailable
	}
}

// pinState keeps the state at revision readable, even if it is compacted, unless it has been discarded.
func (x *session) pinState(revision int64) error {
	if revision < x.baseCompactRevision {
		isComplete := x.retention.addPin(revision)
		if x.isPinned {
			x.retention.removePin(x.baseCompactRevision)
		}
		x.baseCompactRevision, x.isPinned = revision, true
		if !isComplete {
			return ErrHistoryUnavailable
		}
	}
	return x.checkRevision(revision, x.Revision())
}

func (t *transaction) repeat(result *Result) error {
	t.baseRevision = result.revision
	if result.hasChanges {
		t.baseRevision--
	}
	if err := t.pinState(t.baseRevision); err != nil {
		return err
	}
	if err := t.planTxn(readTxnVersion(wire.NewReader(result.repeated)), true, 0); err != nil {
		return err
	}
	revision, next := t.baseRevision, changeID{revision: result.revision}
	for i := range t.steps {
		step := &t.steps[i]
		outcome, needsPrevious := stepResult{kind: step.kind, succeeded: step.succeeded, count: int64(step.childCount)}, step.flags&flagPreviousValue != 0
		switch {
		case step.kind == kindRange:
			outcome.query = new(step.query)
		case step.kind == kindDelete, step.kind == kindPut && needsPrevious:
			outcome.query = &rangeQuery{keys: step.query.keys, isCountOnly: !needsPrevious}
		}
		if outcome.query != nil {
			var err error
			if outcome.items, outcome.count, err = t.repeatRead(outcome.query, i, next); err != nil {
				return err
			}
		}
		switch step.kind {
		case kindPut:
			next.sequence++
		case kindDelete:
			next.sequence += uint32(outcome.count)
		}
		if next.sequence > 0 {
			revision = result.revision
		}
		outcome.revision = revision
		result.steps = append(result.steps, outcome)
	}
	return nil
}

// repeatRead returns what query saw at the step with stepIndex, which preceded the change next.
func (t *transaction) repeatRead(query *rangeQuery, stepIndex int, next changeID) (items []item, count int64, err error) {
	revision := t.baseRevision
	switch {
	case query.revision > 0:
		err = t.pinState(query.revision)
	case next.sequence == 0 || !writesRange(t.steps[:stepIndex], query.keys):
	case writesRange(t.steps[stepIndex:], query.keys):
		revision, t.firstHidden = next.revision, next
		defer func() { t.firstHidden = changeID{} }()
	default:
		revision = next.revision
	}
	if err != nil {
		return nil, 0, err
	}
	if t.steps[stepIndex].kind == kindRange {
		return t.collectForWrite(query, revision)
	}
	return t.collectRange(query, revision)
}

// findLiveVersion is that of the index, without the changes that firstHidden hides.
func (x *session) findLiveVersion(keyID uint32, revision int64) *versionRecord {
	if revision != x.firstHidden.revision || keyID == 0 {
		return x.index.findLiveVersion(keyID, revision)
	}
	version := x.seekRevision(x.getLatest(keyID), revision)
	for version != nil && version.modRevision == revision && version.sequence >= x.firstHidden.sequence {
		version.verifyChecksum()
		version = x.getPrevious(version)
	}
	if version == nil || version.isTombstone() {
		return nil
	}
	version.verifyChecksum()
	return version
}

func writesRange(steps []operation, keys keyrange.Range) bool {
	return slices.ContainsFunc(steps, func(step operation) bool {
		return (step.kind == kindPut || step.kind == kindDelete) && (keys.Contains(step.query.keys.Key) || step.query.keys.Contains(keys.Key))
	})
}
