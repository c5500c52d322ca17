# Bug 601: history that members hold is compacted unasked

**Found by** a model tester of the core.

**Symptom.** After outages of all members in turn, with overlapping backfills, the leader compacted revisions that were on every disk. With one member down, watches of them hang instead.

**Cause.** History is one boolean for each member. `replica/history.go` takes "no member is complete" for lost, only complete peers are asked,
and `mvcc/transfer_state.go` also denies the revisions below the gap.

**Open.** No fix has been attempted. Incomplete peers should serve what lies outside their gap, and only the intersection of all gaps be compacted.

**Test.** `TestDisjointGapsLoseNoHistory` is an expected failure.
