# A rolling restart leaves every client a connection

A model measured all of this. "Before" is `89e5b5f4`. The command at full size, on 32 cores, is:

    steadykv-bench fleet --shape 40000x2 --keys 200000 --data-root /dev/shm --duration 4s --warmup 3s --compaction-interval 20s \
        --generator-memory 80 --windows rolling-restart

## Problem

From the second member on, each stop stalled calls for 2.5-5 s, and thousands timed out. The CPUs were 74-80% busy and the generator was on time, so the clients were waiting.

A stopping member closes its listener and sends 16,000 GOAWAYs in 5.3 s. Each agent dials at once, is refused, and dials again after 1, 2.6, 5.2 and 9.3 s.
The member was ready 1 s after its exit, and the next one began its GOAWAYs 40 ms later. A count at that SIGTERM showed the cause: with 5,000 agents, 498-507 of the
member's 2,000 connections had no other one. That is every agent of those two members.

| For each agent | Least | Before | After |
|---|---|---|---|
| Handshakes | 2 | 1.9, with the rest still in backoff | 2.0 |
| Dials | 2 | 7.0 | 7.1 |
| Moves of the keepalive stream | 1.5 | 1.5 | 1.5 |
| Moves of the watch stream | 1.5 | 1.7 | 1.9 |

Half of the agents start on the member that stops first, and must move twice. So **the 131,000 stream restarts were no storm**: 120,000 are necessary, and the rest is
rebalancing, which has more time in a longer restart. A refused dial costs no handshake. Nothing multiplied the load; only the order was wrong.

| Seconds for each member | Before | After | Spent on |
|---|---|---|---|
| SIGTERM to the first GOAWAY | 0 | 0.4-3.9 | Waiting for the previous member's clients |
| GOAWAYs, to the next start | 5.5 | 5.7 | The pace of the moves |
| Start to readiness | 0.4-1.5 | 1.0-4.4 | Loading, and then waiting for its own clients |
| The whole restart | 32 | 50-51 | |

