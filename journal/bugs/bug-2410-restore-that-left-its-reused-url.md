# Bug 2410: restored members serve beside the old cluster after their cluster has left the reused URL (fixed)

- **Found by** a model tester of the fix of [bug 2380](bug-2380-clone-at-a-former-peer-url.md), who also proposed this fix. 0.5.0 has the same split, as part of bug 852.
- **Symptom.** The restored member at the reused peer URL was moved or removed. After a return to the old cluster, both clusters acknowledged writes (5 of 5 runs).
- **Cause.** `isHiddenFrom` looked for a common URL only among the initial members that are still listed.
- **Fix.** It compares with the restored cluster's first configuration.
- **Test.** `backup.TestMissedRestoredMembersStopAfterReturnWithoutConflictFile`, with a removal.
