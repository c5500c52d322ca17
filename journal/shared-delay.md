# Delays that members share

A model ran and read all of this.

## Problem

A client of the Go package or a sidecar took every delay for a fault of its member, and answered with pings, probes, stream moves and dials.
In a fleet those caused the next delay ([bug 1080](bugs/bug-1080-fleet-sustains-overload.md)). On five CPUs, 6,000 agents **without any call** kept nine members
saturated for ten minutes, at about 1,000 dials and 60,000 packets a second, and never finished connecting.

The testbed's replicas need loopback, so a user-space switch connected the namespaces of `fleet-member`. It gives each member one queue of 100 ms for all its packets, and an outbound delay.
There were three voters, six replicas and 2,400 agents. The clients were built to behave as if each replica had 5,600 streams, because the members' budget of idle pings does not scale.

| For each agent in 14-17 s | Calls | Copies | Pings | Probes | Dials | Stream moves |
|---|---|---|---|---|---|---|
| The least that the workload needs | 5.5-6.6 | 0 | About 3, for idle streams | 0 | 0 | 0 |
| Healthy: before; after | 5.5 | 0.4; 0.5 | 3.0; 2.7 | 0.02; 0 | 0; 0 | 0; 0 |
| A delayed zone, one run of an early version | 6.3; 5.9 | 1.3; 0.5 | 7.9; 3.1 | 2.8; 2.1 | 1.0; 0.6 | 0.8; 0.8 |
| Overload, three alternating runs | 9-13; 7.3-7.5 | 2.3-3.1; 2.1-2.4 | 27-31; 6.5-6.7 | 7.0-10.5; 2.8 | 4.4-4.7; 1.5-1.6 | 4.9-5.6; 1.9-2.6 |

The overload is a cap of half the healthy packet rate for 3 s, and of 1.45 times that rate for 12 s. Calls include the reads of the membership after a dial.
A healthy replica handled 1,150 data packets and 850 acknowledgements a second. The calls, events, renewals and progress need about 850 of the former, so only pings were left to cut.

## Design

`hedging/shared_delay.go` and `redirects.go` have the invariants.

| Rule | Reason |
|---|---|
| The client estimates the delay that members of different zones have both had, with a half-life of 10 s. It adds multiples of that to its timeouts, to the time between pings and probes, and to the spread of dials. | One member or zone cannot raise it, so a real fault is left as before. Copies are not delayed. |
| The limit of that estimate is half the member's interval for idle pings, up to 1 s. | It follows the size of the fleet, and is 25 ms for a few clients. |
| While all its members are suspect, a client of a large fleet gives a dial 100 ms for its socket. A miss counts as a shared delay. | Two frozen members look like a saturated network. Three packets tell them apart. |
| Such a client spares the voters, and makes no move that only returns to a preferred member. | The voters lost their quorum under the handshakes. |
| After a redirect, a client of a large fleet probes at the rate of its idle pings, and one pass suffices. | A lag of 40 ms redirects for 0.5 s, in which each client failed two probes, moved and dialed. In the model, ten such episodes cost 1,000 clients 414 dials, and now none. |
| The first samples raise the estimate of a late call in large steps, and a renewal or probe is late only after that estimate. | A quiet client needed minutes to learn that writes take 30 ms. |
| The pings for an unanswered renewal back off to 400 ms. | They were 17 a second for each client in an outage. |

In `TestFleetAddsLittleToASaturatedNetwork`, the first four rules cut the handshakes of 500 clients in a minute from 455 to 53, and their probes from 7,210 to 3,173. The rules were not measured apart on real members.

## One faulty follower

1,600 agents of the same build, two alternating runs. Cells are before; after, in ms. An asterisk marks 17-39% CPU steal, and the other windows had up to 4%.

| Fault | Write p99 | Latest watch event |
|---|---|---|
| Freeze | 26, 28; 35, 137* | 1,950, 1,458; 1,425, 1,393* |
| Isolation | 26, 22; 336*, 42 | 688, 672; 2,949*, 721 |
| 200 ms of delay | 29, 38; 49, 45 | 606, 639; 623, 631 |

No call failed, and streams leave as fast as before. **The write p99 is 7-20 ms higher.** A new client now learns the latency of this busy machine at once, and so copies later ([bug 2002](bugs/bug-2002-fast-learning-delays-copies.md)).

## What it does not do

- **The overload's failed writes did not fall:** 1,940, 7,314 and 707 of 15,200 before, and 3,050, 2,840 and 2,911 after. The old clients escaped to the voters, which had no cap and got 4,500-9,500 client packets a second each, against 1,000 now.
  The new ones were recovering at the end of each run, and two of the old ones were not. The offered packets still exceeded the cap throughout, because TCP and the peer links retransmit.
- **Two slow members are left later** by the quiet clients of a large fleet, by up to 32 times the shared delay. An earlier delay also postponed the reaction to a later fault, until [bug 1930](bugs/bug-1930-earlier-delay-postpones-a-dial.md), whose fix came after this file's figures.
- **A quorum loss of 3 s** still costs each client ten stream moves and 1.4 dials: both members redirect its streams, `no leader` repeats the keepalive stream, and a stream that accepts no redirect is opened again afterwards.
  With 1,600 agents on the members' five CPUs, the package failed no call and sidecars 88. Both failed none in a rolling restart. A reconnection failed 0 and 26, with four dials for each agent where two are needed. These are single runs.

## Wrong guesses

- **Late responses show an overload in time.** A saturated queue drops packets, so both members were silent, and 73% of the dials came before any sample. That led to the limit on the socket.
- **Counting false alarms would do.** It was not built: a member that pauses periodically is acquitted between its pauses, and would raise its own tolerance.
- **Fast learning may include an overload.** The estimate then settled just below the latency, and the copies of the second minute rose from 46 to 547.
- **The network was the limit at 200,000 agents.** With these rules its echo stayed at 43 ms, and [other limits](replica-fleet.md#third-series) appeared.
