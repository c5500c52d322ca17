# Bug 601: history that members hold is compacted unasked

**Found by** a model tester of the core.

**Symptom.** After outages of all members in turn, with overlapping backfills, the leader compacted revisions that were on every disk. With one member down, watches of them hung instead.

**Cause.** History was one boolean for each member. `replica/history.go` took "no member is complete" for lost, only complete peers were asked,
and a source refused the revisions below its own gap.

**Fix.** A source serves a backfill that lies entirely above or below its gap, and backfills and watches ask incomplete peers too. Probes carry
the bounds of the gap, in the trailer that 04687cf ignores. The leader compacts only if all gaps overlap, and only up to the end of the overlap.
Intervals without a common revision include two disjoint ones, so those two members complete each other and then the rest.
The simulator's oracle shared the mistake, and now checks the revision of each such compaction.

**Cost.** A member that reports no gap may have everything. While one runs 04687cf, or at cluster version 1, history that is really lost is therefore
not compacted, and reads of it wait until a client compacts.

**Tests.** `TestDisjointGapsLoseNoHistory` and `TestMembersWithDisjointGapsBackfillEachOther`.

**Left.** A member has one gap. If it imports again before its backfill ends, the gap also covers what it applied in between. Should every member
do that, the leader can still compact revisions that some disks hold. `TestRevisionsBetweenTwoImportsAreNoGap` is an expected failure. A fix needs
a list of gaps in the checkpoint, and a backfill of part of a gap.
