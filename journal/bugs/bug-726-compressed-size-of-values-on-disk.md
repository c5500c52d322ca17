# Bug 726: one list of compressible values on disk ended a majority

- **Found by** a model tester, with cgroups of 2 GiB. 04687cf has it too.
- **Symptom.** One `etcdctl get --prefix` of 2 GB, stored as 0.4 GB, got a member OOM-killed. clientv3 repeated it on the next member.
- **Cause.** A value that was not resident counted with its compressed size. Bug 206 had fixed that only for backups.
- **Fix** (`mvcc/value_length.go`). An evicted or imported version keeps the uncompressed length in the field that had its address in memory, so the index does not grow.
  A reservation also counts the compressed copy that is read from the disk.
- **After a restart.** A checkpoint has no such length, and its format stays, so the first read of a value records it before decompressing. A Range or read-only Txn that exceeds
  its reservation frees everything and starts again (`api/reserved_read.go`). A write reserves again for its response. [Streams](bug-730-compressed-history.md) shorten their page.
- **Cost.** Such a first Range can read the disk twice. A read-only Txn can start again many times, because each repetition may reserve only an eighth more:
  one of 127 ranges read 4.3 times the bytes (55 MB instead of 13 MB). The compressed copy also counted toward the limit, which was [bug 742](bug-742-refused-after-restart.md).
- **Second fix (0.5.0).** Until that first read, a forwarded call reserved too little, and a write could commit before its response proved too large. Checkpoints of cluster version 4
  store the length, which costs one to three bytes for each version. A flag in each chunk's kind says so, because an export must decode a chunk without the header.
  The path above remains for history that a checkpoint of version 3 holds, until it is read or compacted.
  `server.TestForwardedReadAfterARestartReservesTheUncompressedValue` and `quota.TestWriteWithOversizedResponseIsRejectedAfterARestart` were expected failures before.
- **Tests.** `mvcc.TestRangeOfUnloadedValuesStaysWithinItsReservation`, `mvcc.TestPreviousValuesOnDiskAreMeasuredUncompressed` and `server.TestReadAfterARestartReservesTheUncompressedValue`.
  The tester's script now ends in `ResourceExhausted`. A member also survived a list, 12 concurrent pages and a delete with `prev_kv`, each just after a kill.
