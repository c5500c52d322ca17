# Bug 2561: `backup verify` passed although an earlier timeline had lost its full backup (narrowed)

- **Found by** a model tester of the operator's tools.
- **Symptom.** The first or second of three timelines lost its only full backup. `backup verify` passed, and none of that timeline's states could be restored.
- **Cause.** The fix of [bug 2220](bug-2220-timeline-without-full-backup.md) checked only the latest state.
- **Fix.** A timeline without a full backup is a fault if it lies between two that have one, unless it ran beside another.
- **Cost.** A timeline that ended before its first full backup looks the same, and is as unrestorable. `backup verify` then fails until that is deleted or expires. It lists the location once more.
- **Open.** The oldest timeline is not reported. Retention removes an expired one's full backups first, so the report would fail each `backup verify` that runs during such a removal.
- **Left to try.** Retention could mark a timeline before it removes it.
- **Tests.** `archive.TestVerifyReportsALaterTimelineWithoutAFullBackup`, and the expected failure `TestVerifyReportsTheOldestTimelineWithoutAFullBackup`.
