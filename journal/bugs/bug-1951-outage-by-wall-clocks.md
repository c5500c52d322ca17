# Bug 1951: a clock error of seconds spared the old cluster, or let a drill stop production (fixed)

- **Found by** a model tester, in the fixes of [bug 1890](bug-1890-late-founder-hides-outage.md) and [bug 1893](bug-1893-drill-after-earlier-pause.md). No release has it.
- **Symptom.** With one old voter 6 s ahead, or the restored members 6 s behind, a cluster that was paused through a restore served beside it. A drill 12 s behind stopped a production that had rebooted before it.
- **Cause.** The epoch and the earlier serving periods were Unix times of other machines.
- **Fix** (`Survey.hasServedAtFormation`). The formation is an age, as in [bug 1950](bug-1950-epoch-precedes-formation.md), and the periods are offsets from the time of the description.
  The receiver stamps each response on its monotonic clock (`DescribedAt`), so the error is one message's delay, however long it waits for other peers.
- **Cost.** The periods have another encoding of the same size. No release has sent them.
- **Limit.** Across a restart, a member measures the age on its own wall clock. The listings and the order of two clusters still compare machines' clocks ([bug 1990](bug-1990-listings-by-wall-clocks.md)).
- **Tests.** `formation.TestRestoreReplacesClusterThatListedItsURLEarlier` and `member.TestServingPeriodsAreInheritedAcrossDifferentClocks`. The tester's processes with offset clocks pass for errors of -12 s to 6 s, and for restored members an hour ahead.
- **Later.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) deleted this code and its tests.