The two waits together take about 5 s. That is gRPC's backoff after the third attempt, 4.1 s and up to 20%, so its clients were last because they slept.
The limit for the duration is about 10 s: [4.3 s for 80,000 handshakes](fleet-reconnection.md#the-limit) beside the healthy load, and five starts of 1 s. The design spends time to keep latency.

## Design

Members already exchange connection counts by address and certificate. When a peer's incarnation changes, a member keeps the previous counts (`frontend/peer_restart.go`).
A client is *pending* if it had more connections to that peer than it has now, and is still connected here. It is exempt if it is a proxy or the Go package, if it has a third member and shares its key with no
other connection, or if it reached the peer under the same `:authority`, as through a balancer. The counts expire after the outage's duration and 1.5 s, which bounds gRPC's next backoff, unless connections are still arriving.

| Rule (`api/reconnections.go`, `api/mover.go`) | Bound | Why |
|---|---|---|
| A stop hands off, fails `/readyz`, and serves until no client is pending | 15 s | It works whatever signal the operator waits for. With the handoff and the drain it fits Kubernetes' 30 s. |
| The check `clients` of `/readyz`, and systemd's notification, wait while a peer has pending clients without a third member, whose backoff may last over 10 s more | 75 s | A stop cannot cover a reboot. Only a member that has run for longer can make one wait, so they never all wait for each other. |
| Beside 64 connections and a peer that does not answer, readiness waits until no connection has been added for 2 s | 15 s | A member of 0.5.0 neither waits nor answers. |
| With 64 connections through a balancer, a stop serves for 7 s after failing `/readyz` | 7 s | The balancer's health check must fail before the port closes. |
| A stop moves its clients over 5.5 s, at 400 a second or more | 6 s | A fixed 3,000 a second was the full fleet's pace, and overloaded a smaller fleet on smaller machines. |
| Clients that are not known to have another member get their GOAWAY last, at 3,000 a second | | They may have to wait for the restart ([bug 1940](bugs/bug-1940-early-goaway-for-one-endpoint.md)). |

Without clients nothing waits. `can-stop` still means only that the quorum survives: the procedure that uses it also waits for readiness, and a pod's stop has the delay.

## Results at full size

| Server | Runs | Failed calls | Write p99, ms | Worst second | Watch p99 | Resynchronized watches | Duration, s | Steal |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 1 | 6,065 | 4,719 | Failed | 4,915 | 6,975 | 33 | 1% |
| Before | 3 | 8,479; 3,010; 1,964 | 2,654; 3,408; 2,785 | Failed | 3,637-4,260 | 6,091-6,437 | 99; 32; 32 | 3; 0; 0% |
| The waits and the pace, alternating with those | 3 | 0 | 45; 28; 25 | 688-754 | 27-50 | 20-233 | 59-61 | 0-1% |
| With faster handshakes and bug 1841's fix | 2 | 0 | 40; 30 | 67; 303 | 42; 32 | 3; 9 | 51; 50 | 2; 1% |
| That, `19000x5` | 1 | 0 | 47 | 182 | 48 | 10 | 52 | 5% |
| That, from 0.5.0 | 1 | **6,540** | 1,311 | Failed | 1,409 | 1,037 | 83 | 7% |

The worst seconds of the third row came at the end of each window, with the generator's default memory. They vanished with `--generator-memory 80` and a shorter window, so they were probably its garbage collection.
The second of 303 ms came with 1,190 redirects and is not explained.

**The upgrade from 0.5.0 still failed calls.** The steal saturated the machine during the handshakes, with a generator lag of up to 800 ms. And one upgraded member was ready after 1.8 s, without waiting.
The wait then depended on a failed request to a serving peer, and ended at any drain. It now asks every peer below cluster version 5 ([bug 1941](bugs/bug-1941-all-unready-in-version-4.md)), and survives a drain; that was not run at full size.
A run with three members and pauses of 10 s ended before the first stop, probably because 26,667 connections exceed the descriptor limit.

Most resynchronizations went with the stalls, and the rest with bug 1841.
The streams are spread at 1-170% just after the restart, because the last member has none. With 3,000 agents the existing rebalancing reached 90-109% within 60 s, so it was left alone.

## Smaller fleets

Five CPUs for members and generator, 3,000 agents with two endpoints and 600 writes/s. Old and new alternated. The old server saturates those CPUs, with a generator lag of 0.2-1 s.

| Case | Write p99 before, ms | After | Duration before, s | After |
|---|---|---|---|---|
| Three members | 3,342; 3,146; 3,146 | 28; 40; 47 | 5 | 22 |
| 1,500 agents with five endpoints | 664; 664; 696 | 25; 56; 58 | 8 | 24 |
| 2,000 agents with passwords | 1,769; 1,540 | 28; 37 | 6 | 15 |
| From 0.5.0 | 1,008; 1,262; 2,032 | 112; 252; 299 | 7 | 17 |
| Three members, each down for 20 s | 4,588, and 369 failed | 16 | 64 | 131 |
| `kill:follower`, which this does not change | 113, and 16 failed | 72, and 11 failed | | |

What each change gains, in single runs with 5,000 agents and 800 writes/s: 2,440 failed calls before; none and a p99 of 283 ms with the wait; 233 ms with the pace too, where all but one second were under 100 ms, against half of them.

A TCP balancer with HAProxy's default checks, three members, 2,500 clients and 500 puts/s, in single runs:

| Balancer | Before | The pace alone | With the 7 s |
|---|---|---|---|
| Tries another member after a refusal | p99 2,468 ms | 109 ms | 64 ms |
| Closes the client's connection | 2,881 ms | 2,704 ms, and **18 failed** | 60 ms |
| Duration | 3 s | 8-9 s | 30 s |

The slower pace had kept the port closed for longer while the balancer still used it, and three refusals in a row fail a call.

## Rejected

- **Moving the other clients during the wait** (commit "Move the other clients while a stop awaits reconnections"). With 5,000 agents it took 33 s against 37 s, with a p99 of 95 ms against 44 ms, in one pair.
  The moves coincide with the returning clients' handshakes, and the longer closed port lengthens the next backoff.
- **Holding new connections during the stop,** so that the backoff stays at 1 s. Not built: gRPC's first backoff has no jitter, so all clients would return at one instant, and a balancer takes an accepted connection for a working one.
- **Readiness alone.** Not built: scripts that wait for `etcdctl endpoint health` would gain nothing, and every restart under a fleet would be unready for 5 s more.

## Limits

- Since [bug 2000](bugs/bug-2000-loopback-clients-on-every-member.md), the pace applies only to clients with their own certificate, a passed endpoint check or a balancer. The figures with passwords precede that.
- Clients that share an address and a certificate are told apart only by counts. A stop waits for them, but readiness does not if a third member has that key. After an outage of over about 20 s, some can still lose their last connection.
- A client that never returns delays a stop until the counts expire.
- `docker stop` kills after 10 s by default. A delayed stop speeds up to end before that, but [cannot always](bugs/bug-1942-stop-outlasts-docker.md). The kill is a crash, and costs the calls in flight.
- A URL whose clients are moving refuses new connections for up to 5.5 s, also those of a client that has no other member.
- A peer that is not heard yet when a member becomes ready is not asked for pending clients.
