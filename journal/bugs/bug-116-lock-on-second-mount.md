# Bug 116: the directory lock did not reach a second mount

Found by a model tester (contracts with the operating system).

**Symptom.** On two FUSE mounts of one volume, two processes of a one-member cluster both served, and half of the acknowledged keys were lost.

**Cause.** The lock was `flock` on the directory. FUSE and NFS pass only the locks of regular files to their server.

**Fix.** A member, a restore and an export also take a record lock on the empty file `lock`. The lock of the directory stays, because releases
0.2.0 and 0.3.0 take only that one; on a second mount they remain invisible. An export takes a shared lock and creates no file.
A directory of etcd or of a later release is refused before the file is created. A file system that shares no locks cannot be protected.

**Tests.** `TestLockReachesSecondMount` and `TestLockExcludesProcessWithoutLockFile` in `internal/storage`.
