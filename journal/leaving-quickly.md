# Stock clients leave a lossy or starved member

This continues [selective-drain.md](selective-drain.md) and [cpu-starvation.md](cpu-starvation.md). Five members and the generator had 12 CPUs of a shared machine with a load average of 20-130, and BBR.
Windows lasted 6-12 s from the fault's onset. Most figures are single runs, and none is at the reference load.

| Load | Options | Quota and cap |
|---|---|---|
| Small | `faults --scale 0.3 --keys 30000 --agents 200` (4,500 writes/s, 237 connections) | 6%, 30 Mbit/s |
| Fleet | `fleet --shape 5000x5 --write-rate 5000 --read-rate 1000 --keys 30000 --list-rate 0 --lease-ttl 10s` | 7%, 33 Mbit/s |

## Loss

The end of a moved stream waited behind the events in the kernel. A connection now samples `TCP_INFO` after each 8 KiB that it writes. After a loss, and for 32 segments for each one,
its watch streams take turns and dequeue only while under 4 KiB are unacknowledged. Once the policy expects a drain, they dequeue nothing. The limit applies only to a client
with an alternative, and ends after 3 s without a drain. The final progress is unchanged, so bugs 692 and 697 stay closed.

| Variant | `TestLossOnAllLinksDelaysNoWatch` passes |
|---|---|
| The limit, and a minimum retransmission timeout of 45 ms from the start | 10 of 12 |
| That, and nothing while a drain is expected | 17 of 24 |
| Chosen: that, but 45 ms only after a loss | 21 of 24 |

These differences are within the noise. In a black hole the socket had 18 KB at the drain, against 70-75 KB. Under 30% loss, the connections that were still open 3 s after their GOAWAY had had
0-12 KB, mostly with a timeout of 1 s and a congestion window of 1. So the rest is TCP's backoff, and **some streams are still over 5 s late**.

| 30% loss on all links, small load | Failed calls | Streams over 5 s late |
|---|---|---|
| Follower, 0.4.0 | 0, 0, 0 | 5, 1, 2 |
| Follower, alternating with those: answers instead of redirects in the drain, and a cap on TCP's backoff from the first loss | 7, 9, 0 | 2, 2, 1 |
| Follower, without both | 0, 0, 0, 4 | 2, 0, 0, 0 |
| Leader | 0, 0 | 2, 2 |
| Both | 0, 3 | 3, 3 |

The two causes in the second row were not separated. With them, the fleet failed 5 calls and had 4 late streams on a lossy leader.

## A CPU quota

A follower under 6% began its drain after 3.7 s. Each pause left a backlog, whose work overdrew the quota and lengthened the next pause. `member/starvation.go` has the new order of work.

| Step, cumulative | Fleet, follower: failed calls | CPU time for 5,008 GOAWAYs |
|---|---|---|
| Before | 527, and 1 lost lease | |
| No reading after a pause; GOAWAYs from one goroutine, first where a call waits | 1,335, and 143 lost leases | About 560 ms |
| The peers' TCP readers wait too (with a profiler) | 2,138 | 670 ms |
| One processor; the mover skips its count of movable streams; the gate closes after 60 ms | 0; 0 | 266 ms |

The wrong guess was that the GOAWAYs themselves were the cost. They took 25-36 µs each, whereas the scheduler took 25% of the quota and the mover's scans 17%. The changes of the last row were not measured separately.
`TCP_CORK`, which leaves the transmission to a kernel timer, showed no gain and was dropped.

| Small load: failed calls | Leader | Follower | Both |
|---|---|---|---|
| Before | 383; 0.4.0 had 77, 49, 446 | 907 | Not finished |
| Intermediate versions | 0, 432, 70, 0, 14 | 0, 0 | 1 |
| Final | 0, 0, 3 | Not run | Not run |

