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
- **Open.** Until that first read, a forwarded call reserves too little, though its peer bounds each response, and a write can commit before its response proves too large.
  `server.TestForwardedReadAfterARestartReservesTheUncompressedValue` and `quota.TestWriteWithOversizedResponseIsRefusedAfterARestart` are expected to fail; both pass if the value is read first.
  No fix was tried. One needs the length in the checkpoint, or a read of the local disk before such a call is proposed or forwarded, which a hung disk would block.
- **Tests.** `mvcc.TestRangeOfUnloadedValuesStaysWithinItsReservation`, `mvcc.TestPreviousValuesOnDiskAreMeasuredUncompressed` and `server.TestReadAfterARestartReservesTheUncompressedValue`.
  The tester's script now ends in `ResourceExhausted`. A member also survived a list, 12 concurrent pages and a delete with `prev_kv`, each just after a kill.
