# Page faults on a slow disk

## Problem

No request waits for a file operation, but the executable is a file too. When the kernel reclaims its pages, each one comes
back through the slow disk, and the whole process waits. Our disk faults were injected in `vfs`, which page faults do not pass,
so no test could see it. The `disk-pageout` fault now puts a member on a loop device with 20 IOPS and pages its executable out.

## Options

Five members, 300 writes/s, the fault on the leader for 12 s, one run each on a busy machine.

| Option | Write p99, ms | Worst second, ms | Failed calls |
|---|---|---|---|
| Nothing | failed | failed | 153, and 18 hung streams |
| `mlock` of the file mappings | 15.4 | 20.0 | 0 |
| Private copies of the file mappings, without `CAP_IPC_LOCK` | 22.5 | 57.9 | 0 |

`mlock` alone is not enough: the usual `RLIMIT_MEMLOCK` is 8 MiB, the executable maps 22 MB, and a container cannot raise the
limit. Copy-on-write faults turn the pages into anonymous memory, which needs no privilege and is never reclaimed without swap.
Copies are not shared between processes, so they are only the fallback.

The first version locked only the executable. A plain `go build` links libc, which each new thread runs, so it now covers
every private file mapping.

The heap is locked only where there is swap. `mlockall(MCL_FUTURE)` under a finite limit would turn a later allocation into a
crash on all members, so the member first sets a finite limit to 0, and the call then succeeds only with the capability.
The test machine has no swap, so that case is not measured.
