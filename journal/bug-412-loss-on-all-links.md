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

**Open.** The end of a stream waits behind the 128 KiB that the kernel holds, which took up to about 25 s. The ten runs at the reference load on an idle machine
have not been made. Loss is not masked without UDP.

**Tests.** `TestNoTrialBeginsWhileStreamsOfItsAddressMove`, `TestServedConnectionIsDrainedWhenItStalls` and `TestPromptDrainRefusesOnlyACallWhoseRequestIsIncomplete` fail at 04687cf.
`TestProxyPrefersTheMemberOnItsMachine` and `TestMemberRedirectsTheProxyOnItsMachineOnlyWhileItCannotAnswer` cover the proxy.

**Expected failure.** `TestLossOnAllLinksDelaysNoWatch`: some of 992 watch streams are more than 5 s late.
