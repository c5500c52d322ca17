# Bug 660: one start made an export forget the deleted last segment

- **Found by** a model tester who checked the fix of bug 119.
- **Symptom and cause.** The start said "stale" and rewrote `last-segment`. The export ignored that verdict, and had 20 of 26 revisions without a `Missing:` line.
- **Fix.** An export of a directory whose recorded status is stale has a `Missing:` line, and needs `--allow-incomplete`.
- **Cost.** So does that of a new member that is not promoted yet.
- **Test.** `TestExportReportsDeletedLastSegment` in `internal/storage/backup`.
