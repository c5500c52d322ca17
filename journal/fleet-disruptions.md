# A fleet in a disruption

The steady state is within twice its limit. The hard case is what follows a disruption, when 40,000 stock agents reconnect, retry and probe at once.

```sh
steadykv-bench fleet --shape 40000x2 --keys 200000 --data-root /dev/shm --duration 10s --warmup 5s --compaction-interval 20s \
  --windows none,quorum-loss,overload,connect,rolling-restart
```

## Where the time went

One run of `89e5b5f4` on an otherwise idle virtual machine with 32 AMD EPYC vCPUs, which the five members and the generator shared. Times are in ms.

| Window | Least that the event needs | Writes: p50, p99, failed | Watch p99 | Trigger, recovery | Stream restarts | Redirects | Generator's lag p99 |
|---|---|---|---|---|---|---|---|
| None | | 8.3, 15, 0 | 15 | | 0 | 0 | 1.8 |
| `quorum-loss` | No reconnection; 45,000 writes wait | 1,688, fail, 66,405 | 10,748 | 3,156, 5,844 | 108,010 | 174,467 | 2,589 |
| `overload` | Nothing, while it fits the CPUs | 16, 72, 0 | 71 | 5,001, 0 | 0 | 0 | 7.6 |
| `connect` | 80,000 handshakes | 598, fail, 55,043 | 9,044 | 11,819, 181 | 8,376 | 4,532 | 4,981 |
| `rolling-restart` | 80,000 handshakes; each of 80,000 streams moves once or twice | 10, 2,621, 2,258 | 3,539 | 34,720, 3,280 | 130,842 | 0 | 8.1 |

Shares of all CPU time during the disruption, from `mpstat`. Nothing waited for a disk, because the data was on tmpfs.

| Window | Computing (user) | Sending (kernel) | Steal | Idle |
|---|---|---|---|---|
| None | 31% | 19% | 3% | 47% |
| `quorum-loss`, 9 s | 59% | 29% | 2% | 9% |
| `overload`, 5 s | 57% | 25% | 0% | 18% |
| `connect`, 12 s | 71% | 24% | 0% | 5% |
| `rolling-restart`, 29 s | 56% | 24% | 0% | 19% |

- The healthy fleet takes 17.6 cores, of which the generator has 9.6.
- **A lost quorum saturates the machine** from its second second on, when nothing can be served. The members' reaction causes all of that work.
- **A rolling restart waits.** CPUs are idle and the generator is on time, but from the second member on, each restart stalls some calls for 2.5-5 s.
- **`connect` is bound by the CPUs,** and the generator uses more of them than the members.
- `overload` does not exceed this machine's capacity without CPU steal.

A wrong guess was that the generator serializes, because the report of `connect` showed 76% busy CPUs. That is the mean of the window, which includes 10 quiet seconds.

## After the changes

[A lost quorum](quorum-loss.md), [a rolling restart](rolling-restart.md), [a reconnection](fleet-reconnection.md), [resumed watches](unverified-watchers.md), [an overload](overload-capacity.md)
and [delays that members share](shared-delay.md) each have a file. These runs of `6da50a6a` alternated with 0.5.0 on an idle machine, with the same generator, and with the command in `docs/performance.md`.
The commit precedes the fixes of bugs 1912, 2000 and part of 1943, which change holds and stops. Cells are in the order of the runs.

| Window | Server | Failed calls | Write p99 | Watch p99 | Recovery of writes | Redirects | CPU s: members; generator | Busy | Steal | Lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| `quorum-loss` | 0.5.0 | 124,040, 114,779, 75,573 | fail | 9,306, 8,651, 6,947 | fail, fail, 5,391 | 231,000-235,000 | 37-38; 78-83 | 91-93% | 7, 1, 0% | 1,851, 442, 393 |
| | After | 109, 69, 98 | 4,260, 4,260, 4,030 | 4,194, 4,260, 4,030 | 2,439, 1,757, 2,426 | 21,000-25,000 | 14-16; 23-24 | 35-37% | 0% | 10, 9, 9 |
| `overload` | 0.5.0 | 94,426, 0, 0 | fail, 133, 295 | 1,917, 133, 295 | 1,376, 0, 0 | 10,455, 0, 0 | 67-71; 68-76 | 89-93% | 12, 0, 0% | 57, 26, 45 |
| | After | **4,210**, 0, 0 | **fail, 504**, 252 | 786, 483, 254 | 149, 0, 0 | **15,088, 8,935**, 0 | 70-72; 74-75 | 91-92% | 0% | 80, 61, 45 |
| `rolling-restart` | 0.5.0 | 54,512, 4,674, 2,830 | fail, 4,063, 3,113 | 10,617, 4,653, 3,932 | 2,852, 1,444, 1,765 | 0 | 373-499; 467-565 | 81-86% | 10, 0, 0% | 283, 6, 5 |
| | After | 0, 0, 0 | 30, 25, 24 | 31, 25, 24 | 0 | 0 | 514-519; 624-631 | 74-75% | 0% | 5, 4, 4 |

