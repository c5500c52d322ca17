# Bugs 1212, 1306 and 1307: `restore-keys` left informers stale, and could not always finish (fixed)

- **Found by** model testers, and 1306 by a model reviewer too.
- **Symptoms.** After a restore of 3,000 pods, kube-scheduler lacked up to 87 (1212). Under a limit of keys, bytes or a rate, every run failed (1306), as it did at a value above 2 MiB (1307).
- **Causes.** 100 keys shared a revision. kube-apiserver ends a slow watch between two events, and the informer resumes after their revision.
  Deletes came last, and any rejection ended the run. The client kept clientv3's limit of 2 MiB, and the comparison made each request larger than the put that it repeats.
- **Fix.** Each key is one transaction, with up to 512 or 16 MiB in flight. Deletes come first. A request that a rate rejects is repeated.
  Puts that a limit of size rejects are repeated in another pass, while a pass has any success, because other puts may have shortened values. Sorting by growth was rejected: limits count compressed bytes, which only a member knows.
  A put that is too large with its comparison follows the comparison instead. A page of the listing is halved if it is too large, and no longer needs one revision, which a compaction could take from a slow listing.
- **Cost.** A concurrent write to a key of nearly `--max-request-bytes` can be overwritten unnoticed. The time did not rise: 100,000 keys of 1 KB took 5.0, 4.7 and 4.3 s,
  alternating with 5.1, 5.8 and 5.4 s for 0.5.0, on three members of one busy machine.
- **Tests.** `backup.TestRestoreKeysGivesEachKeyItsOwnRevision`, `TestRestoreKeysFinishesUnderEachLimit` and `TestRestoreKeysRestoresLargestAcceptedValue`.