In the run with 432, slightly busy peers probably kept the member from expecting a drain, so that it read a second backlog. That threshold is now lower. The later failures were mostly reads that crossed
a GOAWAY and were served; they are now redirected. With the fleet, a leader failed no call, but 41 streams were over 5 s late. The fleet's write p99 stays above 100 ms for 5-6 s.

**Cost.** Under stops for 150 of 200 ms, the first second's p99 was 520 ms, against 180 ms in 0.4.0. A starved leader's commit gap was 86-697 ms, against 109-275 ms.
The wait for 30 ms without a pause took most of each run of 50 ms. A member now skips it after a run of 30-90 ms, and a model tester then measured 166-328 ms in four runs, against 158-307 ms in 0.4.0.
The first pause still has the wait. Five pairs under a quota showed no difference, and one of four other runs failed 15 calls.
A wait of 10 ms after any single pause gained as much, but the drain under a quota began later in three of four pairs.

## Two slow members

gRPC repeats an excluded call once, so a call that crosses two final GOAWAYs fails. The member with the higher ID now delays its final GOAWAY, and redirects the calls in transit.
With 200 ms of delay on two members, the fleet failed 48 writes before and none after; the generator was saturated in the second run.

That is too expensive for a starved member with a fleet: it failed 12,141 calls, and 4,866 where noise made a single victim defer. Both now exclude calls if they have over 1,024 connections, which failed 787.

## The declared listener

Commit `4fa50358` has it: `--failover-client-port` declares that all clientv3s of a port have other endpoints, and a drain closes that listener. Cells are failed calls; streams over 5 s late; the worst second's p99 in ms.

| Fault | Default | Declared |
|---|---|---|
| Quota, leader | 0; 0; 3,932 | 0; 0; 1,655 |
| Quota, follower | 0; 0; 664 | 0; 0; 1,688 |
| Quota, both | 1; 0; 2,982 | 1; 0; 2,294 |
| Quota, leader of the fleet | 0; 41; 3,178 | 0; 0; 2,064 |
| 30% loss, both | 0; 1; 2,818 | 0; 4; 1,163 |
| 200 ms, both | 0; 0; 1,999 | 0; 0; 2,130 |

It was faster in four of six pairs, probably because no trial readmits a busy client, but it failed as many calls. It replaces no code, because clients with only etcd's flags need the default policy. `20f6550a` removed it.

## Heuristics

Each was disabled for one run of six drain tests in `test/clients`, which the unchanged server passes.

| Heuristic | Without it | Verdict |
|---|---|---|
| Census | A watch with one endpoint gets no event; large puts fail | Kept. A learner fetches only from its group of 8 and the voters, and a voter from no fed learner. |
| Hold | Clients with all endpoints return to the member | Kept |
| Trial | A watch with one endpoint gets no event; large puts fail | Kept. An address whose clients all passed an endpoint check skips its first one. |
| Endpoint check | A client with one endpoint times out | Kept, and extended to every address that a peer knows |
| Retry tracker | Clients with one endpoint time out | Kept |
| Release after a pause | Replaced by an early trial | Deleted |
| Table of stranded clients | Replaced by an early trial when a peer stops serving | Deleted |
| Stall checks, and waiting for moving streams | Replaced by a timeout of 2 s for a redirect's proof | Deleted |

The three replacements passed those tests, but had no runs with a fleet of two endpoints.

| Lines without tests | 0.4.0 | Now |
|---|---|---|
| `rpc/frontend` | 3,916 | 3,916 |
| `consensus/routing` | 944 | 1,320 |
| The API's census, mover, retry, route, supervisor and `watch_turn` files | 1,116 | 1,179 |

**The goal of fewer lines is missed.** Most of the new ones in `routing` are for zones and leader placement.

## `MaxUnaryRetries`

