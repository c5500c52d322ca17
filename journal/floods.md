# Floods of small calls and of lists

This continues [fairness.md](fairness.md), which left a write p99 of 135-406 ms beside floods of small puts, lists and grants.

The figures before "A second look" are single runs of `steadykv-bench flood --scale 0.1 --baseline-fsync --lean-client`, for 8 to 12 s from the flood's first instant. Five members had one CPU each,
on a shared machine with about 7% steal. Its capacity varied by a third between runs. The p99 of so short a run is that of the flood's first second.

## Lists

A trace showed three causes. The Go runtime polls the network only when a processor is idle or every 10 ms, so each hop of a write waited behind the scans. A list that needed
a second time slice went to the end of its queue, with its memory. And in a FIFO queue every list was served just as it timed out.

A time slice now begins after a round trip through the runtime's poller (`processors.YieldToNetwork`), a begun scan goes first, and one is refused after four fifths of its timeout.
The three changes were measured together: the write p99 fell from 3,801 and 3,834 ms to 41 ms, and the throughput rose from 0.58-0.69 of the capacity to 0.92. With 2,000 connections they were 54 ms and 0.95.

## Small calls

| Cause | Change | Effect |
|---|---|---|
| A refusal cost 6 µs, and half of a member's CPU time | One decision answers all calls of a method in one read, without decoding their headers. Many flooding connections are read every 60-200 ms | 1.1 µs in `BenchmarkFloodRejection`, and 13% of the CPU time. Throughput rose from 0.25-0.41 to 0.50 |
| The admitted calls of each known connection were within its usual rate, and bypassed the window | Refused calls count against that rate | In the model, a p99 of 408 ms became under 100 ms |
| A connection with three waiting calls was refused beside 2,000 that had five each | Only the heavy part of the queue counts as a flood, and the limit of calls in flight spares the rest | Failed calls of the protected client fell from up to 4,237 to 0-398. None failed in the direct runs with all changes |
| The leader's own calls skip the peer messages that its run queue delays. It kept a window of 300 calls and was saturated, while its followers had 60 and were 45% idle | During refusals, CPU congestion counts as a delay | Write p50 fell from 57-75 ms to 32-45 ms with 2,000 connections, and the handoffs ended |
| Calls that wait for a worker do not show in the scheduler's latency | A long queue of the workers counts as congestion | Write p99 fell from 549 to 150 ms with 5 connections, and from 844 to 340 ms with 2,000 |

## What failed

- **Marking a flood after 256 admissions.** The flood shrank the window to 16 calls, so that took seconds, in which the queue grew and the base latency rose to 100 ms.
- **Pausing a connection that adds to a long queue of the workers,** until its calls have begun (9b75969c). With 5 connections the write p99 fell from 150 to 69 ms, with a pause after 4 calls or after 64.
  With 2,000 it rose from 340 to 487 and 860 ms, and over 10,000 calls of the flood a second timed out, probably in the sockets. It was removed. A pause of only the few heaviest connections is untried.
- **A lower limit of HTTP/2 streams, or unread sockets,** in place of refusals. Neither was built. A client's own FIFO queue then sends each call of an open loop just before its timeout, and unread sockets delay renewals too.

## A failover is no flood

When a member died at twice the reference load, a survivor refused 11 calls: the resuming watches congested its CPU, and its calls in flight reached the limit within 0.2 s.
A serving member now tolerates half a second of its usual load. That run was not repeated.

## A second look

The windows' rounds and the members' modes were logged during a flood, beside profiles. The machine had a load of 20 to 270, and each figure is one run.

| Cause | Change | Effect |
|---|---|---|
| A member that lagged by 50 ms redirected the flood. That cost more than refusing it, so it fell 2 s behind and drained its clients | After 0.4 s of refusals, a member that does not serve refuses their sources for 3 s | Drains in 4 of 9 direct runs before, and in none since. Gets over 2,000 connections: write p99 from 2,130 to 123 ms, with the next two changes |
| Nine readers on one processor each ran until their preemption | One reader for each processor, which yields after 0.5 ms | The first second's p99 with 5 connections: from 219 to 103 ms |
| The closed loop's best batches already count as congestion, so every window oscillated at a quarter of its size | Only the leader counts congestion as a delay | 14% and 7% more throughput, with 5 and 2,000 connections. That is within the noise |
| 2,000 known connections could each begin with eight usual calls | They share the usual burst of their prefix | Not measured alone. The test has under 200 such calls instead of 16,000 |

