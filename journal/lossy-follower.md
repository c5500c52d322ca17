# A lossy follower on separate machines

## Problem

With 30% loss on a follower's peer port, five machines had a write p99 of 68, 60 and 130 ms. One machine never showed that:
its links have no jitter, and its client paths no queue.

The figures below are from five 8-core virtual machines and a generator, joined by tunnels with an MTU of 60,000 bytes. Each run is
15 s on a fresh cluster with 150,000 keys, at 7,500 writes/s, or half of that with one endpoint. "Jitter" adds 2 to 6 ms to what the
victim sends, to clients too. The machines' speed drifts: write p50 moved between 17 and 28 ms within minutes.

## Three causes

**A false drain.** With lossy peer links, a fifth of the sampled client connections sufficed as evidence. Those connections had
retransmitted under 1% of their segments, behind 50 to 80 ms of queue in a saturated tunnel. One retransmission in each of two
periods marked a connection for 1.5 s, unless a single 50 ms period had 16 clean segments. The drain moved all streams, and a client with one
endpoint lost service altogether (18,452 failed writes). Now clean segments add up across periods, and loss behind more than 25 ms of
queue does not count. A drain fell inside the measurement in 6 of 16 runs before, and in 0 of 14 after. Real client loss on one machine
gave a p99 of 12 to 13 ms in four runs after the change.

**A collapsed window.** A trace of a run with jitter, whose p99 was 688 ms, showed the follower's window at its minimum of 6 KiB for
at least 700 ms. Two steps in the controller explain it. A delayed round cuts the window to the bytes in flight, which are few while a member deflects. And one
sample of 64 packets above 42% loss blocked growth until the next sample, which so small a window takes most of a second to collect.
The leader's window also halved repeatedly and regrew by a sixteenth a round. The tests of loss had round trips of at most 1 ms, and no jitter.

**Flapping.** The follower changed its mode 5 to 9 times in 15 s, and each episode delayed the calls that it had accepted. A backlog of its own proposals causes no lag, so it
kept its calls during the collapse. A member with lossy links now deflects for 10 s after lag or a stall.

## What each transport change gains

One-way p99 in milliseconds of the simulated channel: 20 MB/s, MTU 1500, a 4 ms round trip, 30% loss, one seed. Jitter is each way.

| Variant | No jitter | 3 ms, reordering | 4 ms, ordered | 6 ms, ordered | 9 ms, ordered |
|---|---|---|---|---|---|
| Before | 18 | 45 | 51 | 694 | 474 |
| All changes | 12 | 23 | 35 | 52 | 469 |
| Without three copies of each retransmission | 18 | 34 | 52 | 76 | 296 |
| Without the 10 ms target under loss | 12 | 23 | 365 | 83 | 574 |
| Without the 20 ms confirmation of a queue | 12 | 23 | 35 | 146 | 249 |
| Without growth in proportion to the headroom | 12 | 23 | 39 | 134 | 507 |
| Without one decay of the reordering window per round trip | 12 | 490 | 35 | 52 | 469 |

The copies alone made the reordering case worse (198 ms), because spurious losses then reduced the window. Keeping an idle sender's window
and expiring the loss sample change nothing at this steady load; unit tests cover them. The last column is still bad: 18 ms of jitter looks like a queue.

## On the machines

Write p99 in milliseconds. Runs alternate, and no write failed unless stated.

| Conditions | Before | After | No fault |
|---|---|---|---|
| The slowest machine is the victim | 84, 115, 126 | 71, 70, 76 | 44, 46, 79 (earlier) |
| Jitter | 63, 174 | 182, 108 | |
| Jitter, no lists or wide watches | 65 | 58 (transport only) | 31 |
| Jitter, one endpoint | outage | 203 | |
| Jitter, one endpoint, no lists or wide watches | 73 | 75 (with the 20 ms deflection below) | |
| MTU 1500, 1,500 writes/s, no lists, 12 s | 33, 21, 26 | 39, 27, 34 | 25 |
| The same, one endpoint | 37, 25, 31 | 31, 24, 26 | 22 |

In the runs with jitter above 100 ms, p50 was high from the first second, before any deflection, so the machines were probably slow then; no run without a fault
confirms that. At an MTU of 1500, clients with all endpoints were 6 to 7 ms slower after the change in each pair. The tunnels' cost for each packet may be the cause.

Under `bandwidth` on the leader, on one machine, the first version lengthened the commit gap from 66-73 to 80-112 ms. With no confirmation and no extra copies
behind a queue above 20 ms, it was 61-95 ms against 61-119 ms (three alternating runs each).

## Rejected

- **Deflecting from 20 ms of lag.** It gave 51 instead of 58 ms in one run. A retry returns to the same member one time in five, and clientv3 waits 25 ms before its
  fourth attempt, so deflection has its own tail. A client with one endpoint also loses about 100 ms before it is recognized.
- **Two copies of all new data.** Simulated p99 fell from 11 to 10 ms at an MTU of 1500, for 2.4 instead of 2.1 bytes per byte. Forward error correction
  could save at most the one remaining round trip, and was not built.
- **A target of 13 or 20 ms under loss.** It tolerated more jitter, but the queue at a bandwidth cap rose to 16 or 24 ms (simulated).
- **Sampling the delay from pings too.** It helped at an MTU of 60,000 and hurt at 1500 (1,078 against 51 ms, simulated).

## The tail without a fault

It comes from the tunnels between the generator and the members, which carry the lists and the wide watches. In a run with a write p99 of 79 ms, a separate UDP echo
measured p99 round trips of 9 to 88 ms on them (maximum 228 ms), and 4 to 8 ms between members. Timers were at most 7 ms late, and the garbage collector's pauses that we read were under
0.5 ms. In single runs, p99 was 44 ms as configured, 46 ms with `GOMAXPROCS=8` and 36 ms without lists.

## Open

- A drain still strands a client whose only endpoint is that member, if client loss is real.
- Under `bandwidth` on the leader, 2 of 13 short runs failed one or two writes at the 5 s deadline, one before and one after these changes. The cause is unknown.
