# Floods of small calls and of lists

This continues [fairness.md](fairness.md), which left a write p99 of 135-406 ms beside floods of small puts, lists and grants.

All figures are single runs of `steadykv-bench flood --scale 0.1 --baseline-fsync --lean-client`, for 8 to 12 s from the flood's first instant. Five members had one CPU each,
on a shared machine with about 7% steal. Its capacity varied by a third between runs. The p99 of so short a run is that of the flood's first second.

## Lists

A trace showed three causes. The Go runtime polls the network only when a processor is idle or every 10 ms, so each hop of a write waited behind the scans. A list that needed
a second time slice went to the end of its queue, with its memory. And in a FIFO queue every list was served just as it timed out.

A time slice now begins after a round trip through the runtime's poller (`processors.YieldToNetwork`), a begun scan goes first, and one is refused after four fifths of its timeout.
The three changes were measured together: the write p99 fell from 3,801 and 3,834 ms to 41 ms, and the throughput rose from 0.58-0.69 of the capacity to 0.92. With 2,000 connections they were 54 ms and 0.95.

## Small calls

| Cause | Change | Effect |
|---|---|---|
| A refusal cost 6 µs, and half of a member's CPU time | One decision answers all calls of a method in one read, without decoding their headers. Many flooding connections are read every 60-200 ms | 1.1 µs in `BenchmarkFloodRefusal`, and 13% of the CPU time. Throughput rose from 0.25-0.41 to 0.50 |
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

## Figures

The last run of each flood, at different commits of this work. No row failed a call, lost a lease or changed the leader, and the first row of `top` named the flood after 5 s wherever it was asked.

| Flood | Connections | Offered / capacity | Served / capacity | Write p99, ms | Watch p99 | Latest expiry after its TTL, s |
|---|---|---|---|---|---|---|
| Lists | 5 | 5.0 | 0.92 | 41 | 42 | 0.1 |
| Lists | 2,000 | 2.0 | 0.95 | 54 | 53 | 0.3 |
| Small puts | 5 | 4.3 | 0.56 | 150 | 154 | 0.3 |
| Small puts | 2,000 | 3.3 | 0.54 | 340 | 311 | 0.3 |
| Grants, with the removed pause | 2,000 | 2.9 | 0.39 | 324 | 406 | 0.8 |
| Gets, before the last change | 2,000 | 2.8 | 0.64 | 786 | 811 | 1.1 |
| Transactions, the same | 5 | 5.0 | 0.73 | 102 | 103 | 0.6 |
| Large puts, the same | 5 | 5.0 | 0.55 | 69 | 68 | 0.5 |
| Puts and deletes, with only the first change | 5 | 4.9 | 0.31 | 97 | 100 | 0.3 |
| A mix of all calls, the same | 5 | 5.0 | 2.29 | 110 | 119 | 0.3 |
| Renewals, which flow control slows | 5 | 1.6 | 1.62 | 76 | 75 | 0.2 |
| Creating and canceling watches, the same | 5 | 1.0 | 0.97 | 56 | 56 | 0.2 |

Small puts over 2,000 connections through one proxy were run only with the removed pause: 675 calls of the protected client failed, its write p50 was 463 ms, and `top` named it instead of the flood.
The cause is unknown. A proxy does not measure its CPU congestion, so it refuses early only after its queue has overflowed.
Short lists over 5 connections were run only with the first change: a write p99 of 639 ms, and one handoff.

## Open

- **Throughput.** Beside the protected load, an open loop of small calls gets about half of what a closed loop does. Four refusals cost a sixth of a served call. The rest is the smaller window, which leaves processors idle.
- **The first second** of a flood over connections with a history. Each may send eight calls as usual, which is 3,200 for a member. The benchmark's measurement of the capacity gives its connections that history.
- **Large puts** reach the gate only with their whole request, so many of an open loop time out before it.
- The reference load at full size, 15,000 agents and the Go package have not been run beside a flood.
