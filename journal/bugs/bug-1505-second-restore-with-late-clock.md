# Bug 1505: a second restore with a late clock does not stop the first (partly fixed)

**Found by** a model, and first recorded in [the rules of succession](../restore-succession.md#what-no-server-can-tell).

**Symptom.** One backup is restored twice. No machine of the second restore has a host record of the first, and their clocks are behind its start. The second cluster then does not count as the later one, so it does not stop the first.

**Cause.** Neither cluster knows a disk generation of the other, so only their clocks order them. The test shows that rule; it was not run on processes.

**Test.** `formation.TestSecondRestoreOfABackupReplacesTheFirstWithALateClock`, an expected failure.

**Fix** (`Identity.mayHaveLateEpoch`). The second restore cannot win, because with correct clocks the same files and messages are those of a forgotten first attempt beside the intended cluster. It now exits instead of serving on,
once a member of the other cluster has dialed it and responds at its own URL. Deleting `conflict` then makes it the later one. The same holds beside a cluster that was never restored.
`backup.TestTwoRestoresOfOneFileDoNotBothServeWithALateClock` replaces the test above.

**Open.** If the first cluster was restored from another file, both serve. It then has the messages of a drill from production's backup with a host name that resolves to production, which must not stop it.
`formation.TestRestoreOfAnotherFileWithALateClockStopsOneCluster` is the expected failure.
