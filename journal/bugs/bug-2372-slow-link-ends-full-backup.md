# Bug 2372: a slow link to S3 still ends a full backup (narrowed)

- **Found by** a model tester, who tried the fix of [bug 1323](bug-1323-small-mismatches.md) with SeaweedFS behind a throttling proxy.
- **Symptom:** at 150 and 220 kB/s, the member ended a backup of 400 MB after a minute. At 100 and 220 kB/s, the writer gave up one of 70 MB after five minutes. At 8 MB/s the larger one was written.
- **Cause:** the upload paces only the compressor's output. The compressor takes its input in jobs of 16 MiB, and only after it has written a whole job. Only that input reset `transfer.storeTimer`, so the timer also fired while the queued jobs drained.
- **Fixed:** each read by the destination resets that timer. 70 MB at 220 kB/s were then written and verified in 325 s. Test: `archive.TestStoreTimeoutRestartsAtEachReadByTheStore`.
- **Open:** the member still ends a larger backup. No fix was tried, for lack of time. It needs smaller jobs or a compressor without them, whose cost in size and speed must be measured.
  Test: `backup.TestCompressorReadsInputWhileItsOutputIsUploaded`, an expected failure.
