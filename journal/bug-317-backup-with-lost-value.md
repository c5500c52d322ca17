# Bug 317: backups fail while a value is lost (open)

Found in the project's records.

**Symptom and cause.** A backup needs every current value, so it fails with `DataLoss` and the key's name while one is damaged on every member.

**Why it stays.** The `Snapshot` call cannot report a partial result, so a backup that succeeded would silently lack an acknowledged write. Backups work again once the key is put or deleted, and `snapshot export --allow-incomplete` saves the rest.

**Not tried.** The failure from a backfilling member with 40,000 leases, last seen at 0.2.0, was not reproduced for lack of time.

**Test.** `TestBackupSucceedsWhileAValueIsLost` in `internal/backup`, expected to fail.
