# A fleet reconnects at once

## Problem

In the window `connect` of `steadykv-bench fleet --shape 40000x2`, all agents replace their clients. At `89e5b5f4` that took 11.8 s, failed 62,000 calls,
restarted 8,376 new watch streams, and left members with 41-152% of their share of the streams. The goal was twice the limit that the handshakes set.
**It is missed.** A member with CPUs of its own is now 2-3 times as fast, and the streams are even. On one shared machine the time has hardly changed.

## The limit

Go's defaults negotiate TLS 1.3 with X25519MLKEM768. The certificates are ECDSA P-256, with one authority.
`go test ./internal/rpc/frontend -run '^$' -bench MutualHandshake -cpu 1` times crypto/tls without sockets: 328-422 µs for the server and 397-517 µs for the client,
in six runs on a busy machine. The table uses 350 and 430 µs.

| Part of the server's handshake, in the fleet's profile | Share |
|---|---|
| X25519; ML-KEM | 17%; 18% |
| The signature of the client's certificate, with the chain; parsing it | 13%; 3% |
| The client's proof; the server's signature | 12%; 8% |
| Session tickets: a stock client has no cache, so it gets none | 1% |
| Reads, writes, the key schedule, and checks for changed certificate files | 28% |

| Setting | Count | Limit |
|---|---|---|
| Both sides on 32 CPUs | 80,000 × 780 µs / 32 | 2.0 s |
| The same beside the healthy load, which takes 17.6 CPUs | 80,000 × 780 µs / 14.4 | 4.3 s |
| A member with 8 CPUs of its own | 16,000 × 350 µs / 8 | 0.7 s |
| A member with 4 CPUs and half the connections, as measured below | 8,000 × 350 µs / 4 | 0.7 s |

## Where the time goes

One run at full size after the change, without steal. Half of the agents had their watches after 12.8 s, and 90% and all after 13.1 s. The CPUs were 97% busy.

| CPU time in the 13.1 s | Members, s | Generator, s |
|---|---|---|
| Handshakes, which nearly all end within 6 s | 48 | 69 |
| Closing the old connections | 3 | Not separated |
| The rest: new clients, 340,000 creations of watches, and the calls | 137 | 145 |
| Total | 188 | 214 |

With all CPUs busy, a handshake costs 595 µs in a member and 855 µs in the generator. The healthy load would take 231 of these 402 s.
There is no tail. Each agent needs about a dozen round trips in sequence, of which 8.5 create watches, and each waits in a run queue behind 8,000 other agents.
All therefore advance together. The generator's schedule lag of 2-5 s is that queue.

**What stands in the way.** The generator's 214 s alone are 6.7 s of the machine, and they are almost all in stock clientv3, gRPC and crypto/tls.
Most failed calls time out while their agents wait for a CPU, which separate machines would have. Members shed another 3-12% of them as too many requests.

## A member with CPUs of its own

No generator on the same machine can saturate one, because a client costs more than the server. A temporary program therefore computed all clients' messages
while its clock was stopped, and sent each flight at once. It closed the previous connections first, and a second process wrote 1,000 values a second.

The member used 1.3-1.8 of its 4 CPUs. Three waits caused that:

- A handshake took a slot three times. While the process had fewer than all its processors, the slot then stayed unused until a timer fired.
- That kept the load low, so the process never got more processors.
- Closes, and accepts without TLS, were limited to 4,000 a second, or 1,000 during congestion.

Now all of this work runs in time slices, between which it waits until the runtime has polled the network. In an idle process that takes microseconds. In a busy
one it takes 10 ms or more, and the next slice is a third of that, up to 5 ms. Handshakes leave one processor free, or half of them during congestion. A backlog asks for all processors.

| Connections | CPUs | Runs | Before, s | After, s | Writer's p99 before, ms | After |
|---|---|---|---|---|---|---|
| 8,000, against 0.5.0 | 4 | 3 | 5.0, 6.6, 6.6 | 2.1, 2.2, 2.1 | 3.7, 1.3, 1.5 | 3.8, 4.0, 5.9 |
| 2,000 with RSA 2048 | 4 | 2 | 4.7, 3.9 | 1.4, 1.5 | 12, 25 | 7, 7 |
| 8,000 without TLS | 4 | 2 | 2.1, 2.3 | 0.7, 1.2 | 5, 4 | 14, 4 |
| 4,000 | 2 | 2-3 | 2.7, 2.8 | 1.9, 1.9, 1.8 | 20, 15 | 7, 6, 6 |
| 3,000 | 1 | 2-3 | 7.4, 7.8 | 3.5, 3.3, 2.9 | 17, 11 | 20, 14, 13 |

