# Bug 2402: `snapshot save` leaves no file if it discovers many lost values (open)

**Found by** a model tester that read the fix of bug 317.

**Symptom.** 45 superseded values were corrupted on every member. All 9 downloads failed, and no file remained. A second `snapshot save` succeeded.

**Cause.** A member omits only the lost values that it has already read. Each download discovered about three, and the command stops after 8 retries.

**Fix.** None was tried, for lack of time. The command could continue while each error names another value.

**Test.** `TestBackupThatDiscoversManyLostValuesLeavesAFile` in `test/faults`, an expected failure.
