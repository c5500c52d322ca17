# Bug 1332: the test of a paged-out executable waited for read-ahead (fixed)

**Found by** a model that ran CI in a fresh clone on a busy machine.

**Symptom.** `TestPagedOutExecutableIsReadFromTheLimitedDisk` saw no major fault of etcd in 60 s, and passed six later runs.

**Cause.** Linux counts a major fault when it ends. A fault reads the whole read-ahead window, 2,560 KiB on the loop device, with one request for each uncached run of pages,
and the test permits one request a second. With large folios the runs are few, and the first fault took 1-5 s in 24 runs. On a machine with fragmented or scarce memory the cache has single pages and holes.

**Reproduction.** The executable was copied with `dd bs=4k`, and every other page was dropped with `POSIX_FADV_DONTNEED` before the fault. On busy processors, 9 of 16 runs then took over 60 s with their set-up,
and one failed with CI's message. The state of the cache in CI's run was not recorded, so that it had this cause is an inference.

**Fix.** The test turns off the read-ahead of its loop device, so a fault is one request. Its limits and assertions are unchanged. With the same holes and load, 16 of 16 runs passed in 8-18 s.
The benchmark's fault keeps the read-ahead, so that its figures stay comparable.

**Rejected.** Waiting for the start of a read would let the test's request race with the eviction.

**A second failure.** When the test was skipped just after etcd's start, `umount` failed with `target is busy` in 4 of 7 runs, although etcd had been killed and awaited.
The kernel probably still held its executable. The file system is now detached lazily.
