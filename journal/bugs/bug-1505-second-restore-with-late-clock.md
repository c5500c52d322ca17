# Bug 1505: a second restore with a late clock does not stop the first (partly fixed)

**Found by** a model, and first recorded in [the rules of succession](../restore-succession.md#what-no-server-can-tell).

**Symptom.** One backup is restored twice. No machine of the second restore has a host record of the first, and their clocks are behind its start. The second cluster then does not count as the later one, so it does not stop the first.

**Cause.** Neither cluster knows a disk generation of the other, so only their clocks order them. The test shows that rule; it was not run on processes.

**Test.** `formation.TestSecondRestoreOfABackupReplacesTheFirstWithALateClock`, an expected failure.

**Fix** (`Identity.mayHaveLateEpoch`). The second restore cannot win, because with correct clocks the same files and messages are those of a forgotten first attempt beside the intended cluster. It now exits instead of serving on,
once a member of the other cluster has dialed it and responds at its own URL. Deleting `conflict` then makes it the later one. The same holds beside a cluster that was never restored.
`backup.TestTwoRestoresOfOneFileDoNotBothServeWithALateClock` replaces the test above.

**Second fix.** Two restores of different files count too, if both have taken a peer URL of one source, which the disk generations show (`formation.TestRestoreOfAnotherFileWithALateClockStopsOneCluster`).
It costs a stop of production for a drill of an older backup that lists one of its peer URLs and dials it, as for a drill of the same file.

**Open.** If the files are of different clusters or of etcd, both serve. `formation.TestRestoreFromAnotherSourceWithALateClockStopsOneCluster` is the expected failure.

**Why no fix is left.** No identifier links the two, and the clocks show the wrong order. The second cluster therefore has the inputs of a production that an unrelated, later restore dials, and the first those of that later one.
A rule that stops either lets any restore whose host name resolves to production stop it, or stop itself in the history in which it is the real one.

**Review.** A model tester found that the argument holds only for unrelated clusters.
