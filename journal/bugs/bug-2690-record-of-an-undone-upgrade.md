# Bug 2690: the host record of an undone upgrade compacts the history at a power loss (open)

- **Found by** a model developer, in the output of the script of [bug 2611](bug-2611-rise-past-a-late-voter.md). The second fix of [bug 2120](bug-2120-rollback-to-version-3.md) caused it. No release has it.
- **Symptom.** An upgrade is undone with volume snapshots, and 0.4.0 serves. The members next start the new release after a power loss, and stay in cluster version 3.
  The revision went from 4 to 42,391,264,227, by the entry that also compacts. No data is lost. A rolling second upgrade renews the records, and avoids it, as does deleting them.
- **Cause.** Release 0.4.0 does not renew the record, nor does a voter that stays down while 0.5.0 serves ([bug 2714](bug-2714-absent-voters-stale-record.md)), so the rollback is handled late. Since [bug 2614](bug-2614-only-the-leaders-record.md), one voter's record is enough, unless it has a jump.
- **Failed attempt.** A member ignored its record if it had committed an entry of a later term. That passed a unit test, and changed nothing on real members in 4 of 4 runs:
  0.4.0 skips no terms, so it served in term 2, and the record had a term of the clock. The core then has the inputs of a rollback to a later snapshot of 0.4.0.
- **Left to try.** Compare the record's time with that of the last write in the data directory. A copy need not preserve file times, so that could hide a rollback. It has not been built.
- **Test.** `raft.TestPowerLossAfterAnUndoneUpgradeKeepsTheHistory` is the expected failure.
