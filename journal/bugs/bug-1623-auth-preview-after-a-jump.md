# Bug 1623: the preview of auth rejected a password change after an unapplied revision jump (fixed)

- **Found by** a model tester, as a regression of bug 1242's fix. `accept-unverified-disks` accepted a replaced password of root. No release has it.
- **Cause.** A jump raises the auth revision by more if the store revision is lower, and the preview's copy had store revision 1. Its auth revision ended too high, so the guard of a second password change failed.
- **Fix.** Before a configuration entry, the copy takes the applied store revision, and at least the auth revision.
- **Limit.** In a cluster with fewer writes than auth changes, the preview's auth revision ends too low. It can then accept a change that lost a race with a change of its caller's rights.
- **Test.** `state.TestPreviewAuthFollowsAnUnappliedRevisionJump`.
