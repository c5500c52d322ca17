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

**Open.** The end of a stream waits behind its backlog. Even with the second fix it waited behind the bytes that were written before it. Lost acknowledgements inflate TCP's round-trip estimate, so the slowest connections
send one packet per timeout of 0.7-1 s, and Linux allows no cap below 1 s. Only a reset overtakes that data, and it is sent once: a client that misses it waits until it sends something itself.
The runs at the reference load on an idle machine have not been made. Loss is not masked without UDP.

**Tests.** `TestNoTrialBeginsWhileStreamsOfItsAddressMove`, `TestServedConnectionIsDrainedWhenItStalls` and `TestPromptDrainRefusesOnlyACallWhoseRequestIsIncomplete` fail at 04687cf.
`TestProxyPrefersTheMemberOnItsMachine` and `TestMemberRedirectsTheProxyOnItsMachineOnlyWhileItCannotAnswer` cover the proxy.

**Expected failure.** `TestLossOnAllLinksDelaysNoWatch`: some of 992 watch streams are more than 5 s late.

**At the reference load.** Four runs at fc17961, on a nearly idle machine with at most 3% CPU steal, lost no lease. The goal of no late stream is missed in each.

    steadykv-bench faults --keys 400000 --compaction-interval 20s --data-root /dev/shm --warmup 5s --duration 60s --faults loss-all --fresh-clusters --runs 2

| Victim | Write p99, ms | Failed calls | Streams over 5 s late |
|---|---|---|---|
| Leader | 29 and 65 | 21 and 0 | 1 and 3 |
| Follower | 19 and 12 | 178 and 0 | 4 and 1 |
