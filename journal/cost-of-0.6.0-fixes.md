# What the first fixes of 0.6.0 cost at the reference load

No cost was measurable. `92278abf` and release 0.5.0 (`51832636`) ran alternately, three times each, on an idle machine with 32 vCPUs and at most 1% of CPU steal.

```sh
steadykv-bench run --baseline-fsync --data-root /dev/shm --network namespaces --cooldown 0s --fresh-clusters=false \
  --compaction-interval 20s --warmup 5s --duration 15s --faults disk-stall:leader,loss:leader
```

| Fault on the leader | Figure | 0.5.0 | `92278abf` |
|---|---|---|---|
| Disk stalls | Write p99, ms | 23.6, 13.1, 13.2 | 12.8, 12.9, 12.9 |
| | CPU per write, ms | 0.56, 0.46, 0.48 | 0.44, 0.46, 0.46 |
| Packet loss | Write p99, ms | 42.5, 15.4, 14.0 | 16.9, 13.3, 15.5 |
| | CPU per write, ms | 0.57, 0.51, 0.52 | 0.50, 0.52, 0.51 |

The first run of 0.5.0 was also the machine's first, without a warm-up run. No run failed a call, lost a lease or had a wrong answer. The load uses neither auth, the proxy nor the Go package.
