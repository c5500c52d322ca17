# One budget for moving clients

## Problem

Cheap connections and rare collections removed the first cause of the fleet's collapse, but not the second. On five members and five
generators with 8 cores each, 40,000 agents with two endpoints had a write p99 of 30 ms. After 5 s at three times the load, about
30% of the writes kept failing until the run was stopped a minute later. Four members drained, one of them four times, and TLS handshakes
took half of its CPU time. Cores were idle throughout.

The network was the bottleneck: each machine's tunnel carried about 100,000 packets a second, and a follower normally receives 20,000.
A saturated link looks like a faulty one, and each reaction sent more packets over it. Earlier tests shared 200 connections, where a move costs nothing.

**The measurements are few and noisy.** Two or three members at a time lost 20-55% of their CPU time to steal. Two machines were replaced
for that, without effect. The steps below were cumulative and not alternated, so they show mechanisms, not exact gains.

## Steps

40,000 agents with two endpoints and 300,000 keys. Recovery lasts from the trigger's end until every second's p99 is under 100 ms.

| Step | Overload | All agents reconnect |
|---|---|---|
| Before | No recovery | Not reached |
| 1. Drains and stream moves share a rate, and stop for a surge or a majority | 5 s; then none in 15 s, with 268,000 stream restarts and 2 lost leases | 12 s; 122,000 restarts |
| 2. Only the slowest member redirects in a surge, and arrivals are paced | 0 s; then 14 s, beside 45% steal, with 28,000 restarts | 2.7 s; 7,700 restarts |

- **Wrong guess: redirects are cheap.** After step 1, redirecting members received 200-260 MB/s, against 135 MB/s for one that served. A client whose
  two endpoints both redirect repeats its 4 KB up to 100 times, which kept both from catching up. A shed call was redirected too.
- **Arrivals.** 340,000 watches are created in one round trip each. The existing limit charged a stream only after 64 requests. New streams are
  paced only while a surge slows some member, so streams still resume at once after a crash.
- **Telling load from a fault.** CPU congestion does not show a saturated network, and a majority rule misses two saturated members of five.
  The order does: load-induced symptoms follow a rise of the request rate. The baseline adapts in seconds, so a fault at a lasting peak counts as a fault.
- **Wrong guess: a surge should always hold streams.** With few connections and a fault 4 s after 60,000 watches were created, watch p99 rose from 0.2-0.4 s
  to 4-6 s under a bandwidth cap or an outbound partition. Up to 256 connections are now exempt, as is a member that no quorum hears: 0.1-0.4 s, on another machine.
- **Not built:** `SO_PRIORITY` for peer sockets. Packets were dropped in the device's ring, and never in the queueing discipline, so it could show no gain here.
  Staggered trimming and cleaning: all members do clean together, at about 0.25 core each, but steal hid any effect.

## Result

No run after step 2 lost a lease or collapsed, and load caused no drain. One window of 20-25 s each, unless two are given.

| Agents, keys | Window | Write p99, or the first second under 100 ms | Later seconds over 100 ms |
|---|---|---|---|
| 19,000, 2 million | Healthy; stalling leader; lossy leader | 80; 80; 75 ms | Up to 130; 248; 180 ms |
| | Overload, twice | 2 s and 2 s after its end; 69,000 and 61,000 writes failed | Up to 258 ms |
| 40,000, 2 million | Healthy, twice | 94 and 43 ms | Up to 227 ms; none |
| | Leader change | At once | None |
| | Overload, twice | 2 s and 2 s; 66,000 and 71,000 failed | None; up to 1,163 ms beside 49% steal |
| | All reconnect | Before the last watch existed | 115 and 100 ms |
| 40,000, 300,000 | Healthy, twice | 25 and 80 ms | None; 328 ms |
| | Leader's disk at 10 IOPS | 84 ms | Up to 221 ms |
| | Follower killed | 1 s; 1,086 failed | 729 ms beside 53% steal |
| | 20% loss everywhere for 2 s | 1 s | Up to 688 ms, likewise |
| | Rolling restart, 58 s | At once; 55 failed | None, but up to 2.7 s during it |
| | 30% loss on all that a follower sends | 5 s from the onset; 5 failed | None |

So the strict target, no slow second from 5 s after a trigger, was missed in most windows. The rolling restart was slow where a member stopped
before the clients had reconnected to the previous one.

With few connections, on one machine at 3,000 writes/s, the write p99 of 12 s from the onset of the leader's fault was, alternately:

| Fault | Before, ms | After, ms |
|---|---|---|
| 30% loss on peer and client links | 30, 56, 19, 33, 37, 85 | 29, 18, 29, 20, 20, 31 |
| 200 ms delay | 219, 215, 209 | 233, 209, 199 |
| Bandwidth cap | 369, 274, 172 | 262, 274, 217 |

## Cost

A drain of 16,000 connections takes 5 s, in which p99 was 500 ms. By extrapolation, 40,000 take 13 s. A real fault
that starts in a surge waits up to 15 s longer for its drain.

## Rules and limits at 0cbe9992

### Moving clients

A [redirect, a moved stream or a drain](../docs/internals/routing.md#serving-modes) makes work for other members, so they share a budget: 3,000
streams and connections a second, after a member's first 256. A *surge* is a rise of a member's requests by 30% plus 1,000 a second. It
lasts 5 s longer, or up to 15 s while the member stays slow.

| Reaction | Stops |
|---|---|
| Redirecting calls | For all but the member furthest behind, if most members are slow, or two during a surge or CPU congestion. |
| Moving streams | When the lag or link fault ends, if most members have one, and during a surge or CPU congestion. A member that is cut off, or cannot answer for 5 s, still moves them. |
| Draining | If most members are slow, or two during a surge with over 256 connections. With that many, a second drain needs a [severe fault](../docs/clients.md). Drained and silent members remain a minority; the lower ID goes first. |
