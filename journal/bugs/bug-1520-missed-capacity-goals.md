# Bug 1520: an overload or a flood gets less than 0.9 of the capacity (open)

- **Found by** a model, in benchmarks. [overload-capacity.md](../overload-capacity.md) has the runs, the cause as far as it is known, and the attempts.
- **No test in CI.** Each goal is a ratio of two rates that the members' CPU time limits. The simulator charges none for handling or rejecting a call, and on shared CPUs the capacity itself varies by more than the miss: 95,000-160,000 writes/s even on an idle machine.

These show the overload, [the flood](../floods-full-size.md) and [the fleet at three times its load](../fleet-disruptions.md), on 32 idle CPUs.

```sh
taskset -c 15-31 steadykv-bench overload --lean-client --baseline-fsync --data-root /dev/shm --value-size 256 --member-cpus 0-2,3-5,6-8,9-11,12-14 \
  --keys 200000 --watches 30000 --leases 4000 --write-rate 20000 --read-rate 4000 --rates 170000,340000,700000 --warmup 2s --duration 4s
taskset -c 23-31 steadykv-bench flood --member-cpus 0-2,3-5,6-8,9-11,12-14 --proxies 2 --proxy-cpus 15-18,19-22 --keys 300000 --share-cluster \
  --kinds lists,small-puts,transactions,large-puts,grants --duration 6s --warmup 3s --lean-client --baseline-fsync --data-root /dev/shm
steadykv-bench fleet --shape 40000x2 --keys 200000 --data-root /dev/shm --duration 6s --warmup 4s --compaction-interval 20s --generator-memory 80 --windows overload
```
