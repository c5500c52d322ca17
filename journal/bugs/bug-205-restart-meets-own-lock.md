# Bug 205: a restart exited on its own lock

Found by a model tester (contracts with the operating system).

**Symptom.** After slow failing syncs a member exited with `locked by another process`.

**Cause.** `Stop` waits 5 s for the disk and then leaves the directory open, so the restart met its predecessor's lock.

**Fix.** A restart inside one process repeats the open until the lock is free, and status shows the error. A first start still refuses a locked directory.

**Test.** `TestRestartWaitsForLockOfPreviousMember` in `internal/node/member`.
