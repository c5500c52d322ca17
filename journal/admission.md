# One model for what clients may use

## Problem

Limits applied after the allocation: `--max-inflight-bytes` counted a request once it was complete, and the JSON gateway a response
once it was converted. Sorts, backups and open calls were not counted, and a call that sent only headers took a slot of
`--max-inflight-requests`. The tests missed this because they checked the counters, on members without a memory limit.

## Design

Package `admission` has three mechanisms, and each is fair among connections.

- **Shares** for what a call can hold without limit: its stacks and its small requests. Nothing can wait for these, so excess is refused.
- **Sized budgets** for bodies, decoded requests, responses and the applier's time, reserved in that order. A body is reserved whole before its
  stream gets more than a 64 KiB window. Growing bodies step by step needs no round trip, but grpc-go interleaves its streams,
  so all would fill the budget half complete. That option was not built.
- **Time slices** on half of the processors, for scans and conversions.

A transaction that would hold the applier is refused before it is proposed, which changes no result of applying. Its ranges can change in
between, so cluster version 2 also fails it after 2^21 compared live keys, a number that all members agree on.

## Measurements

`steadykv-bench abuse --duration 4s`: three members with a 2 GiB cgroup and 1,024 descriptors each, a million small keys and 100 MB of
large ones. One run each, on 32 cores that other work kept at a load average of 45 to 230, so latencies are upper bounds. The bystander
shares a process with the abusive clients. Its p99 is the highest of puts, gets and renewals. Rows with * precede fixes 2 to 5 below.

| Case | Before | Bystander p99, ms | Peak RSS, GB |
|---|---|---|---|
| none* | | 5 | 0.50 |
| json-lists* | | 22 | 1.14 |
| json-puts | | 63 | 0.91 |
| large-puts* | All members killed | 97 | 1.12 |
| canceled-puts* | | 34 | 1.11 |
| gzip-requests | | 56 | 0.81 |
| empty-compares* | | 11 | 0.73 |
| backups* | | 33 | 0.85 |
| lists* | | 24 | 1.31 |
| range-streams* | | 25 | 0.71 |
| sorts* | All members killed | 12 | 0.55 |
| filters* | | 18 | 0.50 |
| txn-gets* | | **115** | 0.87 |
| range-compares* | 1,598 of 2,400 requests failed | 70 | 0.50 |
| observers* | | 70 | 0.64 |
| contenders* | | **103** | 0.65 |
| headers-only* | 941 of 2,400 failed | 13 | 0.53 |
| stalled-senders* | | 49 | 0.63 |
| stalled-readers | | **156** | 0.69 |
| resets* | | 31 | 0.52 |
| idle-connections* | | 62 | 0.50 |
| slow-watchers* | | **115** | 0.63 |
| large-deletes* | | 23 | 0.70 |

Only four cases ran on the old code. No row had a failed request, a dead member, an election or a lost lease.

The six mixes of `test/abuse` at `-scale 1` had no outage either, and peaked at 1.69 GB. **They miss the goal of 100 ms**: renewals had a p99 of
57-299 ms, and three mixes refused 2, 16 and 19 of the bystander's 2,400 requests. Six of the heaviest cases at once reached 1.94 GB and refused 186.

A build whose errors named their source found the cause. The bystander was refused at 12 calls while 60 MB were free: the first connections had taken
three quarters of the budget, and the rest gave each 16 MiB divided by the number of busy connections, light ones included. Now each takes only
a sixteenth of what is left of the third quarter. That alone ended the refusals in five of six mixes; in the other, 190 JSON requests left 8 calls. So the
minimum share is now 1/64 of the free memory. With both, one run of 10 s each, at a load average of 84 to 98, refused nothing:

| Case | Bystander p99, ms | Generator lag p99, ms |
|---|---|---|
| txn-gets | 97 | 13 |
| contenders | 49 | 3 |
| stalled-readers | 69 | 2 |
| slow-watchers | 75 | 27 |
| filters+stalled-senders+large-puts+txn-gets | **147** | 20 |
| observers+json-puts+gzip-requests+lists | 87 | 5 |
| backups+headers-only+sorts+resets | 29 | 7 |
| stalled-readers+range-streams+large-deletes | **188** | 92 |

