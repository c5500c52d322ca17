# Bug 1522: under some faults, clients miss their latency goals (open)

- **Found by** a model, in benchmarks. [package-matrix.md](../package-matrix.md) has the runs, the cause as far as it is known, and the attempts.
- **No test in CI.** The goals are a p99 of 100 ms and a worst second of 250 ms through the kernel's TCP, under real CPU quotas and caps. The simulator has neither, and a busy machine misses both goals without a fault.
  The failed calls and late watches of the same faults have expected failures: [bug 412](bug-412-loss-on-all-links.md) and [bug 413](bug-413-starved-member.md).

The first two commands are for [stock clients](../stock-matrix.md), and the last for [the proxy](../package-matrix.md), or with `--package` instead of `--proxies 8` for the Go package. They need reserved CPUs.

```sh
steadykv-bench faults --keys 50000 --data-root /dev/shm --warmup 7s --duration 6s --cooldown 0s --compact --faults cpu-quota=20%:leader+follower
steadykv-bench fleet --shape 15000x5 --keys 50000 --data-root /dev/shm --warmup 7s --duration 6s --compact --windows cpu-quota=20%:leader+follower
steadykv-bench faults --scale 0.5 --keys 30000 --watches 15000 --leases 10000 --agents 200 --data-root /dev/shm \
  --warmup 4s --duration 3s --cooldown 0s --fresh-clusters --roles leader,leader+follower --faults cpu-quota=10% --proxies 8
```
