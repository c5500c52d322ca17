# Draining only the clients that have an alternative

This replaces the connection handling in [client-drain.md](client-drain.md). All figures are single runs on a shared 32-core
machine with a load average of 90-190.

## Problem

0.2.0 sent GOAWAY to everybody and held every new connection. That suits clientv3 with all endpoints. It strands a client
with one endpoint, and traps one behind a balancer or a DNS name, because an accepted connection counts as a success.
It also reset a connection whose GOAWAY was late, and a lost reset left watches waiting. The tests missed all this: they
drained raw HTTP/2 connections on loopback, and the benchmark's clients have all endpoints and send keepalive pings.

## Options for a new connection

| Option | All endpoints | Balancer or name | One endpoint, probes |
|---|---|---|---|
| Hold all (0.2.0) | Returns at once | Trapped | Stranded |
| Close the listeners (a prototype) | Backs off for up to 120 s | Moves | Refused |
| Serve all | Returns to the fault | Returns to the fault | Served |
| Chosen: hold one for each GOAWAY; close the listener for a moment for indirect clients | Returns at once | Moves | Served |

A new connection shows only its address. Members therefore exchange connection counts by address, certificate name and
`:authority` (`frontend/connection_counts.go`), as changed shards twice a second. Loopback keys include the network namespace, or the
kube-apiservers of five kubeadm machines would look like one client. gRPC reconnects at once after a GOAWAY, so any
connection beyond the number of GOAWAYs is a new client and is served.

Rejected without building: classifying each connection while healthy by a redirect, which logs a warning in every client, or by
`REFUSED_STREAM`, which fails a write if two members do it to one call.

## Counts cannot say which connection

With 200 clients of five endpoints and one of one endpoint on an address, the counts are 201 and 200. With one such client
for each member they are equal. Three mechanisms correct the presumption:

- **Proof.** A redirected call that does not return shows another endpoint. It costs one slow call and two round trips for each
  connection. That would be 2% of a minute's writes for 19,000 agents, so it is used for new connections and for up to 32 doubtful ones.
- **Trials.** A held connection gets the preface, and a GOAWAY 5 ms later unless its client had something waiting. This also keeps
  the client out of backoff. At 250 a second, most of a fleet gets none, and returns after gRPC's backoff.
- **Sampling.** If a tenth of an address's trials find a waiting stream, all its connections are served. That covers agents with two
  endpoints on one address when both of their members drain. Only a unit test covers it.

Wrong guesses:

1. *Any call in a trial shows a waiting client* (768f2b5). A busy client sends one by chance, and the proof then takes seconds under loss.
   With 30% loss on the client port, 213 calls failed and p99 was above 1 s for eight seconds, long after the drain. Now the call is redirected,
   and only its return in a follow-up trial counts (5d031f5).
2. *A trial needs no cap on TCP's backoff.* One run failed 162 calls, under 1% of each second, which suggests one connection whose GOAWAY
   never arrived. With the cap, three runs at half that load failed 1, 1 and 8.
3. *A GOAWAY cannot hurt an indirect client.* Under loss on the client port, clients of a DNS name failed 122 calls (etcd: 0), because they
   reconnected over the lossy link, and each closing of the listener failed 1-4 JSON calls. Now a client that would only return stays (d7ef39b).
4. *A stop may wait 5 s for a ping.* Clients with one endpoint wait for the restart. With 1 s, their failed calls in a rolling restart fell from 28 to 0.

Left: under 30% loss on the client port, a clientv3 with one endpoint that shares its address with clients of all endpoints is
disconnected with them, and failed 17, 39 and 221 calls in runs of 20 s (etcd: 0). With loss on all links, one lost its lease.
Probably a retransmitted preface arrives together with the GOAWAY, so that the trial misses it. [other-clients.md](other-clients.md) has the fix.

## A fleet

19,000 TLS agents on one address, a faulty leader, 25 s. Write p99 in ms, by second:

| Fault | First version (1c693d7) | With 0318d77 |
|---|---|---|
| Stopped for 150 of 200 ms | 770, 1606, 1556, 1442, 664, 40; 122 failed | 401, 299, 28; none failed |
| 200 ms of delay | 4456, 1376, 356, 34; 52 failed | 3703, 696, 15; none failed |
| 10 Mbit/s | Over 1 s for 12 s; 8,691 failed | 4850, 3080, 2032, 901, 18; 154 failed |

