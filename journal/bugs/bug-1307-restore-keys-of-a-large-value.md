# Bug 1307: `restore-keys` could not restore a value above 2 MiB (fixed)

- **Found by** a model tester.
- **Symptom.** Every run failed at that value, although the cluster had accepted it.
- **Cause.** The client kept clientv3's limit of 2 MiB, and the comparison made each request larger than the put that it repeats.
- **Fix.** The cluster's limit applies, and a put that is too large with its comparison follows the comparison instead.
- **Test.** `backup.TestRestoreKeysRestoresLargestAcceptedValue`.

[Bug 1212](bug-1212-restore-keys-shares-revisions.md) has the change that it shares with other bugs.
