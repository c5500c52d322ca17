# A follower takes over from a slow leader

Five members and the generator had 12 CPUs of a busy machine, with 0-25% steal. The load was `faults --scale 0.3 --keys 30000 --agents 200` (4,500 writes/s), for which
30 Mbit/s and a quota of 6% are as severe as 100 Mbit/s and 20% at the reference load. Each figure is one run, and old and new did not alternate. Models made the runs.

## Problem

With the Go package, the worst second equals the time to a new leader. That was 320-470 ms under a bandwidth cap and 450-870 ms under a CPU quota. The leader decided, so its fault delayed
the decision three times: the peers' reports waited in its queue, it confirmed its slowness with one tick between two pauses, and its handoff waited in that queue again.
The same time multiplies the wait of a second slow member, which answers its writes only when it has the log up to them.

## Options

| Option | Result |
|---|---|
| Lower thresholds on the leader | Not built. At 10 Mbit/s the handoff alone takes 250 ms to cross the queue. |
| Late messages count as silence | Not built. A bulk load that fills the leader's link would cause an election. |
| Followers decide alone | They do not know of a large write, a catch-up or congestion, and two would poll at once. |
| **The leader names a standby while it has no such explanation** | Chosen. The probes already have each follower's round trip to the leader. |

The standby starts the poll of a handoff, which changes no rule of votes, so `model/` is unchanged. The simulator's seeds take over at any rate of commits.

| Fault of the leader: worst second in ms | Before | After |
|---|---|---|
| 30 Mbit/s | 295 | 164, 160, 195 |
| 10 Mbit/s | 414 | 126 |
| Quota of 5-6% | 496, 1,016 | 105, 88, 266 |

In the first two quota runs after the change, an ordinary election came first. That happens whenever the first pause exceeds 70 ms. A shorter one triples the silence timeout, and only then does the standby matter.

## What failed

- The first version limited each silence *of the probes* to 50 ms of evidence. At 10 Mbit/s probes arrive 140 ms apart, and the worst second was 295 and 319 ms. Any message of the leader now ends a silence.
- With three voters, the leader's own slow time raised the standby's threshold. The simulator showed that.
- With two starved members, one of six runs had no takeover and failed 1,130 calls, probably because the standby was the second. So there is a second standby.

## Limits

- Below 128 KiB/s of commits, and during a hold-down, only the leader decides. A delay that keeps moving to the leader therefore costs as much as [before](zones.md#a-delay-that-moves).
- The standby does not know the fault, so its record holds down handoffs for both pauses and slow links.

## After the first 10 s

Until [bug 985](bugs/bug-985-no-standby-after-ten-seconds.md) was fixed, a leader named a standby only in its first 10 s. The other runs in this file precede that fix, so some may have had none.
A model then simulated five voters in three zones, with three seeds for each case and a leader of 29 s:

| Mean time to a new leader under a delay that rises to 100 ms each way, in ms | Without takeovers | With |
|---|---|---|
| Zones 10 ms apart each way | 487 | 250 |
| One zone with a higher priority | 420 | 173 |
| One voter 35 ms away | 397 | 173 |

Each fault of the leader caused one leader change, and faults of all links, all disks or a follower caused none. On real processes, with one run each, no follower took over under
`bulk-load`, `all-disks-slow`, `all-links-loss`, `all-links-delay`, `loss-spike`, `cpu-saturation`, a paused or throttled follower, or floods of small puts, large puts and gets.
With two of five members at 0.4.0, a cap and a delay of the leader each caused one takeover.

## At the reference load

Commit `b14aebb7` on an idle machine with 32 cores and at most 4% steal; `faults --keys 100000 --warmup 7s --duration 15s --fresh-clusters`, or `fleet --shape 15000x5` with TLS. One run each.
A p99 of 15 s is mostly the first second, so it is stricter than that of a minute. No run lost a lease.

| Clients | Fault | Victim | Write p99, ms | Worst second | Failed calls | Streams over 5 s late | New leader after, ms |
|---|---|---|---|---|---|---|---|
| Package | 10 Mbit/s | Leader | 20 | 99 | 0 | 0 | 134 |
| Package | 5% quota | Leader | 24 | 94 | 0 | 0 | 149 |
| Package | 100 Mbit/s | Leader | **195** | **365** | 0 | 0 | 309 |
| Package, fleet | 100 Mbit/s | Leader | **252** | **414** | 0 | 0 | 321 |
| Package | 30% loss | Both | 17 | 70 | 0 | 0 | 268 |
| Package | 10 Mbit/s | Both | **483** | **860** | 0 | 0 | 123, and a second change |
| Package | 5% quota | Both | **315** | **680** | 0 | 0 | 350 |
| Stock | 30% loss | Follower | 33 | 1,311 | 1 | **1** | |
| Stock | 200 ms | Both | **393** | 680 | 0 | 0 | 376, and a second change |
| Stock | 100 Mbit/s | Leader | **557** | 1,884 | 1 | 0 | 278 |
| Stock, fleet | 20% quota | Leader | **1,507** | 2,130 | **149** | **610** | 477 |

At 100 Mbit/s the standby gained little or nothing, which is not explained. The second changes probably followed a successor that was the other victim.
The stock cells with both victims under loss, a quota and a cap timed out on a host with 31% steal, and were not repeated.

A leader with a 20% quota and stock clients, for 8 s, alternating with 0.4.0:

| | Commit gap, ms | Failed calls | Write p99, ms |
|---|---|---|---|
| 0.4.0 | 293 (31% steal), 409, 86 | 4,932, 1,673, 0 | Failed, failed, 227 |
| `b14aebb7` | 90, 86, 189 | 0, 0, 0 | 97, 123, 389 |
