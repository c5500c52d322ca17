# Bug 1516: events are late for a second if a member dies beside a slow leader at the target load (open)

- **Found by** a model, in benchmarks. [fleet-disruptions.md](../fleet-disruptions.md) has the runs, the cause as far as it is known, and the attempts.
- **No test in CI.** The delay is the CPU time that the survivors need to resume 300,000 watches beside 75,000 writes/s. The simulator charges no CPU time for that work, and the real load needs 32 idle CPUs and about 70 GB of memory.

The worst second of the watches shows it; see [the runs](../watch-resumption.md#result).

```sh
steadykv-bench run --network namespaces --data-root /dev/shm --scale 5 --value-size 256 --duration 10s --warmup 3s --cooldown 0s --baseline-fsync \
  --lean-client --compaction-interval 20s --fresh-clusters=false --faults disk-stall:leader+dead,loss:leader+dead
```
