package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// getChange returns the zero value for a revision outside the change log.
func (c *checker) getChange(revision int64) Change {
	index := c.countChangesBefore(revision)
	if index >= len(c.Changes) || c.getRevision(index) != revision {
		return Change{}
	}
	return c.Changes[index]
}

// checkExactlyOnce requires that each revision is the effect of one request or
// of a lease's expiry, and that no request accounts for two.
func (c *checker) checkExactlyOnce() {
	acknowledged := map[int64]*Operation{}
	var unknown []*Operation
	for _, operation := range c.Operations {
		switch {
		case operation.HasChanged() && acknowledged[operation.Revision] != nil:
			c.report(ErrLostWrite, "revision %d was acknowledged to both %+v and %+v", operation.Revision, acknowledged[operation.Revision], operation)
		case operation.HasChanged():
			acknowledged[operation.Revision] = operation
		case operation.Outcome == OutcomeUnknown && operation.IsWrite():
			unknown = append(unknown, operation)
		}
	}
	// Deletes of one key are indistinguishable, and the earliest call constrains the order least.
	slices.SortFunc(unknown, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	for revision := range c.iterateRevisions(0) {
		change := c.getChange(revision)
		if acknowledged[revision] != nil || c.getExpiredLease(revision) != 0 {
			continue
		}
		index := slices.IndexFunc(unknown, func(operation *Operation) bool {
			return c.appliedAs[operation] == 0 && operation.Call < change.ObservedAt &&
				slices.Equal(c.model.execute(operation, revision-1).events, change.Events)
		})
		if index < 0 {
			c.report(ErrNotExactlyOnce, "no remaining request explains revision %d: %+v", revision, change.Events)
			continue
		}
		c.appliedAs[unknown[index]] = revision
	}
}

// checkResponses requires that each response, and each acknowledged write's
// revision in the change log, is what the model computes at that revision.
func (c *checker) checkResponses() {
	for _, operation := range c.Operations {
		switch operation.Outcome {
		case OutcomeInvalid:
			c.report(ErrWrongResponse, "unexpected error: %+v", operation)
		case OutcomeCompacted:
			if !c.wasCompactionRequested(operation.Return, func(revision int64) bool { return revision > operation.Then[0].Revision }) {
				c.report(ErrFalseCompacted, "no compaction had passed the revision of %+v", operation)
			}
		case OutcomeAcknowledged:
			c.checkResponse(operation)
		}
	}
}

func (c *checker) checkResponse(operation *Operation) {
	baseRevision := operation.Revision
	if operation.HasChanged() {
		baseRevision--
	}
	expected := c.model.execute(operation, baseRevision)
	if actual := c.getChange(operation.Revision).Events; operation.HasChanged() && !slices.Equal(expected.events, actual) {
		c.report(ErrLostWrite, "revision %d has events %+v, expected %+v from %+v", operation.Revision, actual, expected.events, operation)
	}
	if operation.Revision > c.GetLastRevision() || !isSameResponse(operation, expected) {
		c.report(ErrWrongResponse, "%+v, expected %+v (last revision %d)", operation, expected, c.GetLastRevision())
	}
	for _, compaction := range c.Compactions {
		if pinned := operation.Then[0].Revision; compaction.IsAcknowledged && compaction.Return < operation.Call && 0 < pinned && pinned < compaction.Revision {
			c.report(ErrStale, "%+v succeeded after %+v", operation, compaction)
		}
	}
}

func isSameResponse(operation *Operation, expected effect) bool {
	return operation.CompareFailed == expected.compareFailed && slices.EqualFunc(operation.Results, expected.results, func(a, b Result) bool {
		return a.Count == b.Count && slices.Equal(a.KeyValues, b.KeyValues)
	})
}

func (c *checker) wasCompactionRequested(before time.Duration, isMatch func(revision int64) bool) bool {
	return slices.ContainsFunc(c.Compactions, func(compaction Compaction) bool { return compaction.Call < before && isMatch(compaction.Revision) })
}

// checkRealTimeOrder requires that no response has a revision below one that any
// client had seen before the call. With checkResponses, this shows that the order
// of revisions is a linearization of whole transactions.
func (c *checker) checkRealTimeOrder() {
	type observation struct {
		time     time.Duration
		revision int64
	}
	observations := []observation{{-1, c.InitialRevision}}
	for i, change := range c.Changes {
		observations = append(observations, observation{change.ObservedAt, c.getRevision(i)})
	}
	acknowledged := slices.DeleteFunc(slices.Concat(c.Operations, c.Finals), func(o *Operation) bool { return o.Outcome != OutcomeAcknowledged })
	for _, operation := range acknowledged {
		observations = append(observations, observation{operation.Return, operation.Revision})
	}
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.time, b.time) })
	for i := 1; i < len(observations); i++ {
		observations[i].revision = max(observations[i].revision, observations[i-1].revision)
	}
	for _, operation := range acknowledged {
		seen := observations[sort.Search(len(observations), func(i int) bool { return observations[i].time >= operation.Call })-1]
		if operation.Revision < seen.revision || operation.Revision == seen.revision && operation.HasChanged() {
			c.report(ErrStale, "revision %d was visible at %s, before %+v", seen.revision, seen.time, operation)
		}
	}
}

// checkFinalState requires that every member ends with the state of the change
// log, and with the same hash of its retained history.
func (c *checker) checkFinalState() {
	for _, final := range c.Finals {
		actual, expected := final.Results[0].KeyValues, c.model.listRange("", "\xff", final.Revision)
		if !slices.Equal(actual, expected) {
			c.report(ErrLostWrite, "member %x at revision %d has %+v instead of %+v", final.MemberID, final.Revision, subtract(actual, expected), subtract(expected, actual))
		}
	}
	for _, hash := range c.Hashes {
		if first := c.Hashes[0]; hash.Hash != first.Hash || hash.Revision != first.Revision || hash.CompactRevision != first.CompactRevision {
			c.report(ErrDiverged, "HashKV is %+v and %+v", first, hash)
		}
	}
}

func subtract(versions, excluded []KeyValue) []KeyValue {
	return slices.DeleteFunc(slices.Clone(versions), func(version KeyValue) bool { return slices.Contains(excluded, version) })
}
