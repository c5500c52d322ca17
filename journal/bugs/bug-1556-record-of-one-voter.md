# Bug 1556: one new machine, or new peer URLs, defeated the record of a revision ahead of the clock (fixed)

- **Found by** a model tester, in the fix of [bug 1203](bug-1203-restore-lowers-the-revision.md).
- **Symptom.** After a bump had put the revision ahead of the clock, a default restore lowered it, although a machine still had the record.
- **Cause.** A voter turned its record into a later clock, and the leader took the lower median of the clocks. The record's name also depends on the peer URLs.
- **Fix.** A vote carries the recorded revision too, and the leader applies the highest one to the median clock. A restored member also reads its machine's records of other peer URLs.
  So the jump exceeds the lost history if any voter of the first election has read a record. This file first called that certain if a majority keeps its machines, which a model tester refuted ([bug 1892](bug-1892-skipped-revision-records.md)).
  A machine also contributes nothing if it runs 0.5.0, or had not applied that revision.
- **Rejected.** The highest clock instead of the median: one wrong clock would raise the revision for good, and a slow clock makes its member record every revision and report a later time.
  A record is a revision that was served, though not always to the clients of this cluster ([bug 1891](bug-1891-record-of-unrelated-cluster.md)).
- **Cost.** A vote uses a field that 0.5.0 leaves at 0 and ignores. One record of another cluster could put a restore or a reboot ahead of the clock, which was bug 1891.
- **Tests.** `backup.TestRestoreBesideANewMachineExceedsAHistoryAheadOfTheClock` and `backup.TestRestoreAtANewPeerURLExceedsAHistoryAheadOfTheClock`. The model and the simulator have no host records.