The failures through the proxy had five causes. All were reproduced at about 11 times its capacity, or with gets.

- It did not measure its CPU, so it refused early only after seconds.
- It took its own delay for the cluster's latency, and opened its window to 20,000 calls.
- A protected connection that was taken for a flood after a stall stayed so, because each delayed read had a second call to refuse. A usual call now ends the suspicion.
- Its readers outran the gate's mutex. Over 100,000 calls waited for it, and each `Leave` behind them, so 30 calls a second passed and `top` rightly named the protected client. The readers now wait for the calls that enter.
  That change took the failed writes from 132-3,360 to 0. The first second's p99 at that rate is still 1.1 s.
- Reads bypassed its gate, and a flood of gets failed most protected calls. They now pass it while 512 are open.

Three attempts failed:

- **Reading only after the runtime has polled the network,** as the scans do. Protected sockets wait in the same queue: the write p99 was 307 and 475 ms, against 135 and 340 ms.
- **No doubling of a large window.** The throughput was 6% lower with 5 connections and 15% higher with 2,000, at the same latency. It was not kept.
- **A second of each prefix's usual rate as a tolerated backlog.** A flood with a history was then detected 5,000 calls late. A backlog now needs a preceding gap.

HTTP/2's limits were considered again and not built, for the reasons above. They would also hold back all calls of a kube-apiserver that has one runaway controller.

### The benchmark

- The capacity was that of three seconds on an empty store, and the flood inherited its data and its leases. It is now measured for as long as the flood, on a cluster of its own.
  The flood's connections get their history from 5% of the capacity during the warmup. **Ratios before and after this change are not comparable.**
- The generator had three processors for three loops that each keep one. It now uses all of its CPUs if the members are pinned. A proxy still shares them.
- With 1,500 clients and as many agents it exceeded its limit of 20,000 descriptors, and waited for its watches. It now opens fewer connections, and reports that limit.

## Figures

The last run of each flood, of 8 to 18 s. Rows with an asterisk precede some of the changes for the proxy. No row failed a call, lost a lease or changed the leader,
each expiry was under 0.4 s late, and the first row of `top` named the flood after 5 s. The generator could not offer five times the capacity of the smallest calls.

| Flood | Connections | Offered / capacity | Served / capacity | Write p99, ms | Watch p99 | Write p99 beside a closed loop |
|---|---|---|---|---|---|---|
| Small puts | 5 | 4.7 | 0.64 | 88 | 89 | 47 |
| Small puts | 2,000 | 3.8 | 0.60 | 104 | 113 | 52 |
| Small puts through a proxy | 2,000 | 5.0 | 0.92, 1.09 | 120, 74 | 123, 73 | 51 |
| Small puts through a proxy* | 5 | 5.0 | 1.00 | 79 | 71 | 61 |
| Gets | 2,000 | 2.2 | 0.52 | 154 | 184 | 36 |
| Gets through a proxy | 2,000 | 5.0 | 0.98 | 160 | 152 | 58 |
| Short lists | 5 | 4.3 | 0.56 | 174 | 180 | 21 |
| Grants | 2,000 | 3.6 | 0.62 | 104 | 103 | 92 |
| Transactions | 5 | 5.0 | 0.93 | 89 | 90 | 45 |
| Large puts | 5 | 5.0 | 0.73, and 0.96 earlier | 80 | 80 | 63 |
| Transactions, beside the Go package | 2,000 | 5.0 | 0.91 | 82 | 81 | 53 |
| Transactions, beside 1,500 clients and 1,500 agents* | 2,000 | 5.0 | 0.93 | 69 | 68 | 51 |
| Small puts, beside those* | 2,000 | 180,000 a second | 32,000 a second | 154 | 158 | Not run |
| Small puts, beside the Go package* | 2,000 | 204,000 a second | 33,000 a second | 152 | 168 | Not run |

These were not repeated, and have the earlier method. With 5 connections, the write p99 was 41 ms beside lists, 97 ms beside puts and deletes, 110 ms beside a mix of all calls,
76 ms beside renewals, and 56 ms beside creations of watches. The throughput was 0.92, 0.31, 2.29, 1.62 and 0.97 of the capacity.

The work continues in [floods-full-size.md](floods-full-size.md), which also lists what is open.
