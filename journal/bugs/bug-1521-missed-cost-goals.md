# Bug 1521: the goals for CPU per write, backups, catch-ups and the latency of the proxy are missed (open)

- **Found by** a model, in benchmarks. [write-cpu.md](../write-cpu.md) has the runs, the cause as far as it is known, and the attempts.
- **No test in CI.** Every goal is a CPU time or a duration on given hardware, and no count stands for one. The CPU time of the same code [varied by 20%](../wakeups.md) between runs, and the proxy misses its goal by 0.2 ms.

The first command prints the CPU per write at the target load. The next two give the proxy's added p50, as in [its runs](../proxy-runs.md).
The last two time a backup and a catch-up for a comparison with 0.4.0; [the recorded figures](../bulk-transfer.md) are from one idle member with 10 million keys of 256 B.

```sh
steadykv-bench run --baseline-fsync --data-root /dev/shm --scale 5 --value-size 256 --lean-client --compaction-interval 20s --warmup 3s --duration 30s
steadykv-bench run --baseline-fsync --data-root /dev/shm --keys 400000 --duration 12s
steadykv-bench run --baseline-fsync --data-root /dev/shm --keys 400000 --duration 12s --proxies 8
time etcdctl snapshot save backup.db
steadykv-bench catch-up --keys 10000000 --value-size 256 --write-rate 0 --empty-disk --link-rate 10000000000
```
