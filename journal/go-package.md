# The Go package

## Problem

Only code at the client can mask a member that does not run. A proxy beside each of 200,000 agents costs a process, a second
gRPC hop and an installation. Agents are Go programs that use clientv3, and their code must not change.

## Design

`failover.New` adds two innermost interceptors to a stock client. They call `internal/client/upstream` and `streams`, as the proxy does.

| Option | Why not |
|---|---|
| A gRPC balancer | It picks one connection for each attempt. It cannot copy a call, or continue a stream. |
| The proxy behind `net.Pipe`, as the benchmark's sidecars are | It links the gRPC server and the API's packages, and frames each message twice. |
| Own implementations of `KV`, `Lease` and `Watcher` | Logins, retries and error conversion would be copies of clientv3's, and `ActiveConnection` would bypass them. |

What an interceptor cannot see:

| Hidden | Solution |
|---|---|
| clientv3's token | It is read from the `Authenticate` responses of the configured user. |
| The dialer and the transport credentials in `DialOptions` | gRPC shows them to a resolver, so a probe connection without an address reads them. |
| `grpc.WithPerRPCCredentials` | No API shows it. Calls would act as another user, so reflection detects it and `New` fails. |
| `SetEndpoints` | The list is compared before each call and dial. If no URL is known, the policy starts over, so the client can change clusters. |
| `Close` | The client's context also ends with `Config.Context`, after which calls must work. So the transport waits for the connection's shutdown. |

clientv3 reads no response while it sends, and a relay takes a cancellation only after pending creations. So requests are queued,
and responses may exceed their bound while that queue is full.

`BenchmarkIdleAgent`: mutual TLS, five members, a watch and a lease. One run on a busy machine, before the changes to probes below.

| For each client | clientv3 | Package |
|---|---|---|
| Heap and stacks | 382 KB | 100 KB |
| Connections; goroutines | 5; 23 | 2; 15 |
| Idle CPU, among 2,000 clients; among 20 | 0.13; 1.3 ms/s | 0.55; 4.7 ms/s |

The members' limit on probes is shared, so idle CPU falls as a fleet grows.

## Replicas

The first idea, always to prefer learners, would send a whole fleet to a voter's successor while that catches up. Clients spare the voters only
once replicas are as many, so capacity never falls. etcd's learners refuse calls; steadykv's are known by the zone field of the member list.

At first both connections were in the client's zone, so a frozen zone cost the stall timeout of 1 s and a dial.
[The standby is now in another zone](slow-zone-clients.md). Two existing rules had to change (`replicas_test.go`):

- One unreachable learned endpoint confined a client to its given ones. With two of six replicas frozen, a third of the clients stayed on voters.
- Four dials of frozen members blocked all others for 20 s.

## Probes and starvation

15,000 clients in two processes, on 12 CPUs with the members, saturated them for minutes in two runs, at 1,500 writes/s. A profile had
handshakes (16%), trials (11%) and the runtime's scan of its timers (29%). The clients took their own delays for stalls of the members.

| Change | Gain |
|---|---|
| A fleet requests progress every 10 s, and pings only after a silence | By calculation, 1,500 progress requests a second instead of 10,000. The second run had it, so it did not end the saturation. |
| The lateness of the client's own timer extends the timeouts that count against a member, and the frequent timers are not reset | The one run after both had no saturation and no dial while healthy. They were not measured apart. |
| The probe interval follows a connection's traffic | In a model, a busy stream probes within 0.1 s instead of 6 s, and ten events a second within 1.5 s, for one ping in 30 reads. |
| Consecutive renewals of one lease are repeated as one | clientv3 queues one every 500 ms of an outage. |

Not built: a hint from a healthy member that a peer has failed, which would bound the delay of a quiet watch in any fleet.
Nor a ping on a connection that never falls silent: on a slow link it would move a stream before a large response could finish.

## Faults

`steadykv-bench fleet --package`: five members, mutual TLS, 1,500-2,000 agents with one write a second each, windows of 7-8 s.
One or two runs each, at several commits, on 12 CPUs of a machine with a load average of 60-160. Healthy windows had a write p99 of 23 ms with 3,000 agents and
128 ms with 15,000, so these runs cannot show the goal of 25 ms. Cells are write p99; worst second's p99; latest watch event, in ms.

| Fault | Leader | Follower |
|---|---|---|
| Freeze | 28; 93; 516 | 45; 56; 1,851 (15,000 agents) |
| Kill | 59; 93; not recorded (3,000 agents) | 22; 31; 311 |
| Black hole | Not run | 28; 32; 582 |
| Peer cut | 35; 92; 664 | 25; 35; 737 |
| 30% loss | 49; 66; 696 | 21; 25; 365 |
| 200 ms of delay | 99; 145; 655 | 18; 31; 430 |
| 100 Mbit/s | 221; 291; 422 | Not run |
| 10 Mbit/s | 184; 240; 737 | 50-207; 67-254; 631-721 |
| 5% CPU quota | 141; 205; 819 | 94; 121; 745 |

With `--sidecars`, on the leader: freeze 65; 105; 442, delay 79; 124; 606, and quota 631; 680; 909, with a handoff after 689 ms.
On a follower: loss 30; 33; 451, peer cut 20; 31; 696, and 10 Mbit/s 307; 332; 1,212, with a commit gap of 292 ms that is not explained.

None of these windows failed a call or lost a lease. Two earlier ones are not in the table:

- At 10 Mbit/s on a follower, an event was 2,589 ms late. Any data then counted as the answer to a probe, which was changed.
- A window of delay on the leader followed 89 s of preparation, and began late. It lost 8 leases, and calls of its warm-up failed.
  That looks like the saturation above, and precedes its fix.

A client avoids a failed member for at least 10 s. The first runs therefore measured victims without clients, and a fleet now reconnects between windows.

## Two faulty members

One client in ten has both connections to the two victims. No comparison finds that, so it waited 0.5-1 s for a third (`urgent_dial.go` has the new rules).
Cells are the worst second in ms, in single runs with a leader and a follower as victims, at the load of [the takeover](takeover.md), which is part of the gain.

| Fault | Before | A third member is dialed after 100 ms |
|---|---|---|
| 30% loss | 827 | 85 |
| 30 Mbit/s | 860 | 156 |
| Quota of 5-6% | 2,064 | 369 |
| Freeze | 1,081 | 115 |

**That collapsed a fleet.** With 5,000 agents in one process and two members at 5%, four runs of four saturated the generator for the whole window, and two failed over 12,000 calls.
Two runs without the rule, alternating with three of those, failed none, with a worst second of 1.4 and 2.0 s. The handshakes probably delayed the pings of healthy connections, whose clients then dialed too.
A limit for each process would not stop the same loop on the members. So only busy clients and small fleets dial at once, and **the quiet agents of a large fleet still miss 250 ms** beside two faulty members. Two further runs of that fleet, without steal, failed no call; their worst second was 1.2 s, and their latest watch 2.9 and 3.6 s.

A member may refuse a copy that was sent only for lateness. If the first copy had been redirected meanwhile, that refusal failed the call. Three writes of one run failed with that error.
