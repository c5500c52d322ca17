# What the bug fixes cost the main job

Each bug's file has the cost of its own fix. This compares 04687cf with cf29831, which has all fixes but those of bugs 776, 777 and a part of 788.

    steadykv-bench faults --keys 400000 --compaction-interval 20s --data-root /dev/shm --warmup 5s --cooldown 0s --duration 20s \
        --faults none,disk-stall,loss --roles leader --network namespaces

The commits ran alternately on an otherwise idle machine with 32 AMD EPYC vCPUs, each with its own generator. Cells are write p99 in ms. CPU steal was 0%.

| Commit | No fault | Stalling leader | Lossy leader | CPU seconds, with the generator |
|---|---|---|---|---|
| 04687cf | 17.2 | 14.1 | 20.5 | 1,346 |
| cf29831 | 10.9 | 12.0 | 13.1 | 1,227 |
| 04687cf | 10.9 | 12.2 | 12.2 | 1,221 |
| cf29831 | 11.1 | 11.9 | 13.8 | 1,319 |
| 04687cf | 10.9 | 11.9 | 22.5 | 1,182 |
| cf29831 | 11.3 | 12.3 | 19.5 | 1,271 |

No run had a wrong answer, failed a call, lost a lease or had a late watch stream, and each fault caused one leader change. Latency shows no cost.
The median CPU time is 4% higher, which is inside the earlier commit's range.

## Release 0.5.0

This compares ce72930 with bd41254, which has the deadlines of commands, idle records, revision gaps and the auth stamps, and also the change ring and the faster checkpoints.
The load is the full reference load, for 60 s from each fault's onset, with the command in [faults](figures/faults.md#a-stalling-or-lossy-leader). Cells are stalling leader / lossy leader.

| Commit | Write p99, ms | Worst second, ms | Watch p99, ms | Members' CPU per write, ms | Generator's lag p99, ms | CPU steal |
|---|---|---|---|---|---|---|
| ce72930 | 1,933 / 22.8 | 2,359 / 246 | 3,178 / 25.6 | 0.54 / 0.68 | 1,819 / 1.7 | 22% / 4% |
| bd41254 | 14.3 / 17.7 | 31 / 84 | 15.4 / 17.9 | 0.56 / 0.63 | 1.7 / 1.9 | 5% / 11% |
| ce72930 | 60.4 / 16.3 | 135 / 108 | 67.6 / 17.7 | 0.53 / 0.63 | 24 / 1.9 | 12% / 10% |
| bd41254 | 12.7 / 12.4 | 29 / 51 | 13.6 / 13.4 | 0.57 / 0.69 | 1.3 / 1.1 | 0% / 2% |
| ce72930 | 13.4 / 12.3 | 38 / 69 | 14.7 / 13.3 | 0.55 / 0.66 | 1.7 / 1.2 | 6% / 1% |
| bd41254 | 12.0 / 11.6 | 25 / 47 | 12.8 / 12.5 | 0.54 / 0.63 | 1.2 / 1.0 | 0% / 0% |

No run had a wrong answer, failed a call or lost a lease, and each fault caused one leader change. The table shows no cost, and no gain either:
the slow runs of ce72930 are those in which CPU steal delayed the generator itself.

An earlier series had the safety changes without the speed work (851b19f), 400,000 keys, 40 s and at most 3% steal. Write p99 was 12.2, 12.2 and 12.0 ms with a stalling leader,
against 15.9, 12.2 and 12.3 ms for ce72930, and 12.0, 12.8 and 11.8 ms with a lossy one, against 15.2, 11.8 and 12.5 ms.

## The fixes since 0.5.0, at the reference load

The fixes add work to the commit path: one sync for each 32 MiB segment (bug 119), and the proposer's results of value compares (bug 120).
Three runs of `a56e8af4` alternated with 0.5.0 (`51832636`) on an idle machine with 32 vCPUs. Both had the newer load generator.

