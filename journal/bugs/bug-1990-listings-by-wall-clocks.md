# Bug 1990: a clock error above the age of a URL's listing spares the old cluster (fixed)

- **Found by** a model tester, as one case of [bug 1951](bug-1951-outage-by-wall-clocks.md). It also fails before the change that caused that bug, and was a limit of [bug 1204](bug-1204-old-cluster-outlives-restore.md).
- **Symptom.** One old voter's clock was 60 s ahead, and the restore came 11 s after the addition of its peer URL. Both clusters served.
- **Cause.** `isRestoredAtListedURL` compares the restored epoch with the listings and with the old cluster's epoch. All are Unix times of different machines.
- **Also open.** Restored members of 0.5.0 report no inherited age, so their epoch dates the formation, with the errors of bugs 1950 and 1951. Without it, they would have [bug 1890](bug-1890-late-founder-hides-outage.md).
- **Left to try.** Listings as ages. That leaves the epochs, which ages cannot replace: two clusters must agree on their order, or they stop each other. Nothing was built.
- **Test.** `formation.TestRestoreWithALateClockReplacesClusterThatListedItsURL` is the expected failure. No test shows the errors with 0.5.0.
- **Fix.** [The rule of the first meeting](../restore-succession.md#the-first-meeting-decides) has no listing and no time of the formation. The voters in the backup show which cluster is the restored one.
  `formation.TestOneClusterServesAfterMeeting` replaces that test, with a restored clock before the old cluster's formation. A backup that etcd wrote has no voters, so the epochs order those clusters ([bug 1505](bug-1505-second-restore-with-late-clock.md)).
