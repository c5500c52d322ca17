# Bug 118: a killed restore was not refused

Found by model testers (operator's tools; leads).

**Symptom.** After an early SIGKILL the server served an empty store, and after a late one each member served alone. A restore that paused between its
two locks deleted the directory of a running server.

**Cause.** `incomplete` was written after the directory had been opened, and removed before the identity was written. That took a second lock, and the clean-up ran without one.

**Fix.** `storage.Creation` holds one lock from the first check to the clean-up. `incomplete` is the first file of the restore, before the backup is verified, and the last to be removed,
also in the clean-up. A missing directory is created under a temporary name with that file, and renamed. A restore that is killed before its first file cannot be told from one that never ran.

**Tests.** `TestInterruptedCreationIsRejectedOrComplete` in `internal/storage`, and `TestDirectoryIsLockedAndIncompleteInEveryPhase` in `internal/storage/backup`.

The late case of `kill_restore.py` ends in its set-up, because its read times out. A model tester's reading is that the completed restore now waits for its peers.