```sh
steadykv-bench run --server EXECUTABLE --baseline-fsync --data-root /dev/shm --network namespaces --cooldown 0s --fresh-clusters=false \
  --compaction-interval 20s --warmup 5s --duration 20s --faults disk-stall:leader,loss:leader
```

| Fault on the leader | Figure | 0.5.0 | `a56e8af4` |
|---|---|---|---|
| Disk stalls | Write p99, ms | 20.2, 13.3, 12.8 | 13.1, 13.1, 12.9 |
| | Worst second's p99, ms | 53.8, 23.0, 24.3 | 26.4, 25.1, 25.1 |
| | CPU per write, ms | 0.54, 0.47, 0.46 | 0.48, 0.48, 0.46 |
| 30% loss | Write p99, ms | 23.0, 13.8, 13.2 | 13.4, 15.7, 13.8 |
| | Worst second's p99, ms | 88.1, 52.2, 31.2 | 38.9, 61.4, 45.6 |
| | CPU per write, ms | 0.58, 0.53, 0.53 | 0.54, 0.55, 0.53 |

The differences are within the range of 0.5.0's runs. Every run had one leader change for each fault, and no failed call, lost lease or wrong answer.
CPU steal was 0%. The generator's lag had a p99 of at most 1.6 ms, except in 0.5.0's first run (4.5 ms).

An earlier series, of `ba9b5d2e`, met 9-54% of CPU steal. Its p99 was 98-315 ms with no failed write. That of 0.5.0 was 42-549 ms in two runs, and its run with the most steal failed 235,000 writes.
The steal differed between the runs, so that series shows no order.

## The final code of 0.6.0

Each series has three runs that alternate with 0.5.0, which ran first. The target load replaces the last line of that command with
`--scale 5 --value-size 256 --lean-client --compaction-interval 20s --warmup 3s --duration 30s --faults disk-stall:leader,loss:leader+follower`.

| Load and commit | Fault | Figure, ms | 0.5.0 | This code |
|---|---|---|---|---|
| Reference, `e8acf8db` | Stalls | Write p99 | 20.7, 13.1, 12.9 | 13.2, 13.1, 13.2 |
| | | Worst second | 49.7, 22.3, 24.3 | 21.8, 27.4, 25.9 |
| | | CPU per write | 0.55, 0.46, 0.45 | 0.49, 0.48, 0.47 |
| | Loss | Write p99 | 23.0, 17.4, 13.2 | 15.6, 15.6, 14.0 |
| | | Worst second | 65.0, 58.9, 58.9 | 50.7, 49.2, 62.5 |
| | | CPU per write | 0.58, 0.53, 0.52 | 0.56, 0.53, 0.54 |
| Target, `ff8793e3` | Stalls | Write p99 | Failed, 13.7, 14.1 | 14.8, 14.3, 14.1 |
| | | Worst second | Failed, 19.5, 19.5 | 24.8, 33.3, 20.0 |
| | | CPU per write | 0.21, 0.17, 0.18 | 0.19, 0.18, 0.17 |
| | Loss | Write p99 | 21.5, 17.2, 15.6 | 18.2, 16.3, 15.1 |
| | | Worst second | 108, 78.8, 43.0 | 147, 30.5, 26.9 |
| | | CPU per write | 0.22, 0.20, 0.20 | 0.21, 0.21, 0.20 |
| Target, `eb26eca8` | Stalls | Write p99 | 26.1, 14.5, 14.0 | 14.8, 14.1, 14.2 |
| | | Worst second | 48.6, 20.2, 23.8 | 24.6, 19.7, 18.9 |
| | Loss | Write p99 | 18.9, 16.1, 16.3 | 16.9, 18.4, 16.4 |
| | | Worst second | 40.4, 36.4, 62.5 | 68.6, 108, 44.5 |

The series show neither a cost nor a gain. The first run of each had the highest write p99, which may be the machine and not 0.5.0. One of those failed 50,765 writes, and no other run failed a call.
Every fault caused one leader change, and no run lost a lease or gave a wrong answer. CPU steal was at most 1%, and 3% in the first run of the reference load.