- **The rolling restart meets its goal,** with exactly the 80,000 handshakes that it needs. It takes 48-49 s instead of 33-34.
- **The lost quorum misses narrowly.** Nothing saturates during the loss any more, and the slowest calls are the oldest. About 100 of 165,000 calls fail, and the backlog needs 1.8-2.4 s against a limit of about 1.1.
- **The overload may have become worse.** At 91-93% busy it is on the edge of this machine's capacity. Without steal, two of three runs redirected calls and one failed 4,210, which neither run of 0.5.0 did. The cause was not examined, and five runs do not establish a regression.

The target load, in three alternating runs of `e2f55477` with windows of 4 s and at most 1% steal. The generator's lag, and the worst second beside a stalling leader, were not kept.

| Fault | Figure | 0.5.0 | After |
|---|---|---|---|
| `disk-stall:leader` | Write p99 | 38.9, 15.7, 15.9 | 14.7, 15.6, 14.3 |
| | Watch p99 | 39.9, 16.6, 17.2 | 15.9, 16.6, 15.4 |
| | CPU per write | 0.24, 0.20, 0.20 | 0.20, 0.20, 0.18 |
| `disk-stall:leader+dead` | Watch p99 | 135, 238, 98 | 162, 145, 186 |
| `loss:leader+dead` | Watch p99 | 299, 256, 303 | 120, 186, 319 |
| | Its worst second | 737, 631, 557 | 219, 319, 475 |

The headline figure has not regressed. The worst second after a death is shorter beside a lossy leader, but misses its goal of 160 ms, and these runs show no gain beside a stalling one.

One run of `7827d6a3`, which has all later fixes, on the first table's machine with 1% steal and a lag p99 of 11-12 ms: the rolling restart failed no call, with a write p99 of 55 ms and a worst second of 201 ms.
The quorum loss failed 302 calls, 300 of them with `too many requests`, restarted 10 streams and recovered in 2.8 s. One run cannot show whether the fixes or the machine made the difference.

## Under real steal

The last alternating series, of `d49ce9d2`, met a host that stole 4-36% of the CPU time and varied within each run. It shows no order between the versions at the reference load, and its shares measure the host too.
The first rows are from the command in [overload-capacity.md](overload-capacity.md#full-size), whose generator lagged by up to 1.5 s at the highest rate.

| Figure | 0.5.0 | After |
|---|---|---|
| Commits/s at 170,000 offered, in thousands | 21, 90, 157 | 109, 80, 88 |
| At 340,000 | 50, 70, 56 | 107, 159, 89 |
| At 700,000 | 60, 45, 89 | 105, 94, 85 |
| With 30% imitated steal, at 119,000 | 47, 41, 50 | 64, 54, 53 |
| At 238,000 | 38, 23, 48 | 62, 54, 47 |
| At 490,000 | 31, 26, 41 | 54, 37, 43 |
| Share of the capacity at those last two rates | 0.80, 0.56, 0.96; 0.65, 0.62, 0.81 | 0.97, 1.00, 0.89; 0.84, 0.69, 0.82 |
| Longest recovery, s | 1, over 2, 1 | 1, 1, 1 |
| Reference load with a stalling leader: write p99 (steal) | 98 (19%), 532 (25%), 78 (4%) | 209 (19%), 59 (13%), 55 (17%) |
| With a lossy leader | 1,475 and 977 failed (24%), 32 (6%), 504 (25%) | 76 (20%), 13,755 failed (36%), 52 (14%) |
