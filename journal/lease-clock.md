# The lease clock

## Problem

Time without a serving leader must not count against a lease. In 0.2.0 each gap between two steps added up to 50 ms to the
lease clock, and a leader that had lost its quorum counted all its time until it stepped down. `TestPausesDoNotCountAgainstLease`
grants a 2 s lease on three members and pauses them after every 100 ms. One run on 0.2.0:

| Repeated pause | Serving time before the expiry |
|---|---|
| All members, 30 ms | 1.63 s |
| All members, 150 ms | 1.72 s |
| Both followers, 150 ms | 0.98 s |

The simulator missed it because its check copied the implementation: it forgave 50 ms of each pause.

## Options

A process sees only samples. After a late step it cannot know when the pause began, so the whole gap must go.

| Option | Result |
|---|---|
| Lower the cap to one tick | Not built. Each pause still counts for up to 10 ms. |
| Restart every TTL after any late step | Not built. One late step per TTL keeps an abandoned lease for ever. |
| Leave out late gaps, and silences of the quorum longer than a heartbeat plus 20 ms (before commit 7f151e2) | With repeated 45 ms pauses of the followers, 26 of 200 simulator seeds failed. With `--heartbeat-interval=100` the limit is 120 ms. |
| The same, with a confirmation round at each tick and a limit of 25 ms | No early expiry in 200 seeds of each of six pause patterns. On long lossy links [no lease expired](restart-review.md). |
| The same, with a heartbeat in place of that round (chosen) | No early expiry in 100 seeds of each pattern. |

The third option passed on one seed and was landed. The wrong guess was that an outage longer than the limit is always seen: an answer
that is delayed in transit arrives during the outage and shortens the silence. Without jitter, none of the 200 seeds expired a lease early.

`lease.Clock` counts a gap of at most 15 ms, and only once a quorum has answered after it. An expiry waits for another 50 ms, which covers
one outage that is too short to see. A pause longer than the election timeout still restarts every TTL.

## Cost and limit

While leases exist, the leader sends each peer 100 heartbeats a second instead of 50. On a busy machine, expiries are later. The table has
the time until an abandoned 5 s lease expired, with three members and busy loops pinned to two cores of a machine under other load. The runs alternated.

| Busy loops | 0.2.0 | With rounds |
|---|---|---|
| 0 | 5.02, 5.01, 5.01 s | 5.08, 5.07, 5.07 s |
| 16 | 5.05, 5.04, 5.04 s | 6.07, 5.48, 6.14 s |
| 48 | 5.11, 5.11, 5.12 s | 7.70, 7.55, 6.77 s |

Repeated pauses that leave no gap above 15 ms, and no silence above 25 ms, still count. They cannot be told from the wait for a tick, and
delay a renewal by no more than that. A leader that never steps twice within 15 ms expires nothing.

`raft.Core` and the serving modes keep their capped clocks. Their timeouts must still fire when every step is late.

## Limits of the promise at 0cbe9992

With the `LeaseCheckpoint` gate, the time under successive leaders adds up. Time in which the member that received its last renewal is silent, starved, lagging, drained or has faulty links does not count, up to one more TTL. Each leader change restarts every TTL, and pauses do not count, so an expiry can be late without bound. A pause of the leader of over 15 ms, or by `SIGSTOP` of over 0.5 ms, does not count, nor does a silence of the quorum of over 25 ms; shorter ones count as service. While every quorum has a member with a congested CPU, repeated ones count up to 90 and 150 ms. If nearly every answer of the quorum is that late, each counts as up to 4 ms. A holder cannot know that its lease is still valid: guard its writes with a revision.

## Leases that were lost after a quorum loss

A model tester saw 1-3 of 500 leases of 10 s end after three of five members were killed for 4 s, and the other two were then cut off. Two more runs lost 3 and 2, and recorded the times.
Each client had its last answer 3.0-3.3 s before the kill, and clientv3 closed the keepalive channel 10.5 s after that answer, about 3 s after the restarts began. The leases expired 11.4 s after the restarts began, so the outage did not count.
clientv3 tries one endpoint twice a second, and these few probably drew only the two members without a quorum.
