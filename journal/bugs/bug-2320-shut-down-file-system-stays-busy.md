# Bug 2320: a member kept a file system busy that had shut down

**Found by** a model tester. The fix of [bug 749](bug-749-failing-syncs-stop-forwarding.md) caused it, and no release has it.

**Symptom.** A follower's ext4 shut down. `umount` failed, and a mount after `umount -l` reused the dead superblock, so the member never recovered.

**Cause.** The member postponed its restart, with its files open, until a sync worked. No sync could work until it had closed them.

**Fix.** It postpones the restart only while an existing file still opens. With the tester's script it was ready 1 s after the mount, after both kinds of unmount.

**Cost.** Such a member forwards nothing, as in release 0.5.0. One whose files open but whose syncs fail keeps its volume busy, so status and the runbook say to stop it before an unmount.

**Test.** `faults.TestMemberRestartsWhileItsFileSystemIsShutDown`.