These latencies are not comparable with those of 4 s, in which a case's first burst weighs more. No change aimed at them.

At 10,000 writes/s on three members, alternately, CPU per write was 0.395, 0.375 and 0.398 ms before the budgets and 0.386, 0.392 and 0.398 ms
with them. The p99 was 6.6, 8.0 and 4.9 ms, and 7.0, 4.5 and 5.6 ms.

## Wrong guesses

1. Reserving a write's response after its commit was not enough. The applier had already copied the value, and 4,000 failed swaps
   killed two members. It now copies 32 MiB for all waiting results. JSON lists fell from 1.57 GB and 262 ms once their buffer was allocated at its final size.
2. Compressed requests waited for memory while they held a decompressor. 10,000 of them killed two members.
3. Memory budgets alone did not bound the processors that decode. A mix with JSON and gzip requests caused an election.
4. "A connection may hold what it leaves free" leaves 1/(n+1) only if holders release. Connections that arrive in turn leave 1/2^n, so the last quarter is set aside.
5. With every budget full, garbage took RSS to 2.07 GB of 2.15. With a soft limit on the heap and fixes 2 to 4, the same mix took 1.94 GB.

## Forwarded watches

grpc-go receives a message whole without revealing its size, and an idle stream cannot hold a reservation for one. The serving member
therefore announces each response above 64 KiB in a message of its own. Fragments were not tried: a relay would have to join them.

## Not covered

A blocked connection's output, the window of a forwarded watch stream, the
kernel's socket buffers and HTTP requests other than the gateway's have no budget.

## All cases on a quiet machine

`steadykv-bench abuse --duration 8s` at fc9edba, one run on 30 CPUs. Times are in ms. `large-deletes` misses 100 ms; its generator, which also
receives the 600 copies of each 40 MB revision, was itself 47 ms late. It was not profiled.

| Case | Server | Write p99 | Read p99 | Renewal p99 | Generator lag p99 | Failed requests | Peak memory | Dead members | Term changes | Lost lease | Own attempts, completed/failed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| none | steadykv | 2.72 | 2.24 | 2.18 | 1.18 | 0 | 462.2 MB | 0 | 0 | false | 0/0 |
| json-lists | steadykv | 14.6 | 15.1 | 12.9 | 1.65 | 0 | 1.14 GB | 0 | 0 | false | 45/0 |
| json-puts | steadykv | 9.98 | 8.00 | 6.91 | 2.27 | 0 | 915.1 MB | 0 | 0 | false | 1944/0 |
| large-puts | steadykv | 55.8 | 50.7 | 37.4 | 5.82 | 0 | 921.8 MB | 0 | 0 | false | 6848/64191 |
| canceled-puts | steadykv | 28.7 | 10.8 | 7.74 | 1.20 | 0 | 960.1 MB | 0 | 0 | false | 5679/4686 |
| gzip-requests | steadykv | 10.8 | 9.09 | 9.22 | 2.91 | 0 | 770.6 MB | 0 | 0 | false | 0/0 |
| empty-compares | steadykv | 5.18 | 4.06 | 6.59 | 1.26 | 0 | 651.0 MB | 0 | 0 | false | 0/384 |
| backups | steadykv | 7.36 | 6.78 | 6.40 | 1.46 | 0 | 742.2 MB | 0 | 0 | false | 137/0 |
| lists | steadykv | 19.2 | 16.1 | 16.9 | 1.30 | 0 | 1.10 GB | 0 | 0 | false | 125/0 |
| range-streams | steadykv | 15.4 | 14.1 | 11.4 | 2.62 | 0 | 614.3 MB | 0 | 0 | false | 949/0 |
| sorts | steadykv | 4.99 | 2.98 | 2.59 | 1.23 | 0 | 531.4 MB | 0 | 0 | false | 0/3611 |
| filters | steadykv | 4.99 | 3.07 | 3.10 | 1.26 | 0 | 462.4 MB | 0 | 0 | false | 900/0 |
| txn-gets | steadykv | 53.2 | 65.0 | 14.2 | 2.21 | 0 | 891.3 MB | 0 | 0 | false | 55521/512 |
| range-compares | steadykv | 53.8 | 52.7 | 15.0 | 1.23 | 0 | 464.1 MB | 0 | 0 | false | 36/236 |
| observers | steadykv | 3.68 | 3.26 | 2.66 | 1.25 | 0 | 541.4 MB | 0 | 0 | false | 0/0 |
| contenders | steadykv | 29.2 | 33.8 | 3.81 | 1.22 | 0 | 578.3 MB | 0 | 0 | false | 0/0 |
| headers-only | steadykv | 3.17 | 2.46 | 2.46 | 1.20 | 0 | 485.4 MB | 0 | 0 | false | 0/4 |
| stalled-senders | steadykv | 3.33 | 2.75 | 2.66 | 1.25 | 0 | 568.3 MB | 0 | 0 | false | 0/52 |
| stalled-readers | steadykv | 20.7 | 23.6 | 15.9 | 1.25 | 0 | 715.7 MB | 0 | 0 | false | 0/145 |
| resets | steadykv | 3.55 | 2.59 | 2.53 | 1.25 | 0 | 496.3 MB | 0 | 0 | false | 0/0 |
| idle-connections | steadykv | 47.6 | 53.2 | 45.6 | 4.99 | 0 | 464.0 MB | 0 | 0 | false | 0/0 |
| slow-watchers | steadykv | 77.8 | 79.9 | 87.0 | 27.1 | 0 | 676.2 MB | 0 | 0 | false | 7/0 |
| large-deletes | steadykv | 122 | 118 | 122 | 47.1 | 0 | 788.8 MB | 0 | 0 | false | 6/0 |

