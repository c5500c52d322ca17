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
| Excess | Refused after 1.5 s, and by the poller once 2,048 calls wait | Fewer HTTP/2 streams, or unread sockets: an open loop then queues in the client until each call has no time left, and renewals wait too. Not built |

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
- A member that first measures its base during a flood gets a larger window than its peers until the probes correct it: 390 against 64 KiB in the model.

## The lease clock

It dropped each step gap above 15 ms, which is one time slice of Go's scheduler. While a voter's CPU is congested and entries are in progress, it now tolerates six times as much,
and expiries wait 250 ms longer for an outage that this hides. The cost is that repeated pauses below 150 ms can count against a lease during an overload.
