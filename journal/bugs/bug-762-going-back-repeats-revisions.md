# Bug 762: the documented ways back repeated revisions

**Found by** a model tester, who returned to 0.2.0 from a backup as `docs/upgrade.md` said, and suspected the same of the return to etcd.

**Symptom.** An open watch missed the first write without an error. It did so too when etcd started on its kept directories; after a migration with the default bump, it received nothing more.

**Cause.** Neither page said that revisions go back. Release 0.2.0 and `etcdutl` have no default bump, and only those programs run after the return, so no code of this release can prevent it.

**Fix.** One procedure in `docs/backup.md`: restore with `--mark-compacted` and a bump of 10^12 plus the last revision. Kept directories need all clients stopped.
A fixed bump of 10^12 was tried, and the watch still missed a write, because the migration had added as much.

**Test.** `upgrade.TestRollbackFromBackupEndsWatchesAsCompacted`, with both releases; without the two flags it fails for 0.2.0. The test module has no `etcdutl`, so the
return to etcd 3.7 was run by a script on three members, once after a migration with each bump. Both watches ended as compacted.

**Cost.** Two more flags, and Kubernetes relists.