A redirect fails a client that has no attempt left, and nothing on the wire shows that setting. `REFUSED_STREAM` needs no attempt, but a second refusal fails a write, and a cut-off member cannot know that it is the only one.
So members instead avoid the redirects that gain nothing: for the lag of a pause under 2 s, on a member that pauses have drained and that is current, and on a drained member for a client whose endpoint checks all returned.
**Lag and link faults still fail such a client's calls,** and on a busy machine so can the catch-up after a pause.

## Other faults, and what is left

- On one member, 200 ms of delay and the cap failed no call and delayed no stream by 5 s. The fleet had only the cap on its leader, with the same result.
- A member answers a write from its own log. With a fifth of the bandwidth or CPU time that it needs, a write that commits 1 s after the onset is answered after 5 s. With 30 Mbit/s on two members, 324 calls failed before and 475 after.
  The leader would have to return the results, or the member would have to redirect a batch that the new leader's log lacks.
- While its TCP readers wait, a starved member takes its links for one-way, and logs that.
- Bugs 698 and 749 are unchanged.

## Full-size runs

    steadykv-bench faults --keys 400000 --compaction-interval 20s --data-root /dev/shm --warmup 10s --cooldown 0s --fresh-clusters --runs 3 --compact \
        --faults loss-all,delay-all,bandwidth-all=100Mbit,cpu-quota --roles leader,follower,leader+follower
    for fault in loss-all delay-all bandwidth-all=100Mbit cpu-quota; do for role in leader follower leader+follower; do for run in 1 2 3; do
        steadykv-bench fleet --shape 15000x5 --keys 400000 --compaction-interval 20s --data-root /dev/shm --compact --windows $fault:$role
    done; done; done

Each fleet window needs a new cluster, because clients return to a drained member only after a minute.

## Later changes

**Clients with one endpoint** fared worse than in 0.4.0. Three members; one client with only the victim and one with all members, on one address, each with 50 puts a second for 6 s. Cells are the first client's worst call in seconds.

| Victim's pauses, ms | 0.4.0 | Before | No suspension under a light load | And a proof that awaits handlers |
|---|---|---|---|---|
| Follower, 150 of 200 | 0.35, 1.8 | 0.56, 4.8 | 1.6, 1.6, 1.5 | 0.36, 0.36 |
| Leader, 150 of 200 | 0.36, 1.6 | 2.1, 3.8 | 0.35, 1.8, 1.6 | 0.37, 0.36 |
| Leader, 80 of 100 | 1.5, 1.5 | 2.1, 6.3 | 2.4, 1.6, 1.5 | 0.29, 0.27 |
| Follower, 95 of 100 | 1.8, 4.7 | 5.2, 9.1 | 10, 3.5, 10 | 0.59, 0.37 |

Only the first two columns alternated. After a pause, the answer to a ping could be handled before the retry that had preceded it. The member took that for another endpoint, and held the client for 1.2 s, as 0.4.0 did.
On a loaded member such a client still waits while replication is suspended.

**Stall checks and the wait for moving streams are back,** in a smaller form, with their tests. Their replacement did not drain a stalled connection on which no request arrived.
A request for trials during the first hold was lost, which the replacement's test hid by repeating it.

**Two starved members** fail no call at the small load if the leader is replaced within 200 ms, in four of five such runs; the fifth had two members exclude 142 calls, which is not explained.
With 5,000 agents, 884 writes failed. A member cannot tell a repeated call from a first one without reading it, and its quota barely covers the GOAWAYs.

**Uneven streams** after a disk stall at the target load were no effect of the stall. In one logged run a member lagged while the leases were granted. Each redirect advanced a client's round robin,
so the watch streams that opened next skipped one member and doubled on the following one. No rebalancing followed, because there had been no streams at the recovery. A lasting skew now starts one.

**Members still forward with grpc-go,** and renew forwarded leases with their own code; only the watch relay is shared with the proxy. `grpcclient` would raise a slow client's window from 64 KiB to
256 KiB or more, and needs its own dialing and keepalives. That was not built.