## Rules and limits at 0cbe9992

### Client memory

A member reserves memory before it receives a request or builds a response, and counts it until the socket has accepted the
last byte. The budgets are parts of its memory limit, which is that of its cgroup or else the RAM.

| Memory | Budget | When it is exhausted |
|---|---|---|
| Connections (8 KiB), watch and keepalive streams (2 KiB), calls (24 KiB; 40 KiB for locks and elections), unanswered renewals and small requests | 1/8, at most 4 GiB | Beyond half, a connection may hold a sixteenth of what is left of the third quarter, for each kind of call. The rest is for connections with few calls. Further calls fail with `too many requests` and streams with `Unavailable`; renewals wait. |
| Requests above 64 KiB, and decoded requests | `--max-inflight-bytes` | They wait. On a connection that also serves JSON over HTTP/2, they fail. |
| Responses above 8 KiB, forwarded watch responses above 64 KiB, sorts and backups | `--max-inflight-response-bytes` | They wait. JSON counts four times. One that needs more than both this and a quarter of the memory limit fails with `ResourceExhausted`. |

Small, medium and large reservations have separate parts of a budget, as do backups and forwarded RangeStreams. So a page never waits for a whole list, nor that for a backup, and clients take turns.
While a call waits, the member closes each connection that holds such memory and transfers less than 1 MiB in 2 s, and logs its address.
The same applies to a connection above its share of calls, if those wait for it to send or read.
A single gRPC response that holds such memory, and is not read for 4 s on an otherwise busy connection, fails alone.
So does one that is read at under 0.5 MiB/s, if its connection holds over an eighth of the memory for large responses and another connection waits.
A RangeStream whose client takes 0.5 s for a chunk yields its memory between chunks to the calls that wait.
Slow backups and forwarded RangeStreams that stay within these limits can still delay each other.

### Long scans

Scans of over 512 keys, backups and the conversion of large messages share half of the processors, in slices of 2 ms that follow all other work. A canceled scan stops.

All writes wait for the compares and ranges of a transaction that writes. One that would take longer than a compare of a million revisions
fails with `InvalidArgument`: that is 350,000 returned keys, 150,000 sorted ones or 110,000 compared values. A member paces smaller ones to a tenth of the time.
A transaction of only compares and ranges has no such limit.

`steadykv-bench abuse` runs abusive clients against members with 2 GiB, and [measures](admission.md) a well-behaved one.
