# What happens to a call that a member cannot answer

**Problem.** A member that was cut off or catching up sent its redirect error to every caller, and ended every stream. Only clientv3
with another endpoint recovers from that. The fault tests used only that client, and the other clients were tested only on a healthy cluster.

**Choice.** One loop (`api/route.go`) redirects, serves or forwards a call, and otherwise waits for a change. Renewals are routed one by one.
A watch of a client that does not resume is taken from the hub and continued by `watchrelay`, from a peer and later from the member itself.
clientv3's watches are still forwarded without decoding, because it resumes them itself.

## Other clients

`steadykv-bench clients --duration 12s`, five clients of each kind, one run each on busy CPUs. Failed calls, of 300 to 1,700 per kind:

| Fault | Patroni | python-etcd3 | JSON | Round-robin gRPC | clientv3, one endpoint |
|---|---|---|---|---|---|
| Each of the next three, steadykv | 0 | 0 | 0 | 0 | 0 |
| No quorum for 3 s, etcd | 0 | 65 | 64 | 63 | 0 |
| Leader stopped for 3 s, etcd | 0 | 11 | 12 | 13 | 11 |
| Leader cut off for 3 s, etcd | 0 | 32 | 31 | 31 | 31 |
| Restart and catch-up, steadykv | 0 | 154 | 50 | 0 | 43 |
| Restart and catch-up, etcd | 0 | 179 | 163 | 0 | 93 |

In the last two rows, the only endpoint of one client in five is down for a while.

The same run found that Patroni failed 4 renewals in a rolling restart, and none on etcd. It opens a stream for each renewal, a stopping
member ended those, and Patroni treats any error in such a stream as fatal. They now get a second to finish.

## Recognizing a retry

clientv3 does not mark a retry, and an address does not identify a client. The options were:

| Evidence | Result |
|---|---|
| Equal request bytes | A client that repeats one put beside a member with 200 ms of delay: p99 1,130 ms |
| Equal bytes and a shorter timeout (chosen) | 17 ms |
| Holding redirects and releasing them together, to see clientv3's 25 ms backoff | Not built. It needs no deadline, but delays the calls that it tests. |

A first version sampled one call per distinct request. In the simulated test, a repeating client with two endpoints was then classified
wrongly, because one call in 16 returns four times by chance. All calls with that request now count.

Without a quorum every client looks as if it had one endpoint, so the classification ends with the outage. With 2,000 agents that have two
endpoints each, a 3 s loss of quorum caused 14,645 redirects and 23,388 stream restarts, against 101,599 and 54,004 before (one run each).
Both comparisons also include the new routing policy. An idle watcher opened 44 streams in 3 s without a quorum; it now opens at most 6. It
cannot be 1, because a member cannot tell the loss of the quorum from its own isolation, in which the watch should move.

## A wrong guess

Forwarding looked harmless for every method. But `etcdctl endpoint health` then passed on a member that was still copying its state, and
`TestRollingReplacementKeepsHistory` failed. That command ends with `Alarm`, which an unavailable member therefore does not forward.

## Rules and limits at 0cbe9992

### Calls and streams

| Caller | The member is slow | It cannot answer, but a peer can | It reaches no serving peer |
|---|---|---|---|
| clientv3 with another serving endpoint | Redirected | Redirected | Redirected |
| clientv3 without one | Served | Forwarded | Waits; a call or keepalive stream is redirected every 500 ms, and a watch every 5 s |
| Any other client; `RangeStream`, `Snapshot` | Served | Forwarded; a watch continues from the peer without ending | Waits until its deadline, or 10 s without one |

- A call that requires a leader fails after 1 s without one. A gRPC keepalive stream ends after a wait of 7 s.
- A client has no other serving endpoint if its redirected requests return, which takes up to five attempts. That holds for a second at first, and for up to a minute if it recurs.
  A retry is recognized by its shorter timeout, so a client that repeats one request without a deadline per call may be served slowly.
- A member that reaches no serving peer refuses clientv3's watch streams with `REFUSED_STREAM`, unless they return at once. It sends GOAWAY for a keepalive stream, and after 1 s to a clientv3
  behind a balancer, up to 500 a second. The next connections from that address wait up to 0.8 s, or about 2 s after a keepalive stream with a token, so that the client uses its other endpoints. A peer that does not hear the member counts as unreached.
- For clientv3s of a DNS name, that member also refuses connections for 0.8 s, at intervals that double from 2 s to a minute.
  A new connection of such a client causes a refusal at once, on a second such schedule, so that its dialer passes two cut-off members.
  `steadykv status` and the recovery command retry a refused connection for 1 s. A JSON call that connects at that moment fails,
  so a listener with JSON clients refuses none in the first 5 s, unless a client of a name renews a lease with a TTL under 20 s.
- Clients of a balancer or a name get no GOAWAY if the member hears enough leaderless voters to rule out a quorum.
- A retry is answered once its redirects have taken as long as an answer.
- A redirect uses one of clientv3's `MaxUnaryRetries`, so keep the default. Pauses alone rarely cause one; lag and link faults do.
