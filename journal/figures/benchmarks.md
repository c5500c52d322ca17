# Benchmarks

These figures describe the commits that they name. The manual has the [latest ones](../../docs/performance.md).

This page has the reference load and catch-up. [Faults](faults.md) has the fault matrix, and
[performance](performance.md) has throughput, CPU and single operations beside etcd. [Scale](scale.md) has larger loads.

## Method

`steadykv-bench` starts a cluster of any etcd-compatible server, runs an open-loop load through stock clientv3 with all
endpoints, checks every answer and prints the figures last. Latency starts at the scheduled send time, and a failed
request counts as infinitely slow.

```sh
make build
bin/steadykv-bench run --baseline-fsync --faults none,disk-stall   # needs 32 cores, 40 GB of memory and 50 GB of disk
bin/steadykv-bench run --scale 0.02 --duration 10s                 # fits a laptop
```

Beyond about 30,000 writes/s, clientv3 takes so much CPU time that the figures describe the generator. `--lean-client` replaces it with a client that imitates its balancing
and retries, and checks the same answers. It needs 0.064 ms of CPU per write at 75,000 writes/s instead of 0.17 ms, has no TLS, and overstates latency by up to 1 ms.

| Reference load | |
|---|---|
| Data | 2 million keys, 8 GB; values of 0.4-20 KB that compress 1.95x with s2 and 2.75x with zstd |
| Requests | 15,000 compare-and-swap writes, 3,000 reads and one 5,000-key list a second, on Zipf-distributed keys |
| Watches | 300,000 narrow ones, and four wide ones with `prev_kv`; each write is delivered twice |
| Leases | 40,000 with a TTL of 30 s, each renewed every 10 s |
| Disks | Every sync takes an added 2 ms at p50 and 8 ms at p99 (`--baseline-fsync`) |

Five members and the generator shared the 32 vCPUs of one AMD EPYC virtual machine (125 GB, Linux 7.3), and one ext4 virtio disk. The commit is `0be5d97`.
Five members' history at a compaction interval of 5 minutes does not fit that disk, so long runs use a shorter interval or smaller values, as their
commands show.

## Faults and other clients

`faults` and `fleet` inject pauses, CPU quotas, IOPS caps, loss, delays and bandwidth caps from outside, so they work with etcd too. They need root,
iproute2 and nftables, and `--help` lists them.

```sh
steadykv-bench faults --faults slow-member --compaction-interval 1m --compact    # 24 rows on one cluster
steadykv-bench faults --faults delay-all=sweep:leader:compare                    # each severity, with and without the routing policy
steadykv-bench faults --faults cpu-quota=20%@2s/10s:leader+follower              # two members, for 2 s of every 10 s
steadykv-bench faults --faults slow-zone --zones 2,2,1 --zone-round-trip 2ms
steadykv-bench flood --scale 0.1 --kinds transactions --connections 2000         # beside a runaway client
steadykv-bench clients --faults loss-all,catch-up,rolling-restart                # Patroni, HAProxy and others, on steadykv and etcd
steadykv-bench faults --faults dead-member --proxies 8                           # through proxies; also --package, and --sidecars for `fleet`
```

Before each fault, the members forget earlier drains and handoffs, and every stream returns to its first member.
Delays come from a relay in the generator; a row shows `relay-lag` if that was over 5 ms late.

## Thirty minutes

Two runs at the reference load with a compaction every 5 minutes. The values have **a quarter of the reference size**, and compress 1.48x with s2.

```sh
bin/steadykv-bench run --baseline-fsync --duration 30m --warmup 10s --value-size 1000   # needs 60 GB of disk
```

| Figure | First run | Second run |
|---|---|---|
| Writes, none failed of 27 million: p50, p99, maximum | 9, 23, 532 ms | 9, 32, 199 ms |
| Seconds of 1,800 with a write p99 over 100 ms, and the worst | **7**, 406 ms | **4**, 147 ms |
| Reads, watch delivery: p99 | 9, 25 ms | 15, 34 ms |
| Leader changes, wrong answers, lost leases, restarted streams | 0 | 0 |
| Resident memory of the largest member from the tenth minute on, when the history is complete | 3.70-3.76 GB | 3.70-3.77 GB |
| Peak of its data directory in each later five minutes | 11.0, 11.8, 11.8, 11.8 GB | 10.9, 11.7, 11.9, 12.0 GB |
| Disk bytes per user byte, with checkpoints and cleaning | 1.17 | 1.18 |
| CPU of five members per write, with trimming and cleaning | 0.64 ms | 0.63 ms |
| Steal time: mean, and worst 5 s | 3, 17% | 5, 33% |

Memory and disk use are flat. **The goal of no second over 100 ms is missed.** Three of the 11 slow seconds followed
[the first compaction that removes history](../log-as-store.md#the-first-trim-delays-the-applier), and the others coincided with steal time of 5% or more.
The goal of 1 disk byte per user byte is for the larger, more compressible reference values.

With values of the reference size and a compaction every 45 s, the [fault matrix](../fault-runs.md#release-020) used 0.61 to 0.79 ms of CPU per write.
The largest directory reached 12.0 GB in clusters that ran for about nine minutes.

## Catch-up

A follower returns with an empty disk over a link that tbf limits, and is killed with SIGKILL every 40 s. The data set, the load and the link
(5 MB/s) are a tenth of the reference, so the time is comparable to 8 GB at 50 MB/s. This is one run, and the command needs root.

```sh
bin/steadykv-bench catch-up --scale 0.1 --link-rate 5000000 --baseline-fsync --compaction-interval 90s --empty-disk
```

| Voter after | Kills | Received | Link use | Peak disk use, relative to peers | Write p99 | Failed writes |
|---|---|---|---|---|---|---|
| 69 s | 1 | 328 MB | 95% | 0.65 | 21 ms | 31 |

The run had no leader change and ended with equal hashes. After one more kill the member served again in 0.8 s.
A member whose link is slower than the compressed write rate [cannot catch up](../../docs/runbooks.md#steadykvmembernotserving), and its status says so.
[The journal](../catch-up-transfer.md#full-size) has earlier commits at full size, with old disks, incompressible values and 100 interruptions.
