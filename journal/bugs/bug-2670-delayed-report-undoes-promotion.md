# Bug 2670: a delayed response of an accepted disk made that disk stale (fixed)

- **Found by** a model, with simulator seed 1799720014339 at 9b3620e6. It was not tried on real processes. No safety check failed.
- **Symptom.** After `accept-unverified-disks`, an intact member logged `another disk of this member has been promoted`, and its disk became stale.
  All members restarted before its next promotion, and two others then failed. The remaining three of five elected no leader, and reported `start_members`.
- **Cause.** The command reached the member again after its promotion, so it drew a second generation, was promoted with that, and dropped the first.
  A delayed response with the first generation then reached the leader. An accepted disk is promoted whatever its generations are, so the leader named the first one again.
- **Fix** (`hasOutdatedReport`). A leader that has promoted a process does not promote it on a report that lacks the promoted generation.
- **Rejected.** The same test for promotions of earlier leaders would never promote an accepted disk that has dropped the generation which the recovered log names.
  A disk that kept the first generation would not be stale, but its copies from before the second would count again.
- **Cost.** None. No format changes. The rule only omits a promotion, which `model/` allows at any time.
- **Test.** `raft.TestDelayedReportOfAcceptedDiskDoesNotUndoItsLaterPromotion` fails without the fix, as does the seed.
