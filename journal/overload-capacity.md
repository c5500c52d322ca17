# The share of the capacity in an overload

## Problem

An overload should get 0.9 of the capacity, also under 30% CPU steal, and end within 2 s of its cause. No command measured that: `max-rate` finds no rate with a p99 of 100 ms under steal.
`steadykv-bench overload` now offers fixed rates, and takes the highest rate of commits with the same steal for the capacity. It counts commits when they are acknowledged, so a backlog does not count as served.

*Small* runs have three members with one CPU each, 256 B values, 10,000 watches and the lean client on a fourth CPU. The machine was shared, with 0-8% of real steal, and equal runs differ by up to a quarter.

## Where the time goes

Each member logged its gate every 100 ms. The members were not busy: they waited for their windows.

| Small run, before | Commits/s | Limit | A member's CPU | Window |
|---|---|---|---|---|
| No steal | 25,000-45,000 | At least 56,000, the best of any run | 0.55-0.95, and 0.12 of that collapsed the heap into huge pages | 150 KiB to 2.7 MiB; one slow round cut it to a third |
| 30% steal | 11,000-13,000 | 0.7 of that, 39,000 | 0.45 of the 0.7 left | 1-3 MiB, halved at each 1,024 calls in flight; a commit takes 300-500 ms with enough calls |

## Changes

| Change | Small runs, commits/s |
|---|---|
| An overloaded member postpones the collapse of its heap | Not measured alone |
| One delayed round shrinks the window by at most a tenth | 35,300, 32,800, 39,600 became 42,500, 38,000, 48,100 |
| The target is 40 ms while the usual load itself waits in the queue | A target of 30 ms gave 51,100, 40,500, 55,600. At 70,000 offered, 40 ms gave 49,000 and 41,800, and 60 ms 41,500 and 37,100 |
| The limit of calls in flight grows with the steal delay, which may reach 400 ms | 8,500-11,800 became 12,700-16,200, in four alternating runs with the rows above |
| A lag or silence that steal causes on all peers changes no serving mode. A member that redirects also rejects every call of an overloading client | 16,200-19,400 in the same four runs |
| After 1.5 s of rejections, the calls of the overload wait for 0.5 s and one latency | In the gate's model, the p99 from 1.5 s after the end fell from 1.2 s to under 100 ms |
| The queue rejects a call that has too little time left | [Bug 1284](bugs/bug-1284-distance-as-queueing.md) |

The final code, in three alternating pairs at 62,000 writes/s offered, and 43,000 under steal:

| Steal | `89e5b5f4` | After |
|---|---|---|
| None | 38,500, 31,700, 36,800 | 36,000, 40,700, 45,700 |
| 30% | 10,600, 11,400, 9,900 | 13,200, 17,200, 12,900 |

## Full size

Three alternating pairs on an idle machine with 32 CPUs. "After" is `d7ed4144`, which lacks the change of the serving modes and the corrections under "What failed". The later code ran at this size only [under heavy real steal](fleet-disruptions.md#under-real-steal).

    taskset -c 15-31 steadykv-bench overload --lean-client --baseline-fsync --data-root /dev/shm --value-size 256 --member-cpus 0-2,3-5,6-8,9-11,12-14 \
      --keys 200000 --watches 30000 --leases 4000 --write-rate 20000 --read-rate 4000 --rates 170000,340000,700000 --warmup 2s --duration 4s

| Code | Steal | Capacity/s | Share at 340,000, or 238,000 under steal | Share at 700,000, or 490,000 | Recovery, s |
|---|---|---|---|---|---|
| `89e5b5f4` | None | 95,000, 136,000, 160,000 | 0.91, 0.89, 0.87 | 1.00, 0.91, 0.91 | 0-1 |
| After | None | 147,000, 169,000, 150,000 | 0.89, 0.97, 0.87 | 0.94, 1.00, 0.96 | 0-1 |
| `89e5b5f4` | 30% | 59,000, 61,000, 81,000 | 1.00, 1.00, 0.90 | 0.89, 0.95, 0.83 | 1 |
| After | 30% | 90,000, 93,000, 93,000 | **0.69, 0.88, 0.72** | **0.52, 0.80, 0.83** | 1-2 |

No run changed the leader or lost a lease. The generator's lag had a p99 of up to 47 ms, but 77-471 ms at 700,000. The host withheld the most time from the first run of `89e5b5f4`.

**The share under steal misses the goal.** The capacity rose by half, to 0.6 of that without steal, but the commits at the higher rates rose little, and fell in one run. The members then used 0.6 of the CPU time that they use without steal, of at most 0.7.
At 490,000, 220,000-770,000 writes failed with another error than a rejection. The likely one is the generator's bound of 110,000 writes in flight, but the runs did not print it.

The overload of a tenth of the fleet, on four CPUs with the generator and under 30% imitated steal, failed no write with either code. Its write p99 was 2.4 and 2.5 s before, and 0.43 and 2.8 s with two stages of these changes.
The slow runs had a generator's lag of 1.3-1.6 s, so they show nothing about the members.

## What failed

| Attempt | Outcome |
|---|---|
| A queue as long as the window before early rejections, from "Keep the window open in an overload, also under CPU steal" to "Share the proxy's input scans among writes" | No gain in three small runs. It doubles the calls in flight under steal, which fits those other errors |
| The tolerances and short rounds for all load, until "Keep the window's quick response beside a flood" | Beside floods, other clients' write p99 was 75-557 ms against 68-197 ms. It is now 80-123 ms, in six runs. The three causes were not separated |
| The short queue for all calls | One flood failed 85 calls of the protected client |
| Twice the steal delay as the target | 18,100 commits/s against 21,800, and 23,000 timeouts. Long run queues make ticks late, so the estimate feeds itself |
| Peer links tolerate 800 ms before they move to UDP | 13,300-16,400 against 17,800-25,400, and followers lagged by over 500 ms |
| Fixed windows of 1 to 16 MiB under steal | 10,600-20,600. The guess that the window alone was the limit was wrong |

## Open

- **The peak.** At 300,000 writes/s for 5 s, 20%, 4% and 14% of the writes failed before, and 11%, 14% and 6% after, at 0.072-0.083 ms of CPU time each. Of a member's four cores, handlers take 44-52%, the applier 16-20%,
  the poller 8-11% and consensus 4-8%. The applier is thus a serial stage at 0.6-0.8 cores. The gate takes 3% to 11%, and is higher in the runs that fail more.
- **Bug 1288** has two causes in the window. The first rounds of a burst take twice the syncs for the base latency ([bug 860](bugs/bug-860-burst-on-slow-disks.md)), and a paced or small window takes the commit latency for it.
  Syncs that the flood has slowed thus open the window to 16-32 MiB. Limiting both rules lowered the other clients' median from 1.5 s to 0.75 s and the p99 from 2.3 s to 1.7 s, in one run, and was not kept.
  A fix needs to know how many bytes each sync had.
- A mild overload that ends before its first rejection leaves a backlog of up to 7 s, behind which the same clients' later calls wait.
