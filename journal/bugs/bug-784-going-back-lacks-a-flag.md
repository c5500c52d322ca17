# Bug 784: the documented return to etcd lacked a flag

**Found by** a model tester who followed the fix of bug 770.

**Symptom.** `etcdutl snapshot restore` refused the command as written.

**Cause.** Unlike steadykv's restore, it needs `--initial-advertise-peer-urls`.

**Fix.** `docs/backup.md` names that flag.

**Test.** None in CI, which has no `etcdutl`. The tester's run succeeded with the flag.

**Cost.** None.
