# Bug 315: a frozen marker directory stopped the process

Found by a model tester (contracts with the operating system).

**Symptom.** With `--marker-dir` on a frozen file system, the member answered nothing.

**Cause.** The marker was memory-mapped, and stored under a mutex that the consensus loop takes. A goroutine in a page fault also cannot be stopped for a garbage collection.

**Fix.** The log writer stores the marker with `pwrite`, outside that mutex, so the stall counts as one of the disk. A stop token's revocation is stored before the write that holds the token. The file's layout is unchanged.

**Cost.** One system call for each sync.

**Test.** `TestAppendDoesNotWaitForTheMarker` in `internal/storage`. `TestFileMarkerKeepsLayoutOfFirstRelease` checks the same bytes in the file instead of the mapping.
