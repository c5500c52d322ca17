# Bug 412: 30% loss on all of one member's links hangs watches and expires leases

**Found by** the acceptance checks, and for the proxy the model tester `kubernetes`.

**Symptom.** With 62 watch streams on each connection, watches stayed silent for minutes. One run lost 321 renewed leases and failed 8,386 writes.

**Cause.** Under that loss TCP delivers a few packets a second, so a busy connection falls behind for good. By reading, a drain kept such connections in three ways:

1. Moved streams end over many seconds, and the first trials of held connections fell into that time. A trial that received a reopened stream by chance
   took its client for one without an alternative, and 16 such trials released the whole address.
2. A served connection was drained only after answered pings, which waited behind its backlog without a bound.
3. A call whose headers had arrived before the final GOAWAY waited for its body, and so was not repeated elsewhere.

**Fix.** No trial begins while the ends of an address's streams are in transit. A served clientv3 connection that has lost packets and leaves a ping unanswered for 2 s,
or 6 s if it may have no alternative, gets a GOAWAY (`frontend/stalls.go`). Incomplete requests are refused with `REFUSED_STREAM`, which gRPC repeats.

A proxy on the lossy machine used two random members, over the lossy links. It now prefers the one member on its machine, which redirects it only while it cannot answer.
In one run of 60 s, that machine's kube-apiserver failed no call, its write p99 was 25 ms, and its watch lagged by at most 0.1 s.

**Cost.** A one-endpoint clientv3 that shares its address and certificate with clients of other members can be held again when its connection stalls.

**Measured.** `steadykv-bench faults --faults loss-all --scale 0.6 --keys 100000 --agents 64 --duration 40s`, patched to open 62 streams for each agent, on a shared machine with up to 28% CPU steal:

| Code | Victim | Failed calls | Lost leases | Streams over 5 s late | Write p99, ms |
|---|---|---|---|---|---|
| Before | Follower | 49 | 0 | 37 | 811 |
| Before | Follower | 13 | 0 | 49 | 24 |
| After | Follower | 0 | 0 | 26 | 18 |
| After | Leader | 0 | 0 | 50 | 315 |

These runs did not reproduce the lost leases or the lasting silence, so they do not confirm the first two causes.

**Second cause.** A moved stream sends all its queued events before its end, megabytes on some connections. Each needs room in the HTTP/2 window,
and so a `WINDOW_UPDATE` from the client, whose retransmission timeout the server cannot cap. `ss` showed drained connections that had nothing in the kernel and had sent nothing for seconds.

**Second fix, undone.** On a drained clientv3 connection, a moved stream had 0.5-1 s for its backlog. Then a send that would wait failed, and the stream ended with its status,
or with `RST_STREAM` inside a message. Neither needs a window. But such a stream got no progress, so its idle watches resumed wrongly ([bug 697](bug-697-drain-omits-final-progress.md)).

Seconds until all 992 streams of `TestLossOnAllLinksDelaysNoWatch` had the last event, each run, on a shared machine with a load average of 50-160.
The last four rows add to a first version of the fix, which applied only to connections that had lost a packet, and took 1-11 s in 12 runs.

| Code | Seconds |
|---|---|
| Before the second fix | 5, and over 40 in five runs |
| With it | 1, 2, 2, 5, 8, 8, 9, 18 |
| Not kept: `TCP_NOTSENT_LOWAT` of 16 KiB | 1, 2, 12, 13, 14, 19 |
| Not kept: 8 KiB, and no further frame once 4 KiB wait for a write | 2, 3, 3, 5, 13, 15 |
| Not kept: a minimum retransmission timeout of 8 ms | 1, 2, 5, 7, 10, 12 |
| Not kept: a TCP reset after 2.5 s | 1, 1, 27, 29, 30, 35 |

**Third cause.** The test machine's default congestion controller is BBR. With CUBIC, the usual default, which takes each loss for congestion, nearly every busy stream stayed behind.

**Third fix.** A connection that loses packets or stalls switches from CUBIC or Reno to BBR. A stream that a drain moves discards its queued events, and each watch
gets progress up to its own first discarded event (`watch/discard.go`). Unlike in the second fix, no progress is omitted. Compacted events, a message that has been taken for sending,
and everything before a creation or cancellation are still sent.

Clients with an event that late, of 352, with three members and 30% loss on a follower, at a load average of 100-250. Each row sums two alternating runs of three loads:
96 clients with 3 streams of 300 KB/s, 48 with 3 of 2 MB/s, and 32 with 62 of 80 KB/s. No watch had a gap or a duplicate.

| Kernel's default | Code | Over 5 s | Over 25 s |
|---|---|---|---|
| CUBIC | Before | 351 | 334 |
| CUBIC | After | 74 | 12 |
| BBR | Before | 50 | 22 |
| BBR | After | 51 | 2 |

Single runs of 176 clients. The differences among the last five rows are within the noise, and none of those was kept.