Only the first row alternated; the others are consecutive rounds against `89e5b5f4`. 2.1 s is three times the limit. The member uses 2.8 of its CPUs and 750 µs for each connection:
about 460 for the handshake, and the rest for the writer, the sockets, and moving a growing heap into huge pages.
With 4,000 stock agents on three CPUs and one member on two, `connect` took 3.4, 3.3 and 3.8 s, against 5.0, 4.1 and 3.7 s with 0.5.0.

## Random order

An agent dials both endpoints at once, and its streams take the first connection that is ready. With a queue in the order of arrival, a member that is slightly ahead
wins nearly every such race. In the first profile two members did 85-100% as much handshake work as the others, and got a third to a half as many streams.
New handshakes now begin in random order. Begun ones still go first.

| 40,000 agents, alternately | Time, s | Failed calls | Stream restarts | Redirects | Streams of a member | Steal | Lag p99, s |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 17.8 | 99,440 | 0 | 7,892 | 73-158% | 2% | 3.6 |
| New | 15.6 | 98,985 | 0 | 0 | 98-100% | 2% | 4.9 |
| 0.5.0 | 15.4 | 68,947 | 6,345 | 3,643 | 41-123% | 1% | 3.6 |
| New, without the pacing of watch streams | 16.6 | 102,222 | 0 | 6,453 | 98-102% | 2% | 5.1 |
| 0.5.0 | 15.2 | 56,423 | 6,743 | 7,965 | 25-154% | 1% | 2.1 |
| New | 13.1 | 51,132 | 0 | 0 | 98-100% | 0% | 3.1 |
| New, 19,000 agents with five endpoints | 12.4 | 68,166 | 0 | 5,278 | 98-100% | 0% | 4.9 |
| New, without that pacing and without halving the slots | 13.4 | 67,867 | 0 | 0 | 97-103% | 0% | 4.7 |

The times and failures follow the steal more than the version. These runs have a generator that [sends blocked calls on time](fleet-benchmark.md), so they are not comparable with the 11.8 s.
The effects of the order and of the shorter queue on the spread were not separated. With `--auth` and 400 agents, both versions took 0.6-0.9 s, and no call failed.

## Other options

| Option | Result |
|---|---|
| Slices of at least 1 ms instead of 0.2 ms | 6,000 connections in 1.4-1.8 s against 1.7-1.9 s; writer's p99 3-7 ms against 2-4 ms. Not kept. |
| Also a slot for every processor | 1.2-1.6 s, and the writer's median doubled to 1 ms. Each hop of a commit would pay that. Not kept. |
| One slot on two CPUs | 3.1 and 3.8 s for 4,000, which is slower than before. Two CPUs get two slots. |
| TLS accepts without a yield | On one CPU, 2.4-2.9 s, but a writer's p99 of 20-62 ms. Not kept. |
| A cache of verified chains | Not built. It could save 16% of a handshake, or 2% of the window, and nothing after a restart. It would replace crypto/tls's verification. |
| X25519 alone | Not built. It would save 18% of a handshake, and give up the protection against quantum computers. |

## Wrong guesses

- The `getsockopt` that each new connection has cost since 0.5.0 takes 2 µs of the 595.
- The limit of 1,000 new watch streams a second in a surge looked like a floor of 8 s. It applied to only 2,000-3,900 of the 40,000 streams, and removing it gained nothing.
- Replies to gRPC's bandwidth pings might have doubled the packets of the watch creations. They were already deferred.

## Not solved

On a single CPU, each sync of the log holds the only processor, so the member never looks idle and handshakes get a quarter of the time.
4,000 stock agents then took 16.8 s, and 19.3 s with 0.5.0; some handshakes were rejected after 15 s. Without the syncs' delay, 2,000 took 4.1 s.
