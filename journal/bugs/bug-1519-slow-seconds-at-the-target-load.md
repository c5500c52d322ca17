# Bug 1519: a few seconds in 30 minutes have a write p99 over 100 ms at the target load (open)

- **Found by** a model, in benchmarks. [collection-stalls.md](../collection-stalls.md) has the runs, the cause as far as it is known, and the attempts.
- **No test in CI.** It showed in 5 of 1,800 seconds, during garbage collections of members with 7 GB each. The simulator has no collector, the run is longer than all of CI, and a busy machine causes such seconds by itself.

The seconds with a write p99 over 100 ms show it, on 32 idle CPUs. The run has not been repeated since collections got more processors.

```sh
steadykv-bench run --data-root /dev/shm --scale 5 --value-size 256 --duration 30m --baseline-fsync --lean-client --compaction-interval 60s
```
