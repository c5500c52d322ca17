# Bug 317: backups fail while a value is lost (open)

Found in the project's records.

**Symptom and cause.** A backup needs every current value, so it fails with `DataLoss` and the key's name while one is damaged on every member.

**Why it stays.** A backup promises every acknowledged write, and no member has this one, so no file can keep that promise. The file could mark the value
as lost, but the `Snapshot` call cannot report a partial result: `etcdctl snapshot save` would succeed, and a rotation would then replace the older
backups that hold the only copy. Backups work again once the key is put or deleted, and `snapshot export --allow-incomplete` saves the rest.

**Not reproduced.** At 0.2.0 a backup from a backfilling member with 40,000 leases failed. It was repeated with three members, 40,000 leases of one key
each and 150 MiB of history, through a wiped member that backfilled over 24 Mbit/s. Both runs of `etcdctl snapshot save` succeeded, and
`snapshot status` showed all leases and versions. The cause at 0.2.0 is unknown.

**Test.** `TestBackupSucceedsWhileAValueIsLost` in `internal/storage/backup`, expected to fail.
