# Bug 770: the return to etcd's kept directories repeated revisions

**Found by** a model tester, who followed the migration in `docs/backup.md` and then its way back.

**Symptom.** An open watch missed etcd's first write without an error, in 3 of 3 runs.

**Cause.** etcd reused the revisions that the watch had seen on steadykv.

**Fix, test and cost.** Those of [bug 762](bug-762-going-back-repeats-revisions.md): restore the snapshot with a bump beyond steadykv's last revision. CI checks that rule only with steadykv's releases.
