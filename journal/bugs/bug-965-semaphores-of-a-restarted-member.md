# Bug 965: a member that restarted within its process had one slot for scans, handshakes and bcrypt (fixed)

- **Found by** a model that read every use of `GOMAXPROCS`. The effect on throughput was not measured.
- **Cause.** The API sized these semaphores by `GOMAXPROCS`, which follows the load. It is 1 after the idle second that follows a disk failure.
- **Fix.** They use `processors.GetSizingCount`, the count at the start of the process.
- **Test.** `processors.TestSizingCountIgnoresTheQuietState`.
