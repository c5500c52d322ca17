# Peer links: faults of UDP alone, path MTU, connection direction and message size

## Problem

The transport assumed that UDP and TCP share their faults. Loss of UDP moved data onto UDP, and any acknowledged ping kept it there.
The UDP size was TCP's segment size at connect time. Earlier tests shaped both protocols alike, on loopback or a bridge,
with addresses as URLs. `test/links` adds a router. Before this change, its four MTU cases failed a put, and the members
with 5 s lookups or without outgoing connections were not ready after 60 s.

## Choosing a path

Any rule that selects one protocol pauses commits while it is wrong. So overdue data is copied to TCP at once, and the
selection, by the bytes that each protocol delivered in 1 s, only saves the copies' delay and sets the status.
In the channel's simulation, the worst latency is 13.5 ms when UDP is blocked or loses 90%, and 30 ms behind a policer or shaper.

Two options were rejected without being built. Copying everything doubles the load on a capped link. Copying every datagram
hides shared loss from the health probes, so copies need a TCP connection without retransmissions, or UDP that is silent or loses half.

`measure.sh` with 60 MB/s, alternating runs, on a shared machine with a load average of 82:

| Loss each way | p99 before (ms) | p99 after (ms) | Sender cores before | Sender cores after |
|---|---|---|---|---|
| 30% | 13.2, 14.5, 7.2 | 25.3, 9.1, 12.4 | 0.91-1.00 | 0.94-1.05 |
| 3% | 35.2, 11.0, 11.5 | 7.8, 10.9, 9.9 | 0.74-0.80 | 0.74-0.79 |

A few datagram copies at the onset of 30% loss arrived over 1 s late. Receivers already tolerate late duplicates.

## Path MTU

Padded pings, which 0.2.0 acknowledges too, search for the size. TCP has the same black hole where ICMP is dropped, so
new connections set `TCP_MAXSEG`. Two triggers for an early search were wrong. A stall alone never occurred, because the
copies on TCP made progress. Any overdue message searched continuously under 30% loss, and the simulated p99 with jitter rose to
87 ms against a limit of 45 ms. The trigger is now a stall or 50% loss.

## Services

A callback keeps each service on its own connection, with the kernel's flow control and the catch-up's pacing.
Multiplexing services over the session would have needed both again. With 100 ms between the two directions, both connected while
the first still waited for the path MTU. The wait now precedes both, and the delay is 500 ms.

A lookup shared the 2 s connect timeout. It now outlives its dial, and its result serves the next one.

## Message size

A request's size does not bound its log entry: a nested Txn of 9.7 MB exceeds 16 MiB. The check is therefore on the encoded
command, before it is proposed. It follows the cluster version and not the current peers, because a member can return to 0.2.0 until the rise.
