# Bug 1682: two writers replaced each other's unreadable full backups without end (fixed)

- **Found by** a model tester, as a regression of bug 1570's fix. A gateway refused every download of a full backup, and two writers stored 13 in 104 s. No release has it.
- **Cause.** The bound of two unreadable uploads applied only while the last full backup was the writer's own.
- **Fix.** After an unreadable upload of its own, a writer replaces no unreadable full backup before `--full-every`, whoever wrote it.
- **Test.** `archive.TestWriterWithUnreadableUploadReplacesNoUnreadableFullOfAnother`.
