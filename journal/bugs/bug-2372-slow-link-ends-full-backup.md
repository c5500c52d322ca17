# Bug 2372: a slow link to S3 ended a backup

- **Found by** a model tester, who tried the fix of [bug 1323](bug-1323-small-mismatches.md) with SeaweedFS behind a throttling proxy.
- **Symptom:** at 150 and 220 kB/s, the member ended a backup of 400 MB after a minute. At 100 and 220 kB/s, the writer gave up one of 70 MB after five minutes.

Four buffers hid the upload's progress from the two timeouts:

| Buffer | Fix | Test |
|---|---|---|
| The compressor's queued output, during which nothing reset the writer's timer | Each read by the destination resets it | `archive.TestStoreTimeoutRestartsAtEachReadByTheStore` |
| The last two parts, or an object of one request, which are sent after the last read. By the code, an increment of 16 MiB needed 560 kB/s | `S3.Put` reports what it sends | `archive.TestUploadReportsProgressAfterTheContentHasEnded` |
| The compressor took its input in jobs of 16 MiB | Jobs of 1 MiB, through a window of 256 KiB | `backup.TestCompressorReadsInputWhileItsOutputIsUploaded` |
| gRPC grows its window to 16 MiB, and renews it by quarters | The writer's window is 4 MiB | None |

**Cost.** 200 MiB of the benchmark's values compress to 0.34% more at 256 bytes each, and 0.16% more at 4 KiB. Values that repeat at a distance of over 256 KiB lose more.
Three alternating runs on a busy machine took 0.82-1.21 s before and 1.00-2.16 s after for the small values, and 0.53-1.30 s and 0.54-0.72 s for the large ones.
A writer receives at most 4 MiB in one round trip to its member. Earlier releases read the files.

**Limit.** A member must see 1 MiB read in a minute, which is 17 kB/s. The window of a forwarding member can raise that to 70 kB/s. Both figures are computed.
