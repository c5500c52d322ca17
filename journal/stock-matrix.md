# The fault matrix with stock clients

This continues [leaving-quickly.md](leaving-quickly.md). Models made the runs. A window lasts 6-7 s from the fault's onset, so its p99 is not that of a minute.
The tables count the *slow* writes instead, which failed or took over 100 ms. At 15,000 writes/s, a p99 under 100 ms over 60 s permits 9,000, and 0.01% of the calls are 108.
That assumes that the rest of the minute has none, which these runs do not show: a drained member tests its held connections every 15 s.

    steadykv-bench faults --keys 50000 --data-root /dev/shm --warmup 7s --duration 6s --cooldown 0s --compact --faults FAULT:ROLE
    steadykv-bench fleet --shape 15000x5 --keys 50000 --data-root /dev/shm --warmup 7s --duration 6s --compact --windows FAULT:ROLE

Each cell is **one run** on an idle machine with 32 cores and at most 2% steal: slow writes; failed calls; streams over 5 s late. No run lost a lease. The code was `52430b87` with the two changes of takeovers below.
Bold cells miss a goal. The generator's lag was under 50 ms at p99, except in the two cells with an asterisk, where 30,000 reconnections raised it to 414-631 ms.

| Fault | Clients | Leader | Follower | Both |
|---|---|---|---|---|
| 30% loss | Reference | **448; 0; 1** | **703; 0; 1** | **1,238; 3; 2** |
| 200 ms | Reference | 1,806; 0; 0 | 2,390; 0; 0 | 4,661; 0; 0 |
| 100 Mbit/s | Reference | 2,064; 0; 0 | 1,885; 0; 0 | **10,773; 3; 0** |
| 20% quota | Reference | 4,124; 0; 0 | 2,191; 0; 0 | 6,743; 0; 0 |
| 30% loss | Fleet | 1,677; 2; 0 | 2,089; 0; 0 | **11,877; 9; 28** |
| 200 ms | Fleet | 4,623; 0; 0 | 5,298; 0; 0 | **30,770; 0; 0**\* |
| 100 Mbit/s | Fleet | **6,843; 36; 570** | 1,495; 0; 0 | **29,168; 27; 0**\* |
| 20% quota | Fleet | **21,864; 0; 2,270** | **10,211; 0; 0** | **24,532; 794; 4,070** |

At `17ae62a8`, before these changes, with a warm-up of 11 s. The reference cells ran in pairs on 16 cores each, which saturated the leader's loss and delay cells, so the tables do not compare closely.

| Fault | Clients | Leader | Follower | Both |
|---|---|---|---|---|
| 30% loss | Reference | 77,971; 411; 0 | 1,971; 229; 1 | 3,293; 55; 3 |
| 200 ms | Reference | 73,206; 0; 0 | 2,528; 0; 0 | 4,846; 0; 0 |
| 100 Mbit/s | Reference | 2,443; 0; 0 | 1,798; 0; 0 | 4,755; 68; 0 |
| 20% quota | Reference | 7,859; 0; 0 | 3,696; 0; 0 | 8,812; 0; 0 |
| 30% loss | Fleet | 2,633; 4; 181 | | |
| 200 ms | Fleet | | | 23,061; 50; 0 |
| 100 Mbit/s | Fleet | 4,330; 0; 0 | | 24,883; 40; 0 |
| 20% quota | Fleet | 12,442; 0; 9,090 | | 21,205; 2,756; 964 |

Several cells are worse, and none of them is explained yet. The fleet's capped leader may suffer from the shorter retransmission timeout. With 3,000 agents on a busy machine it had 2,839, 2,381 and 9,928 slow writes against 1,637 and 987, but the generator's lag was 122-729 ms against 12-40 ms. Its starved leader was replaced only after 717 ms, against 295 ms.
The second capped member at the reference load drained after 2.6 s, against 0.9 s.

The suspicion about the retransmission timeout was not confirmed. The fleet's capped leader then ran three alternating pairs at `253ede3a`, with priority on a busy machine and no steal:

| Sockets with the 45 ms timeout | Slow writes | Failed calls | Late streams |
|---|---|---|---|
| All | 4,672, 5,529, 2,916 | 0, 1, 2 | 0, 0, 0 |
| Only lossy ones, as before | 4,273, 3,675, 5,231 | 1, 1, 3 | 0, 0, 6 |

## Loss

A follower drained after 610-650 ms, although its probes had shown the loss after about 200 ms. Meanwhile its sockets filled and TCP backed off.
In a fleet, 6% of the streams were over 5 s late while only 4 calls failed, so the GOAWAYs had arrived and the ends of the streams had not. A packet and its acknowledgement both arrive 49% of the time.
From a timeout of 200 ms, a socket has six attempts in 4 s, and only 250 sockets a second got a shorter one.