| Kernel's default | Variant | Over 5 s | Over 25 s |
|---|---|---|---|
| CUBIC | Only the discard | 128 | 50 |
| CUBIC | Only the switch | 45 | 14 |
| CUBIC | Both, but the switch only at the drain | 43 | 9 |
| BBR | The discard, and `TCP_NOTSENT_LOWAT` of 16 KiB; the kernel still filled its last buffer to 53 KB | 31 | 5 |
| BBR | The discard, 8 KiB, and `MSG_EOR` against that | 14 | 1 |
| BBR | The discard, and a minimum retransmission timeout of 8 ms | 12 | 2 |
| CUBIC | Both, and a ping every 10 ms of the drain | 25 | 5 |
| CUBIC | Both, and a ping in each packet, to multiply the acknowledgements | 40 | 5 |

Streams over 5 s late in `steadykv-bench faults --faults loss-all --scale 0.3 --keys 60000 --clients 10 --wide-watch-share 0.8 --compaction-interval 20s --duration 35s`,
twice on the leader and twice on a follower: with CUBIC 3, 13, 12, 8 before and 1, 0, 2, 5 after; with BBR 7, 1, 1, 1 before and 1, 0, 0, 6 after. No run lost a lease.
Two runs before the fix failed 1 and 12 calls, and none after it failed any. The machine was overloaded, so latencies say nothing.

**Cost of the third fix.** The next member reads the discarded events from its history. A compaction between the discard and the resumption ends such a watch as compacted.
A connection keeps BBR after a single lossy or stalled period. A drain makes one more system call for each connection.
BBR can keep a low rate after the loss has ended. With one-endpoint clients on a CUBIC route, 1 of 15 runs had a connection at 30 kbit/s, whose watches were still behind 30 s later.
None of 15 had that before the fix. The switch stays, because without it nearly all busy streams are that late during the loss.

**Open.** The end of a stream still waits behind the bytes in the kernel, and one message of each stream. `ss` showed the late connections with 2-70 KB left, a congestion window of 1 and a timeout of 1 s,
while their clients had nothing to send. Lost acknowledgements inflate TCP's round-trip estimate, Linux allows no cap below 1 s, and a packet and its acknowledgement both arrive only 49% of the time.
Plain TCP with BBR and the drain's options needed over 5 s for 20 KB on 1 of 60 connections, and for 60 KB on 18. Only a reset overtakes that data. It omits the progress,
and it is sent once: a client that misses it waits until it sends something itself. Loss is not masked without UDP.

**Tests.** `TestNoProbeBeginsWhileStreamsOfItsAddressMove`, `TestServedConnectionIsDrainedWhenItStalls` and `TestPromptDrainRejectsOnlyACallWhoseRequestIsIncomplete` fail at 04687cf.
`TestProxyPrefersTheMemberOnItsMachine` and `TestMemberRedirectsTheProxyOnItsMachineOnlyWhileItCannotAnswer` cover the proxy.
`TestConnectionThatLosesPacketsSwitchesToBBR`, `TestDrainedMemberLeavesTheBacklogToTheNextEndpoint` and `watch.TestWatchesResumeExactlyAfterRandomBacklogsAreDiscarded` cover the third fix.

**Expected failure.** `TestLossOnAllLinksDelaysNoWatch`: some of 992 watch streams are more than 5 s late.

**At the reference load.** Four runs at fc17961, before the third fix, on a nearly idle machine with at most 3% CPU steal, lost no lease. The goal of no late stream is missed in each.

    steadykv-bench faults --keys 400000 --compaction-interval 20s --data-root /dev/shm --warmup 5s --duration 60s --faults loss-all --fresh-clusters --runs 2

| Victim | Write p99, ms | Failed calls | Streams over 5 s late |
|---|---|---|---|
| Leader | 29 and 65 | 21 and 0 | 1 and 3 |
| Follower | 19 and 12 | 178 and 0 | 4 and 1 |

**Cost of the later fixes at that load.** Three more runs of each commit, with `--runs 1`, alternated on an idle machine. None lost a lease or gave a wrong answer, and each still had late streams.

| Commit | Victim | Write p99, ms | Failed calls | Streams over 5 s late |
|---|---|---|---|---|
| fc17961 | Leader | 65, 12, 12 | 0, 1, 19 | 3, 1, 3 |
| 64c1e05 | Leader | 12, 12, 12 | 2, 6, 60 | 3, 1, 5 |
| fc17961 | Follower | 12, 11, 11 | 5, 1, 0 | 2, 9, 2 |
| 64c1e05 | Follower | 12, 12, 12 | 1, 2, 0 | 2, 1, 3 |

**Fourth fix.** Events stay out of a lossy socket, and `stalls.go` is gone; see [leaving quickly](../leaving-quickly.md). `TestDrainFindsFewEventsInALossySocket` covers it.

**Fifth fix.** The drain begins sooner, and every socket has a short retransmission timeout; see [the matrix](../stock-matrix.md#loss). About one busy stream in a run is still late.
