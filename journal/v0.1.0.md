# v0.1.0: the first working cluster

The tag is commit `4d63de0`. Later versions are measured against it with

    make build && bin/steadykv-bench run --baseline-fsync --faults none,disk-stall

Reference load, 60 s, one run each. Five members and the generator shared 20 to 24 vCPUs and one disk of a 32-vCPU machine, while
builds and tests used the other vCPUs. No run had a wrong answer or a lost lease. "External" is a separate fault injector that runs each
member in a network namespace and delays its system calls with seccomp.

| Commit | Injection | Fault | Write p50 / p99 (ms) | Worst second (ms) | Failed writes | Leader changes | CPU per write (ms) |
|---|---|---|---|---|---|---|---|
| 15473b8 | Delay layer | None | 9.1 / 21.2 | 79 | 0 | 0 | 0.61 |
| 15473b8 | Delay layer | Leader stalls 1 s in 3 | 9.5 / 18.7 | 38 | 0 | 1 | 0.62 |
| 15473b8 | External | Leader stalls 1 s in 3 | 11.1 / 20.7 | 53 | 0 | 1 | 0.65 |
| 15473b8 | External | None | 11.0 / **failed** | failed | **29,594** | 0 | 0.67 |
| 4d63de0 | External | None | 10.4 / 19.2 | 47 | 0 | 0 | 0.69 |

Resident memory was 5.7 GB for each member, and each wrote 0.65 bytes for each user byte.

The failed run is why the tag is not on 15473b8. Commits were slow on all members for some seconds, and the window of
writes in flight turned that into shed writes ([serving-modes.md](serving-modes.md#overload)). The stall did not recur in the next
run, so that run does not prove the fix; a stall of the one shared disk would still break p99.

An earlier 30 s run, at a load average of 40 to 60 from other jobs, had a p99 of 190 ms healthy and 94 ms with stalls.

## Why the first figures were hard to get

`nice` had no effect, because the kernel groups processes by session and shares the CPUs between the groups. Pinning the
measurement and the other jobs to different CPUs worked. What remains is a sync of 64-128 ms about once in three minutes, on all members
alike, which points to the device; it sets the worst second of a healthy run.
