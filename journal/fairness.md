# Fairness in an overload

## Problem

Each member had one FIFO of proposals, with up to 4 MiB in flight, and admission counted calls by connection. 256 puts of 1 MiB over 1 Gbit/s links failed 33-43% of another
client's writes. At five times the capacity in transactions of 128 puts, half of them failed and watches were 11-27 s late.

The client to protect is heavy too, and may share its user with the flood. So neither "light clients first" nor an equal share for each connection or prefix protects it.

## Design

`fairness.Gate` stands before the decoding of a request, on members and proxies.

| Question | Choice | Alternatives |
|---|---|---|
| Where to queue | Before decoding. One latency then covers the CPU, the links, the disks and the applier, and a flood holds no budget | In `replica.proposals`: the flood would still be decoded and compressed, and would fill the FIFO budgets before it. Not built |
| Order | Hierarchical self-clocked fair queueing by user, three prefixes and connection. Finish times let a small call overtake a large one | Small writes first: in a prototype it halved the throughput of a transaction flood, and it does nothing against small puts |
| Invented prefixes | A history of each node's rate. Up to twice that passes without the window, and weighs as much as all siblings in the queue | Without a history, one heavy client beside 1,000 new prefixes looks like a flood beside 1,000 tenants |
| Faults | The same history: a fault raises the delay but no rate, so steady load is never throttled by one | A window for all load shrinks at each stall |
| Amount in flight | A window in cost, at a queueing delay of 20 ms, and up to 45 ms for a small window | A rate needs a window as well, for the first burst. Not built |
| Excess | Refused after 7 s at first and then after 1.5 s, and by the poller once 2,048 calls wait | Fewer HTTP/2 streams, or unread sockets: an open loop then queues in the client until each call has no time left, and renewals wait too. Not built |

Scans have no cost in advance. They keep their time slices and memory budgets, whose turns now use the same queue. The replica's FIFO remains behind the gate, and expiries pass it.
A call that waits in the gate has not been proposed and keeps its absolute deadline, so the [order of abandoned writes](abandoned-writes.md) is unchanged.

## What failed

- **Only the member's own latency.** A quorum commits without the slowest member, which lagged by up to 700 ms while the others saw 25 ms. With the base rule below,
  counting that lag as a delay took the write p99 beside transactions from 352-1,688 ms to 80 ms, and the throughput from 0.87 to 0.71 of the capacity.
- **A flat delay as the new base latency.** The draining of a first burst, a lagging member and a busy machine all look flat. Each opened the window to 16-256 MiB. The base now
  rises only once the window is small, at once as far as round trips and syncs explain it, and otherwise after a second.
- **A minimum rate for every known flow.** The flood's first calls created hundreds of flows before the window was full. A flow now needs a second of history.
- **Sparing every connection with usual calls.** A flood's first calls are within the member's usual rate, so the queue reached 26,000 calls. Now a usual call must overtake a waiting one.
- **The lowest latency of one round as the base.** It is too low when latency is erratic. The base is the minimum of a moving average.
- **The first sample as the base.** A member that started during a flood kept a window of 390 KiB against its peer's 64 KiB in the model, and of 6 MiB on real links. Round trips and syncs now bound the first base.
- **A rest after each time slice of a scan** while writes are delayed. Beside lists, the write p99 was 162 and 170 ms with it, and 135 and 152 ms without. It was not kept.
- **A higher target beside large writes.** Each member measured another, so one was squeezed, took the queue for its base, and squeezed the next: the model's median rose to 300 ms, against 34 ms with one target.
- **Refusing after 1.5 s from the start.** A model tester compared finite loads with 0.4.0, which refused none of them. The gate refused 22 of 300 puts of 1 MiB, and 1,883 calls of a steady 4,000 a second
  after a restart. The first refusal now takes 7 s, a timeout in the queue, or arrivals that would wait for 7 s. Without the last, the write p99 beside transactions was 72-143 ms instead of 63 ms.
- **Reopening the window only after a rise of the base by 250 ms.** With syncs of 100 ms, a call waits for up to two, which is near the target, so a window that had shrunk grew by 5% a round.
  Of 10,000 puts at once, 8,129 were refused. They now take 1.7 s, against 0.6 s in 0.4.0 (later fixed: [bug 860](bugs/bug-860-burst-on-slow-disks.md)).
  That applies only from a commit latency of 90 ms. Without that bound, the write p99 beside large puts was 156-504 ms instead of 50-99 ms.

## The lease clock

It dropped each step gap above 15 ms, which is one time slice of Go's scheduler. While a voter's CPU is congested and entries are in progress, it now tolerates six times as much,
and expiries wait 250 ms longer for an outage that this hides. The cost is that repeated pauses below 150 ms can count against a lease during an overload.

That first rule was too wide. With two of five voters congested, a lease of 1 s expired after 0.66 s of service in the simulator, although the other three were a quorum. The 250 ms also ended with the overload,
so a single pause counted. Now every quorum must have a congested member, and 150 ms of lateness must precede the tolerance.

## Figures

Five members with one CPU each, on a machine that others kept at a load of 30 to 100. The protected load is a tenth of the reference load with fewer keys and watches, from the lean client.
Each row is one run of 6 to 14 s, from the flood's first instant, at different commits of this work. Capacity is what a closed loop got beside that load. No row with the gate failed a call or lost a lease.