The first clients' reconnections competed with the remaining GOAWAYs; 19,000 ClientHellos are about 28 MB. So did two GOAWAYs for each
connection, with a 45 ms retransmission timeout. The listener now ignores SYNs until the GOAWAYs are delivered, and only the 256 busiest
connections get the extra packets. These changes were not measured separately, and the policy changed between the runs too.
At 10 Mbit/s, one packet for each agent takes about 1.7 s, so a drain within 0.5 s is impossible there.

## Result with few connections

1,500 writes/s for 60 s:

| Fault | Write p99 (ms) | Failed calls |
|---|---|---|
| Leader stopped for 150 of 200 ms | 14.5 | 0 |
| Leader with 200 ms of delay | 14.6 | 0 |
| Leader with 30% loss on all links | 13.2 | 2 |
| Follower with 30% loss on its client port | 13.4 | 162, before the cap above |

130 s after a recovery, each member had 92-111% of the mean number of watch streams.

## The signal

TCP's smoothed round trip includes delayed acknowledgements, and stays high on a sparse connection: it drained a member again 1.6 s after
a delay had ended. The round trip is therefore the median of HTTP/2 pings, 40 a second, and TCP_INFO's delay counts only while they confirm it.

## Rules and limits at 0cbe9992

### Drain

A slow member redirects calls if that helps. It drains if a redirect would be slow too: after 500 ms (a leader: 250 ms) within about 10 s of
pauses above 25 ms, slow client connections, or delay to both its peers and its clients. It sends 10,000 GOAWAYs a second, or 100,000 for a *severe* fault: lasting loss, pauses or delays from 50 ms.

A drained member fails `/readyz` and gRPC's health check. Members exchange counts of their connections by source address, certificate and `:authority`, so it knows who has an alternative.
To tell apart the clientv3s of one address, a healthy member answers up to four reads of a connection with `REFUSED_STREAM`, which gRPC repeats at once on the next endpoint.

| Client | In a drain | Latency promise |
|---|---|---|
| clientv3 with several members as endpoints | It gets a GOAWAY, its streams move, and its next connection is held until the drain ends | Kept once it has moved; a [starved member](figures/faults.md) moves it late |
| clientv3 behind a balancer, or a DNS name with several addresses | It gets a GOAWAY while the listener refuses connections for 0.5-5 s. If JSON clients use that listener it stays open, and only a balancer named by IP address loses its connections, after 7 s. | Only for a slow disk or lossy peer links |
| Only this member as endpoint; other libraries; HTTP | Served, at the member's speed | The same |

Up to 32 doubtful connections get their GOAWAY only after a redirected call that does not return. A held connection is admitted for a moment every 15 s, and stays if its client was waiting.
That happens sooner if a peer stops serving or the pauses end.

- **Under loss,** a connection takes a watch event only while under 4 KiB are unacknowledged, and switches to BBR if the kernel allows it. A moved stream skips its queued events, which the next member sends.
- **Under a CPU quota,** a member with over 256 connections, 300 requests or 512 KiB of commits a second stops reading requests and runs on one processor. It sends GOAWAYs, first where a call waits, and replicates only until its accepted writes are answered.
- **Of two slow members,** only one excludes calls in transit, because gRPC repeats a call once. Two starved members with over 1,024 connections both do, which fails some writes.

[Compared with etcd](other-clients.md#comparison), other clients fail about as many calls or fewer, except:

- A clientv3 with one endpoint that shares its address and certificate with clients of other members, and has made too few reads, can be held with them during a link fault or repeated pauses. It waits 1-15 s, or longer among
  thousands or under packet loss, and can lose its lease. A certificate or address of its own avoids that, and so does loopback on a machine with one member.
- A write above 256 KB that crosses the GOAWAY can fail if its connection had none lately, and the member is paused, is over 500 ms away or drains hundreds of connections.
- A client that does not retry fails if it connects while the listener refuses connections.
- With 30% loss between clients and member, single connections stall on either server. Some runs were worse than etcd's, by up to 200 calls and one lease.

Clients return after 30 s, or 60 s for a link fault, and only after 10 s without slowness, probe loss or 500 ms of lag. A drain that recurs doubles that
time, up to 4 minutes. Once clients have reconnected to a recovered member, the others end a fortieth of their watch streams per second, 1,500 at most in all, until it has 90% of its share.
They do the same, at most once an hour, for a member that has had less than half its share for 5 s.
