# Bug 1700: an import across a rollback with a reused term had a wrong history (fixed from cluster version 4)

- **Found by** a model tester, with real processes. Fourteen quick reboots put the term ahead of the clock, a replica began an import, and the voters returned to snapshots within that lead.
  The replica then had the right latest values, but 10 to 17 of 400 keys were outdated or missing at an old revision. 0.5.0 has it too.
- **Cause.** Terms stood in for the history. The rollback's term was below the abandoned one, so no recovery entry excluded the imported entry. The importer's term then deposed the leader,
  and the next term looked like an ordinary successor of the abandoned one. The cutover's hash covers only the latest versions.
- **Fix** (`mvcc.Receiver.HasSkippedRevision`). From cluster version 4 every recovery leaves a [revision gap](../revision-gaps.md), and the cutover carries the source's gaps.
  The importer discards its keys if one of its versions lies in such a gap, or if it counts its history as complete up to a revision in one.
  That looks at the data itself, so it needs no term, no leader and no record of earlier chunks, and it works with sources that run 0.5.0.
- **The same mistake elsewhere.** A lagging member that had applied the abandoned entries had the same wrong history, and gets the same check. [Bug 1860](bug-1860-abandoned-commit-index.md) is another.
- **How exact it is.** It finds no version of the source's own history, because no change has a skipped revision. It finds every abandoned one as long as a revision has one meaning.
  [Bug 104](bug-104-recovery-reuses-revisions.md) has the exceptions. Of those, the comparison with the leader's recovery entries still stops an importer that has the later write of a reused revision.
  It cannot if that write has the lower term, a third leader committed it, and the last chunk was read before the source applied that leader's own entry. That was reasoned, and never seen.
- **Cost.** If the source has a gap above the importer's applied revision, the cutover scans the keys once more, as each round does on the source.

| Option | Result |
|---|---|
| Demand a recovery whose previous term equals the imported one | The first fix. It covered only a further power loss, and caused [bug 1720](bug-1720-planned-reboot-restarts-import.md). It remains for cluster version 3. |
| Accept a term within the range that the source's log has used | Wrong. The voters adopt the importer's term, so that range comes to include the abandoned one. |
| Name the latest recovery in each chunk, or keep each term's last index in the state | Not built. Both need cluster version 5, so they would not cover version 4. |
| Let the backfill overwrite what the source lacks | Not built. It names no keys, so it would miss a key that only the abandoned history had, and it skips the applied revisions. |

- **Remains: cluster version 3.** A rollback there reuses revisions as well as terms, and members of 0.4.0 record none, so neither the data nor a message that they understand tells the histories apart.
  `snapshot.TestImportKeepsNoAbandonedVersionOfReusedTerm` is the expected failure.
- **Narrowed.** If the leader's host record shows the rollback, it now compacts the history ([bug 2120](bug-2120-rollback-to-version-3.md#with-an-absent-voter-or-a-hold)), so no old revision is served.
  `faults.TestImportAcrossRollbackToLowerTermInClusterVersion3HasVotersHistory` has the tester's steps in that version. Before the change its learner exited, in one run, so it did not show the wrong values themselves.
  Compacting after every reboot was built and removed: it deleted history after a plain power loss, and that learner never caught up.
- **Left to try.** In version 3, discard the keys after any change of the source's term. Each leader change would then restart a catch-up, which is promised to resume. That has not been built.
- **Checks.** `model/abandoned_entries.go` checks the rule without assuming that a recovery has a higher term, and has a counterexample for a recovery that skips no revision.
  In 1,200 seeds of the simulator, 5 of 3,288 imports discarded their keys, all by the older rules. So the new one raised no false alarm there, and no seed needed it.
- **Tests.** `snapshot.TestImportKeepsNoVersionOfSkippedRevision`, `snapshot.TestImportFromSkippedRevisionOmitsNoHistory`, and `faults.TestImportAcrossRollbackToLowerTermHasVotersHistory`, which repeats the tester's steps.

## No term is ahead of a right clock

Each election without a verified majority added 1 to 2 million terms, however little time had passed. That was the cause of the lower term, in every cluster version.
Such an election now takes exactly the clock, and first waits until that is 2^20 µs beyond the last entry's term (`awaitsClock`). It does not wait for over 2.1 s, because a clock is then wrong, and the earlier rule applies.

- **Cost.** A second such election within 1 s of the first, as after an immediate second reboot, starts up to 1 s and one election timeout later. An importer with abandoned entries now stops, as after any other rollback, where it used to start again.
- **Remains** in cluster version 3, if a clock is wrong, an earlier release has won those elections, or the cluster was restored while a bump had its revision ahead of the clock.
- **Tests.** `raft.TestQuickRebootsKeepTermBehindClock`. `faults.TestImportAcrossRollbackToLowerTermHasVotersHistory` now gets its lower term from such a restore, and is otherwise unchanged.
