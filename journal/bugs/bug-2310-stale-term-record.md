# Bug 2310: a stale host record made all members discard an acknowledged write (fixed)

- **Found by** a model tester, in a fix of [bug 104](bug-104-recovery-reuses-revisions.md). No release has it.
- **Symptom.** A cluster was upgraded, returned to its old volumes with 0.5.0, and was upgraded again. A crash of all members then lost the last write. A rollback with a term ahead of the clock did the same.
- **Cause.** Each machine recorded where committed terms began, and members discarded the entries that such a term had overwritten. Close terms counted as one history, but a record outlives a rollback, and terms can repeat.
  The commit index on disk lags the acknowledgement, so the write looked uncommitted.
- **Fix.** The discard and the record are removed. The record cannot name the entry that it excludes, because its machine never received that entry.
- **Cost.** Bug 104 is open again for copies of data volumes.
- **Test.** `faults.TestCrashAfterAnAbandonedUpgradeLosesNoWrite`.
