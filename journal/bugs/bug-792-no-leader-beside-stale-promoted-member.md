# Bug 792: no leader, and no advice, beside a wiped member that was just promoted (open)

**Found by** the long check at 64c1e05, in simulator seed 1799506636145. It was not tried on real processes.

**Symptom.** In cluster version 1, syncs failed on all members just as a wiped one was promoted, and then all lost their markers. After the faults and one `accept-unverified-disks`, no leader was elected for 10 s, and status named no command.

**Cause.** Not diagnosed. The wiped member was stale again, had the longest log, and alone knew that its promotion had committed. The other four were unverified.

**Fix.** None was tried.

**Test.** `sim.TestClusterRecoversBesideStaleMemberWithCommittedPromotion` runs that seed as an expected failure.
