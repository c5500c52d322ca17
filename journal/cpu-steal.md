# CPU steal on all members

## Problem

At the target load, two runs with 15% or more of CPU steal [rejected 28% of the writes](write-cpu.md#a-slow-zone), although CPU time was left.

## Reproduction

The machine gave no real-time budget, so no single CPU could be withheld. The fault `cpu-steal` instead stops each whole member at random, for 5 to 100 ms and 15% of the time.
That alone failed no call at 30,000 writes/s: p99 was 129 ms before the changes, and 133 ms with the first.

The failure also needed the generator and its delay relays to stop, from the start of the run, so that the gate had no history. A script stopped all those processes in the same way, on 12 CPUs:

    steadykv-bench run --network namespaces --zones 2,2,1 --zone-round-trip 2ms --faults disk-stall:leader-zone --data-root /dev/shm --scale 0.25 --keys 200000 --watches 10000 \
      --write-rate 40000 --read-rate 8000 --value-size 256 --baseline-fsync --lean-client --warmup 4s --duration 15s

Each member logged its gate every 100 ms.

## Causes

| Observation | Cause | Change |
|---|---|---|
| The window fell to about 50 calls at any load | It took the delay of pauses for a queue. Usual load bypasses it only until its first backlog | The target is at least the delay that the member's late ticks explain (`replica/steal.go`) |
| A member with 30 calls in flight and an empty queue kept rejecting calls for seconds | `ShouldReject` counts calls until they reach the queue, which those of an idle gate never do. Each rejection then renewed the suspicion. This needs no steal, only an earlier overload | A call that is admitted without contention clears its connection |
| One follower fell seconds behind, and commits then waited 1 s for each stall of two other disks | Pauses looked like a full interface, which started [forwarding](entry-forwarding.md). A lagging follower's window shrinks while any forwarder has a queue of 10 ms | Both rules tolerate the same delay. A follower has no limit while stalled disks make commits need it |
| The ends of the links moved between TCP and UDP 68 times | Only queues in the Go scheduler raised their tolerance | Steal raises it too |

The estimate is 40 times the mean wait of a tick, and at most 200 ms. It was 60-200 ms under 15% steal. A flood of small puts on one CPU for each member gave 30 ms at its onset and 7 ms later, so its target of 20 ms stands.
It uses only the member's own ticks. A member without steal therefore tolerates none of its leader's, which then hands off.

## Result

Alternating runs of `140f4a63` and `2b2dc032`, which also has other work on admission, with a real CPU steal of 0-2%. The generator's lag had a p99 of 66-109 ms, because it was stopped too. No run lost a lease, and each had the one leader change of its disk fault.

| Version | Failed writes of 600,000 | Write p50, ms | Write p99, ms | Watch p99, ms | Moved watch streams | CPU per write, ms |
|---|---|---|---|---|---|---|
| Before | 245,779; 144,092; 178,048 | 688, 129, 311 | Failed | 2,097, 1,376, 1,950 | 64, 15, 7 | 0.21, 0.18, 0.18 |
| After | 0 | 42, 75, 34 | 303, 373, 215 | 295, 365, 215 | 0 | 0.15, 0.15, 0.14 |

**The goal of twice the longest pause is missed.** A write here passes the generator, two relays, its member, the leader and all three healthy disks' members, and their pauses add up.
With the window's change alone, one run still failed 196,586 writes, against 226,937 without it.

## Options for the window

In the gate's model, calls passed nine stages that each paused for 15% of the time. The cells are the served share of what was possible, and the write p99 in ms where nothing was rejected.

| Option | Usual load, on 3,000 prefixes | New load at two thirds of the capacity | 2.5 times the capacity |
|---|---|---|---|
| None | 0.93, 2,095 | 0.72 | 0.51 |
| The calls after a gap count as if they had arrived in it | 1.00, 200 | 0.72 | 0.50 |
| The usual rate times the latency may always be in flight | 1.00, 199 | 0.75 | 0.94 |
| A target of 80 ms | 1.00, 199 | 1.00, 199 | 0.95 |
| **A target of 160 ms** | 1.00, 199 | 1.00, 199 | 1.00 |

The first two need a history, which a load that starts under steal never gets. They were prototypes, and are not in the history.
The lowest recent latency, as in CoDel, was not built: it cannot tell a pause from another member's large write.

Two guesses were wrong. The window alone was not the cause, although the model reproduced the symptom with it. And the adaptive processor count was unchanged in the runs that pass.

## A slow link under steal

Three tests in `app/server` waited in vain for `redirect_all` on a starved machine, and the product was at fault. The threshold of slow time is three times the peers', but the sum is capped,
so from a share of a third on no member could be slow. A mean link delay of 100 ms is relative to the peers already, and now counts whatever their slow time.

| Share of pauses on all members | 15% | 25% | 40% | 60% |
|---|---|---|---|---|
| Simulated runs of 20 that detected 200 ms of delay within 8 s, before | 20 | 8 | 0 | 0 |
| After | 20 | 20 | 20 | 17 |

Without the delay, neither version handed off or drained in those runs of 60 s. The three tests are unchanged. With their process stopped for 40% and 70% of the time, 11 of 12 runs failed before.
None of 36 failed afterwards, at 30%, 50% and 70%.

## Beyond the capacity

Five members shared five CPUs, with 500,000 keys, 75,000 watches, 10,000 leases and one read for five writes. Each row is one run of 12 s, with 0-2% steal.
No run changed the leader, drained a member or lost a lease. The members used 98-99% of their CPUs from 60,000 on.

| Offered writes/s | Served | Share of the best | Watch p99, ms | Generator's lag p99, ms |
|---|---|---|---|---|
| 40,000 | All, with a p99 of 122 ms | | 130 | 29 |
| 60,000 | 54,700 | 1 | 549 | 2 |
| 75,000 | 51,300 | 0.94 | 598 | 1 |
| 100,000 | 50,300 | 0.92 | 680 | 1 |
| 150,000 | 45,200 | **0.83** | 762 | 3 |

The last row misses 0.9. Its CPUs also rejected 105,000 writes and 21,000 reads a second, whose [cost](floods-full-size.md#open) is the likely limit.

## The peak

One run of `4c04bb9b` offered 300,000 plain writes/s on 2 million keys for 10 s, with `--baseline-fsync`, on 32 CPUs that other work shared at a lower priority. **It rejected 297,152 writes, or 10%.**
The members used 18.1 cores and the generator 4.6, with 1% steal and a generator's lag of 11 ms at p99. The run was not profiled, nor alternated with `0eccbd84`, which had passed.

On an idle machine, [two of three later runs](final-figures.md) rejected writes too. Three alternating pairs on a machine with a load average of about 200 do not exclude a regression:

| Code | Rejected of 3 million | Write p50, ms | CPU per write, ms |
|---|---|---|---|
| `abf05e5c` | 484,399; 4,878; 0 | 17, 21, 17 | 0.061, 0.058, 0.055 |
| `02525ae1` | 505,839; 157,827; 72,312 | 35, 26, 29 | 0.071, 0.061, 0.062 |

Three pairs on an idle machine without steal show that neither commit holds this rate, so the single run that had passed did not establish the goal:

| Code | Failed of 3 million | Write p50, ms | CPU per write, ms | Generator's lag p99, ms |
|---|---|---|---|---|
| `abf05e5c` | 2,489,844; 0, with a p99 of 44 ms; 375,751 | fail, 13, 168 | 0.188, 0.065, 0.080 | 4, 3, 8 |
| `f7093ef0` | 349,964; 147,630; 332,509 | 45, 49, 108 | 0.080, 0.071, 0.078 | 50, 5, 11 |

In the runs that failed 5-13%, each member used about four cores, and six of the 32 were idle. That suggests a serial stage at its limit, which was not profiled.

## Two lossy members

With `loss:leader+follower` at 40,000 writes/s on 200,000 keys, five runs of 5 s on 12 CPUs had a worst second of 34-37 ms, with 0-3% steal. They did not reproduce the 127 ms of the target load.

## Open

- At the full target load with a slow zone and these pauses, one run of `4c04bb9b` on a busy machine still rejected 9% of the writes.
- The first long pause of a leader can cause an election, because the failure detector has learned a timeout of 70 ms. One of two runs with `cpu-steal` had that.
- Apart from that of the window, the changes were measured only together.
- Real steal stops single threads, and was not measured again.