| Flood | Offered / capacity | Served / capacity | Write p99, ms | Watch p99 | Latest expiry after its TTL, s | Leader changes |
|---|---|---|---|---|---|---|
| Transactions, 5 connections, before | 5.0 | 0.88 | 1,987 calls failed | 4,915 | Over 10 | 0 |
| The same, members on 8 shared CPUs, without the gate | 5.0 | 0.89 | 207 calls failed | 5,112 | 2.2 | 0 |
| The same, with it | 5.0 | 0.83 | 70 | 72 | 0.3 | 0 |
| Transactions, 2,000 connections and 1,000 invented prefixes | 5.0 | 0.97 | 99 | 100 | 0.5 | 0 |
| Transactions through one proxy | 5.0 | 1.05 | 68 | 78 | 0.3 | 0 |
| Small puts, 5 connections, before | 1.4 | 0.72 | 1,917 | 1,917 | Over 10 | 1 |
| The same, members on 8 shared CPUs, without the gate | 1.4 | 0.91 | 393 | 365 | 0.8 | 0 |
| The same, with it | 2.5 | 0.47 | 158 | 178 | 0.6 | 0 |
| Small puts, 2,000 connections and 1,000 invented prefixes | 2.7 | 0.57 | 270 | 266 | 0.7 | 0 |
| Small puts through one proxy | 5.0 | 1.30 | 60 | 59 | 0.2 | 0 |
| Large puts, 2,000 connections | 5.0 | 1.28 | 80 | 348 | 0.9 | 0 |
| Large puts, 5 connections | 5.0 | 0.74 | 62 | 65 | 0.8 | 0 |
| Large puts, 1 Gbit/s, a third of that load, and a capacity of 25 a second | 5.0 | 0.65 | 258 | 270 | 0.3 | 0 |
| Grants, 5 connections, whose expiries are not in the capacity | 2.4 | 0.35 | 406 | 1,229 | 0.7 | 0 |
| Grants, 2,000 connections | 1.3 | 0.85 | 184 | 184 | 1.8 | 0 |
| Lists, 5 connections | 5.0 | 0.68 | 135 | 158 | 0.9 | 0 |
| Lists, 2,000 connections and 20 prefixes | 3.6 | 1.21 | 154 | 158 | 0.8 | 0 |

On the 8 shared CPUs a closed loop got 2,848 transactions or 110,000 small puts a second with the gate, and 3,094 or 91,000 without it. An uncongested call spends 0.2 µs in the gate (`BenchmarkUncongestedCall`).

The full-size runs have not been made. On 32 cores they are:

```sh
taskset -c 20-31 steadykv-bench flood --member-cpus 0-3,4-7,8-11,12-15,16-19 --baseline-fsync --lean-client --runs 3
# Repeat with each of:
#   --proxies 2                                    through the proxy
#   --clients 3000 --agents 3000                   15,000 connections of each kind, with one identity
#   --flood-prefix /registry/events/               Kubernetes' one user
#   --flood-prefixes 1000                          invented prefixes
#   --kinds large-puts --peer-bytes-per-second 125000000 --scale 0.1
```

## Open

- **Small calls and lists** continue in [floods.md](floods.md).
- **Large puts on slow links.** One put holds the leader's link for 33 ms, and five members do not coordinate. In the model, a utilization of 0.85 has a p99 of 122 ms. The real links also moved to UDP. Only the leader could space them.
- **A handoff at the start** of a flood of 128 KiB puts over links of 8 MiB/s: the queue appears before the committed rate shows a surge, and the puts are too small for the rule of large writes.
- The benchmark has no auth, so only the model tests the division among users. No test fails without the proxy's gate alone.
- The overload of the disks in [overload.md](overload.md#disks-as-the-bottleneck) has not been repeated with the gate.

## Rules and limits at 0cbe9992

### Fairness

When writes queue anywhere in the cluster for over 20 to 45 ms, each member holds back new ones before it decodes them. A proxy does the same.

- **Usual load always passes.** That is up to twice what a user, a key prefix or a connection sent in the seconds before the overload.
- **The rest is shared equally** among users, then among each user's prefixes, down to three components such as `/registry/pods/default/`, and then among connections.
  Shares are in cost: a request's bytes, 4 KiB for the call and 2 KiB for each further operation. New prefixes and connections take nothing from established ones.
- **Lists** take turns for processors and memory in the same way. Short reads wait only while the CPU is the bottleneck. Watches, renewals and expiries never wait here.

On slow disks and long links the tolerated delay is three quarters of a commit. A healthy voter that lags counts as a queue, so its watches stay current.

### Calls

The CPU is *congested* while over a tenth of the runnable goroutines wait more than 4 ms for a processor.
Congestion is *sustained* once it fills 100 ms of the last 400 ms.

| Condition | Calls that fail with `too many requests` |
|---|---|
| A call has been held back for 7 s and four commits, without an election; for 1.5 s once calls are refused, time out or arrive too fast for that | That call |
| Such calls are refused, or 2,048 are held back while the CPU is congested | New ones on the connections of the busiest users and prefixes, unless those carry usual load too. If they are many, each is read only every 0.2 s at worst. |
| A list has waited for four fifths of its timeout | That list, and then new ones of its prefix and connection while 64 wait |
| Sustained congestion, with 512 calls in flight per processor, at least 1,024, and half a second of the usual load | New key and lease calls on the busiest connections |
| An admitted write has waited 1 s for earlier ones to commit | New writes |
| `--max-inflight-requests` or `--max-inflight-bytes` is reached | All but streams, calls such as `Status`, and connections with few calls |

A refused call changes nothing. A member that is not in the mode [`serve`](../docs/internals/routing.md#serving-modes) may redirect clientv3 instead.
