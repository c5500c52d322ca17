# Bug 117: a member outlived its data directory

Found by a model tester (failure reports of other systems).

**Symptom.** Members whose directories were deleted acknowledged writes for over a minute and passed `/readyz`. A member whose directory was
replaced by a restore overwrote a segment of the new one.

**Cause.** A sync of an unlinked file succeeds, and every new file was opened by path.

**Fix.** After each sync, the file's path must still name it; otherwise the sync has failed. Before and after each open, removal and rename, and in each
step of maintenance, the path of `lock` must still name the locked file; otherwise the member exits. It does not restart in its process, which would open the new directory.
If all members lose their directories they all exit, as they acknowledge nothing more anyway.

**Cost.** Two `stat` calls after each sync, and four for each open.

**Second fix.** The check and a change were two system calls, so a directory that was replaced between them lost one file. `vfs.NewAnchoredOS` now opens, creates, renames and removes
the paths below a locked directory relative to that lock's descriptor. It is the lowest layer, so the fault layers still see every call. `os.Root` was rejected, because `segments` may be a symbolic link to another disk.

**Limits.** Files that are overwritten in place keep their identity, and count as damage. `token-uses` is written by path after a check of the lock; its loss costs only logins.

**Tests.** `TestLostDirectoryEndsSyncsAndMaintenance` and `TestWriteToDeletedSegmentIsNotSynced` in `internal/storage`, and `vfs.TestChangeSparesDirectoryThatReplacesTheLockedOneAfterItsCheck`.
