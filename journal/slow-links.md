# Slow, stalled and cut links

## Problem

Disk faults and packet loss on peer links met the targets in the first full fault matrix. The rows below did not.
Figures are single runs of 12 s with five members in network namespaces on one 8-core virtual machine, at 2,250
writes/s, unless stated otherwise.

## Changes

| Cause | Change | Before | After |
|---|---|---|---|
| A capped former leader's own writes waited behind up to 16 MiB of obsolete appends per peer | Unsent messages of the ended term are discarded | 75 failed writes | 0 |
| An outbound delay gave its first round-trip sample only after that delay | Peers report overdue probes (`send_delay`) | detected in 203 ms (simulated) | 96 ms |
| A follower with a cut link to the leader could neither propose nor apply | All its messages are relayed by a third member | 31-42 failed writes | 0 |
| An isolated member sent writes into a dead link for 600 ms | It holds them back after about 40 ms and redirects them | 90-98 failed writes | 10-20 |
| The same, for a follower that is isolated for 2 s of every 4 s | The same | p99 2,195 ms | 36 ms |
| Load above the capacity of any leader's links caused a handoff after every hold-down | A backlog that follows the leadership is attributed to the load | 2 handoffs in 11 s | 1 in 60 s (simulated) |
| With loss on client links, a GOAWAY waited for TCP's 200 ms timeout and its backoff, and a reset after 1.5 s failed the calls in flight | A shorter timeout on lossy connections, and a reset after up to 5 s if few are stalled | failed writes in 2 of 2 runs | see [the fault matrix](fault-runs.md) |

Relaying only proposals would not have helped: a member answers a write when it applies it, so it needs the appends too.

An unthrottled load of 1.2 GB on five machines took 16.1 s before and 15.1 s after, so holding back writes did not
reduce throughput.

## Rejected

- **Telling a cap from a bulk load by a drop in throughput.** A cap that exists before the load rises shows no drop, and
  a pause during a bulk load shows one. One handoff is a cheaper test.
- **A short retransmission timeout on all client connections.** Clients that delay acknowledgements for longer would
  cause spurious retransmissions, which count as evidence for a drain.
- **A faster takeover under `delay`.** The commit gap is the injected 200 ms: nothing that the leader sends arrives sooner, its handoff included.
  Followers could act alone after about 100 ms of silence, but would then also depose a leader at every such pause.

## Bugs found

- **Relays to a dead member.** Peers notice a crash or a recovery a few probes apart, so each briefly chose another as
  its relay. Found in the logs; a relay now needs 10 consecutive probes.
- **A returning follower caused a handoff.** Its catch-up from the log saturated the leader's interface, so all links
  had a backlog. Seen only on separate machines, where the links share one interface. The leader now ignores backlogs
  for 5 s after a return; the catch-up still delays the other followers.
- **The injected delay missed most TCP writes.** Only the first of consecutive writes waited. A client with one endpoint
  behind a 200 ms delay had a median of 14 ms, which is impossible. The delay figures before that fix are too low.

## Writes that entered a slow link

During the work on 0.3.0, the worst second at the reference load rose from 348 to 2,589 ms under `delay:leader`, and from 303 to 4,784 ms under
`bandwidth:leader`. A write that a member has sent cannot be redirected. Its worst second is low only if it sends less than 50 ms of its writes,
which is 1% of a second's on five members. Two changes released the writes that it held back:

1. The stall threshold used the current round trip, where 0.2.0 used a minimum over 100-200 ms. That rises with the fault, so the stall ended
   before the redirect. It now uses a minimum over 300-600 ms.
2. A change of leader cleared the stall until the next tick. Followers now replace a silent leader after 100 ms, which in one log was 36 ms
   before it redirected. The stall is now evaluated for the new leader at once.

Worst second in ms, each run, at 3,000 writes/s of 6 KB on busy CPUs:

| Version | `delay:leader` | `bandwidth:leader` |
|---|---|---|
| 0.2.0 | 389, 311 | 190, 274 |
| Before | 1,245, 164 | 4,981, failed |
| First fix | 1,802, 1,049 | 418, 356 |
| Both fixes | 131, 139, 143, 128 | 324, 295, 295 |

The writes of the first 40 ms still wait for the slow link, and under the cap some of them can time out.
No test had counted the writes that are sent between a fault's onset and the redirect.

**A wrong guess.** A cap that TCP and UDP share makes the transport copy its data to TCP, which kept the queue full in a simulated channel.
But writes timed out without those copies too, so they stay.

## Rules and limits at 0cbe9992

### Stalled and cut links

- A member whose link to the leader has acknowledged nothing for 30 ms plus twice its recent minimum round trip stops sending new writes
  while earlier ones are outstanding. So does a leader whose links to a quorum are in that state. If the member then
  lags, has slow links or hears no quorum for 60 ms, it redirects those writes, which cannot have committed.
- When one link is silent for 500 ms in either direction, its messages are relayed by a peer that reaches both ends.
  The member keeps its clients. The log shows `route to a peer changed`. A peer does not relay while a message on
  either of those two links has been unacknowledged for 400 ms plus two round trips of the fastest possible relay.
- A member that has missed membership changes also probes the unknown members that probe it, so it can relay for them and use them as relays.
  It answers an unknown member through the relay that this member chose.
