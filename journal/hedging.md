# A proxy's choice of members and copies

## Problem

A proxy must mask one faulty member, with two connections and copies of at most 5% of its calls. It has two shapes: one
proxy with thousands of calls a second, and 40,000 sidecars with a call every 2.7 s each. A sidecar has almost no samples,
and whatever it does on weak evidence happens 40,000 times.

## Design

`internal/client/hedging` decides, `internal/client/upstream` executes, and `internal/rpc/grpcclient` carries the calls.

| Question | Answer |
|---|---|
| Which two members? | The one on the proxy's machine, if there is exactly one, and otherwise a random order of the proxy's own. That is even without coordination, and even again after a recovery. |
| When is a call late? | After about the 98th percentile, starting at 13 ms for writes. After two samples above twice that, at three times the lesser one. |
| Who gets a copy? | One late call at a time, and no scan. If its copy wins clearly, the member is suspect, and all its late calls are copied. 25 calls earn a copy. |
| What is silent? | A member that leaves a ping unanswered which the other answered promptly. Only late calls and late or idle streams cause pings. Copies of its calls are charged only if they lose. |
| When is a member replaced? | A suspect one gets trials, which are hedged reads. Four passes clear it; two failures move its remaining streams and replace it within 8 s, or after 100 calls. |
| When does it return? | After as long as it has been failing, from 10 s to 5 minutes, as a third connection that must first pass eight trials. |
| Redirects | A header says whether the proxy has a healthy alternative, so the member need not guess. A drain sends a proxy no GOAWAY, except behind a balancer: its trials are redirected, and it leaves. |
| Which cluster? | The one that two given endpoints report, or most if they disagree. It changes, as after a restore, only if none of the old members answers and a majority of the given endpoints agree, or a member's URL reports a bumped revision. |
| Auth | A session is opened, and the membership read, with the token of a call in progress. Without one, the cluster ID comes from a refused watch. |

A ping is a call of a method that does not exist. HTTP/2's PING would not do: etcd and steadykv close a connection
after three without a response in between, and the second member gets no calls.

## What a model of 1,000 sidecars refuted

`model_test.go` runs the policy against members that are only latencies.

| First guess | Result | Change |
|---|---|---|
| Take as a sample the first call that starts after the last sample and ends | That is the fastest of many. A busy proxy spent its whole budget (4.0%), and had none for a lagging member: worst second 302 ms | Choose the sample at its start: 1.8%, 16 ms |
| A slow quantile suffices | When all members slowed to 70 ms, sidecars copied 23% of their calls, ran 4.6 trials per call and dialed 93 times a second | The last two samples set the delay and the tolerances, and the other member's queueing extends the silence: 0.07 trials per call, no dial |
| A budget for each proxy protects the cluster | Every sidecar has saved two copies, and spends them in the first 5 s of an overload | The copy names its delay, and a member that is as slow refuses it before reading it: 0.4% of the calls are executed twice |
| Twice the recent latency is a good delay | Only if p50 is far below p99. With the benchmark's 7.5 and 13 ms, a member with 15-20 ms of delay gave a p99 of 26 ms | The quantile alone: 17-23 ms |
| A failed member should keep its trials | One that pauses for 1 s in 3 passed one before each replacement: 19,500 trials a minute | No trial while a replacement is planned: 3,500 |

Still weak: a sidecar whose two members hang together waits 1 s. If both are cut off from the quorum but answer pings, it
dials within 1 s of suspecting both.

## A member that answers pings but has no peers

After a cut of its member's peer links for 1.5 s, 36 of a proxy's 40 concurrent writes missed their timeout of 1 s. The member had proposed them, so it could not
redirect them. It answered pings, so it was not silent, and the budget of a quiet proxy held four copies.

A member that redirects new calls now answers a ping with a redirect. Its late calls are then copied like those of a silent member, unless the other member redirects too.
The members' own budget keeps a shared overload from doing that. No write failed in 8 runs of `TestProxyMasksAPeerCutOfItsMember`.
A first try signaled only the mode `unavailable`, and 36 still failed: the member redirects within about 0.1 s, and takes 0.5 s more to become unavailable.

## Refusals

Three errors could look like a refusal after a commit: grpc-go's `ResourceExhausted` or `PermissionDenied` for a reset
stream of a forwarded call, a response that exceeds 2 GiB when it is sent, and the proxy's own lack of memory for a response.
All are now `Unavailable`. `grpcclient` returns a status only if the server sent it.

## grpc-go or an own client

Commit 31ceb14 has grpc-go, with one connection and no request IDs. Puts of 4 KB without TLS, two alternating runs each on a busy
VM; the generator's own cost is subtracted.

| | grpc-go | `grpcclient`, with hedging |
|---|---|---|
| CPU per put, one each millisecond | 482, 538 µs | 333, 325 µs |
| The same, five at a time | 186, 191 µs | 116, 130 µs |
| Allocations per put | 90 | 3 |
| An idle connection | 38 KB, 5 goroutines | 9 KB, 1 goroutine |

Most of the rest is waking threads. The whole proxy needs 0.128 ms per write at 7,500 writes/s with three processors, 0.110 with
two and 0.081 with one, so it keeps one until that is 70% busy.

With that rule it needs 0.11 ms at 7,500 writes/s and 0.24 ms at 1,000, and adds 0.8-1.0 ms at p50, on a machine where a TCP echo takes
0.74 ms. That misses the goals of 0.1 and 0.5 ms. System calls are 38% of the profile. Yielding before a write, so that calls share it, gained nothing (0.107-0.111 ms).

## Real members

One short run each, at 1,500 writes/s on a busy machine. No call failed, and no lease or stream was lost.

| Proxies | Fault | Write p99 | Worst second | Copies |
|---|---|---|---|---|
| 4,000 sidecars, 15 s | None | 14 ms | 28 ms | 0.7% |
| | Follower hangs | 21 ms | 26 ms | 1.9% |
| 10-20 proxies, 6 s | Follower killed, hung, paused, throttled, delayed, capped, or with 30% or 100% loss | 14-16 ms | 14-24 ms | 0.2-0.7% |
| | Leader killed or hung | 60-71 ms | 110-120 ms | 0.7-0.9% |

Three members with one processor each were offered 70,000 writes/s. Sending each shed call to the other member, within the budget, made
5.9% copies; one at a time makes 0.6-1.0%. They then completed 36,200 and 31,300 writes/s, against 39,500 and 35,900 through proxies
that never copy. So few copies cannot cost that much themselves. The members' load was less even (63-136% against 87-115%), so
either suspicion moves calls off a saturated member, or the machine's noise did. That is not resolved.

## Rules and limits at 0cbe9992

The proxy connects to two members, and follows membership changes. It prefers, in this order:

1. The member on its machine, if exactly one URL has that address or host name. That masks packet loss on the machine's links.
2. Replicas (permanent learners), once there are as many as voters. Until then all members share the clients.
3. The members of its `--zone`.
4. A random order of its own, which spreads a fleet evenly.

Its watches leave a connection that is over 500 ms behind, if the other is faster.

Keep `--endpoints` current for its next start. It follows a restore once no old member answers, if most of `--endpoints` or one old member's URL
reach the restored cluster. For any other cluster, restart it, unless you have [returned to that](../docs/backup.md#the-replaced-cluster).
