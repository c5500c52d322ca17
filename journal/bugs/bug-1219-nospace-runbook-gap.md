# Bug 1219: the `NOSPACE` runbook made a gap in a running backup (fixed)

- **Found by** a model tester who followed the runbook.
- **Symptom.** The writes of the last interval before the delete and the compaction were in no backup, and a new timeline began.
- **Cause.** A member holds the changes after an increment for 15 s. Above its quota it released them at once, and under `NOSPACE` it is always above its quota.
- **Fix.** Under the alarm and for 15 s after it, a member keeps the changes that a backup holds or reads. It had room for them under the alarm. The exception ends if its memory or disk use grows by another 1/32 of their quotas.
  Keeping them at any time was rejected: under frequent compactions, 15 s of history could then raise `NOSPACE`, so a backup would cost writes.
- **Cost.** While a backup runs, the runbook frees the space up to 15 s later. Writes resume at the disarm, as before.
- **Tests.** `backup.TestCompactionThatEndsNoSpaceLeavesNoGap` and `member.TestChangesOfBackupStayOnlyAfterAlarmAndWithoutPhysicalGrowth`.
