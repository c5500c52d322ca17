# Scale

These figures describe the commits that they name. The manual has the [latest ones](../../docs/performance.md).

The goal is five times the [reference load](benchmarks.md#method), and it is missed. With 256 B values, five members on one machine keep the latency promise at
**twice** that load, except in a run in which the hypervisor withheld 10% of the CPU time ("steal time").

## One machine

Each row has three runs of 60 s at commit `0be5d97`, on the [benchmarks' machine](benchmarks.md#method). Times are in ms. A factor of 3 means
6 million keys, 45,000 writes/s, 900,000 watches and 120,000 leases.

```sh
bin/steadykv-bench faults --scale FACTOR --value-size 256 --faults disk-stall,loss --roles leader --warmup 3s --cooldown 2s --compaction-interval 60s
```

| Factor | Fault on the leader | Write p99 | Worst second | Read p99 | Watch p99 | Cores, members + generator | Peak RSS, GB |
|---|---|---|---|---|---|---|---|
| 2 | `disk-stall` | **124**, 46, 73 | 270, 182, 238 | 88, 32, 54 | 162, 65, 99 | 11.1-11.8 + 9.4-9.7 | 3.0 |
| 2 | `loss` | 62, 31, 31 | 203, 129, 133 | 46, 24, 22 | 80, 39, 40 | 12.0-12.9 + 9.3-9.4 | 3.2 |
| 3 | `disk-stall` | **918, 188, 160** | 1,294, 352, 287 | 274, 121, 123 | 1,786, 229, 225 | 13.6-13.8 + 11.4-11.5 | 4.2 |
| 3 | `loss` | **291, 291, 133** | 631, 614, 422 | 266, 197, 118 | 426, 381, 410 | 14.3-14.6 + 11.5-11.8 | 4.5 |

Steal time averaged 10, 2 and 1% at a factor of 2, and at most 2% at 3. Each run had one leader change, and no wrong answer, lost lease or moved watch stream.
Only the first `loss` run at a factor of 3 failed writes: 198 were refused. At that factor, the members and the generator use 25 to 26 of the machine's
32 CPUs. Higher factors were not run on it.

## Three, five and seven voters

Three runs each, on the same machine and commit. No write failed. Steal time was 5% with three and five voters, and 2% with seven.
More voters share the clients' work, so the larger quorum adds CPU time but no latency here.

```sh
bin/steadykv-bench run --members COUNT --baseline-fsync --keys 500000 --value-size 256 --warmup 3s --duration 15s --runs 3
```

| Voters | Write p50 | Write p99 | Cores per member | Cores in all |
|---|---|---|---|---|
| 3 | 8.4-11.0 | 71, 24, 17 | 1.9-2.2 | 5.9-6.1 |
| 5 | 9.1-9.7 | 21, 18, 15 | 1.5-2.0 | 8.2-8.5 |
| 7 | 8.6-8.8 | 17, 21, 15 | 1.3-2.1 | 10.6-10.7 |

## Separate machines

Only [earlier commits](../scale.md) were measured on separate machines.

## Moved watch streams

A member that lags by 500 ms ends its watch streams, and the other members replay their history, on about one processor each. The streams can all
resume on one member, and [return](../../docs/clients.md) only gradually after the recovery. If that member has no idle processor, their events are [seconds late](../watch-delivery.md#seeks).
