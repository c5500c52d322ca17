# Bug 2402: `snapshot save` left no file if it discovered many lost values

**Found by** a model tester that read the fix of bug 317.

**Symptom.** 45 superseded values were corrupted on every member. All 9 downloads failed, and no file remained. A second `snapshot save` succeeded.

**Cause.** A member omits only the lost values that it has already read. Each download discovered about three, and the command stops after 8 retries.

**Fix.** A member whose backup meets a corrupted value that no peer supplies reads all other values before it reports that. The next attempt omits them all.
That covers etcd's format and the full backups of `backup run` too. More retries in the command would have cost one download for every few values.

**Cost.** The failed attempt lasts for one more read of the store.

**Test.** `TestBackupThatDiscoversManyLostValuesLeavesAFile` in `test/faults`.
