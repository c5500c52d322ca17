# Bug 317: no backup could be taken while a value was lost

Found in the project's records.

**Symptom and cause.** A backup needs every current value, so it fails with `DataLoss` and the key's name while one is damaged on every member.

**Why it must still fail.** A backup promises every acknowledged write, and no member has this one. If the command succeeded, a rotation would replace the older backups that hold the only copy.

**Fix.** The member sends a whole compact backup without the lost keys, compacted after their last writes, and then ends the call with `DataLoss` and their names.
`steadykv snapshot save` verifies the file, keeps it as `FILE.incomplete`, and exits with an error. Earlier clients see only the error.

**Limit.** `etcdctl snapshot save` keeps no file after an error. A continuous backup goes on with increments, and takes its next full backup once the key is put or deleted.

**The first failure.** A member omits only the values that it has already tried to read, so a value that was evicted from memory failed one backup without a file.
`snapshot save` now repeats a download that ends so, up to 8 times. `TestBackupThatDiscoversALostValueKeepsTheOtherKeys` produces that first error with a relay, because a test member evicts nothing.
The member reads all other values first, so one repetition covers any number ([bug 2402](bug-2402-backup-with-many-lost-values.md)).

**Not reproduced.** At 0.2.0 a backup from a backfilling member with 40,000 leases failed. It was repeated with three members, 40,000 leases of one key
each and 150 MiB of history, through a wiped member that backfilled over 24 Mbit/s. Both runs of `etcdctl snapshot save` succeeded, and
`snapshot status` showed all leases and versions. The cause at 0.2.0 is unknown.

**Test.** `faults.TestBackupWhileAValueIsLostFailsAndKeepsTheOtherKeys`. It replaces `TestBackupSucceedsWhileAValueIsLost`, which demanded a success.
