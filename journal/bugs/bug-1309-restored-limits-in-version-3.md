# Bug 1309: a restored cluster in version 3 could not return to 0.4.0 (fixed)

- **Found by** a model tester, with real processes.
- **Symptom.** The status showed cluster version 3, but release 0.4.0 rejected the data directory.
- **Cause.** The restored state had fields that only a later checkpoint format holds: the pending jump, and a backup's limits. The fix of [bug 1203](bug-1203-restore-lowers-the-revision.md) removed the first.
- **Fix.** A member whose restored state has limits, or owners of leases, forms no cluster below version 4. Its error names the flag, and the procedure that returns to 0.4.0.
  Such a backup is from version 4 or later, so the refusal cannot hit a restore during the trial of an upgrade from 0.4.0.
- **Rejected.** Dropping the limits would lose part of a backup unasked. A cluster that 0.5.0 has already formed in this way still starts, and still cannot return.
- **Test.** `backup.TestBackupWithLimitsFormsNoClusterAtVersion3`.
