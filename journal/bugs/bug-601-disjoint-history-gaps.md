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

## Repeated imports

**Symptom and cause.** A member had one gap. If it imported again before its backfill ended, the gap also covered what it had applied in between.
With two of three members doing so, the leader compacted revisions that were on two disks.

**Fix.** From cluster version 3, the store and its checkpoint list the intervals applied between imports. A member reports and backfills its lowest gap only.
That gap ends at an earlier cutover, so the request and its chunks keep their formats. The lowest gaps suffice: take the one that ends first. Either its last
revision is in every member's lowest gap and is lost, or some member's lowest gap starts above it, and that member can serve all of it.

**Cost.** A backfill scans the keys once for each gap.

**Tests.** `TestRevisionsBetweenTwoImportsAreNoGap` and `TestMembersWithInterleavedGapsBackfillEachOther`. Three processes with 1 MiB/s links imported
in the order 1, 2, 3, 1, 2: a read of revision 2 then failed as compacted before the fix, and succeeded in both runs with it.

**Left.** Gaps still merge below cluster version 3, because an earlier release would quarantine a checkpoint with the list, and the replay of its log has
backfills of merged gaps. `TestImportsOfClusterVersion2MergeTheirGaps` shows that. They also merge beyond 4,096 pending gaps, and when
an import on a nearly full disk discards keys, which really removes their history.

**Attempt for cluster version 2.** The leader compacted nothing below version 3. With the three processes above and `--max-cluster-version=2`, the read of revision 2
then failed with `Unavailable` instead of as compacted, because no member serves a revision inside its merged gap. That saves no history and ends no backfill, so it was not kept.
Separate gaps need records that 04687cf cannot replay, and going back to it is the purpose of that option. Without the option, version 2 means that a member runs 04687cf, and a leader of this release then compacts nothing.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