- Slow client connections count four times while the probes show loss too, so a follower drains after 270-330 ms.
- Every client socket has a minimum timeout of 45 ms and linear backoff from its start, which replaces four places that set them too late.
  [An earlier entry](slow-links.md#rejected) feared spurious retransmissions. They count only against the peers' share, and no healthy member drained in these runs. Clients that delay acknowledgements for over 45 ms were not tested.
- Watch streams move before keepalive streams, which halves their wait.

These three were measured only together.

With 30% loss on both victims, at 6,000 writes/s on 12 reserved CPUs, alternating, with at most 1% steal and 4.3 ms of lag:

| Code | Slow writes | Failed calls | Worst second, ms | Late streams |
|---|---|---|---|---|
| `17ae62a8` | 1,519, 1,189, 1,106 | 11, 6, 15 | 1,343, 1,409, 1,458 | 0, 1, 3 |
| `52430b87` | 501, 483, 511 | 0, 0, 0 | 467, 721, 614 | 0, 1, 0 |

**What is left** is about one busy watch connection in a run with two victims. `ss` showed 3-25 unacknowledged segments, a congestion window of 1 and a timeout of 1 s.
Linear backoff needs fewer than four segments, and lost acknowledgements had raised the estimated round trip to 100-340 ms. Linux permits no lower cap, and [a reset is worse](bugs/bug-412-loss-on-all-links.md).

## A CPU quota and a fleet

`perf` on the victim, with 3,000 to 10,000 agents and a quota in proportion, showed four costs:

| Cost | Share of the quota | Change |
|---|---|---|
| The benchmark read the victim's metrics every 50 ms to time its drain | A quarter | It no longer does under a quota. Earlier figures include this cost. |
| A search of all sockets for waiting calls, after each 512 GOAWAYs | 2 µs for each socket | The poller's queue names them. Suspending and resuming the sockets costs 7%. |
| Replication for 4 s, for a few accepted writes | 36% | It ends once they are committed in the local log. |
| Counting each connection's peers twice | 5-6% | Once |

The applier never ran in those 4 s. On one processor its turn came after the gate had expired again, so it now has a gate of its own. The wrong guess was the back pressure of watches.
Afterwards the GOAWAYs took 45% of the quota and the ends of streams 21%. Two thirds of both are the system call that sends the packet, which on a veth pair includes the client's network stack.
At 40 µs for a GOAWAY, 15,000 need 0.6 s, or 3 s of a 20% quota, and calls arrive as fast as they are sent. **So a fleet stays near the limit of 9,000 slow writes whatever the order.**

With two starved members, both excluded the calls in their sockets, and gRPC repeats a call only once. The member that may not exclude calls now reads a connection's waiting call,
and redirects it in the packet of the GOAWAY, without a goroutine. A member that drains second never excludes calls, whatever its ID.

**The gain is not established.** With a starved leader, 2,500 agents gave 2,437 slow writes and 43 late streams before, and 2,022 and none after. With 5,000 it was 3,096 and none before, and 4,353 and 9 after,
at 3% and 5% steal. The calls of two starved members now time out instead of failing with `connection is draining`.

## A lossy leader on full links

Commit `8d877c05` made a proposer wait for an entry of the new term, and repeat only the batches that the new leader lacked. It was removed.
At 5,900 writes/s over 300 Mbit/s, on 12 reserved CPUs, a p99 under 100 ms over 60 s permits 3,540 slow writes:

| Code | Slow writes in 6 s, with the steal |
|---|---|
| Without it | 155 (0%), 343 (2%), 616 (4%), 0 (1%), 5 (0%) |
| With it | 262 (1%), 3 (1%), 113 (0%), 17,497 (7%, 4,955 failed), 14,723 (5%) |

So the [earlier miss](entry-forwarding.md) did not recur without steal, and the change gained nothing. The two bad runs do not separate it from the steal. A backlog at two thirds of the links' capacity still takes seconds to clear.
In one run on a saturated machine, thousands of writes also failed after the fault, while the former leader caught up.

## Not changed

- **A delay that moves to each leader** cost 280-310 ms each time at 3,000 writes/s: 100 ms for its detection and 200 ms for the handoff to cross it. A takeover would need the first delayed message, at 200 ms, and so gain a quarter.
  Only an election during the silence is faster, and followers lengthen that timeout after each leader that turns out to be alive.
- **Takeovers beside a second capped member.** A leader withdraws its standby when it begins a handoff, which then takes up to 1 s to cross a cap. And a standby can be capped too, after which the hold-down keeps it.
  Keeping the standby, and holding down only takeovers after one, changed nothing measurable in ten pairs at 2 Mbit/s on a busy machine: 233-2,980 slow writes against 137-2,946. Neither change was kept.
- **`MaxUnaryRetries`.** `REFUSED_STREAM` would need no attempt, but it would fail the write of a default client that meets two slow members. The documentation says to keep the default.
- **Lines.** No heuristic was deleted. Without the limit on a lossy socket's events, the one undisturbed pair had a worst second of 1,262 against 414 ms.
