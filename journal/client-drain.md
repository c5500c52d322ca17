# Moving clients off a member

## Problem

Stock clients send a fifth of their calls to each member and ignore latency. With 30% loss on a member's client
links, 1% of a minute's writes is 3 s of that member's share, so it must get rid of its clients well within 3 s, over
the same lossy TCP connections.

## Choices

- **One `grpc.Server` per generation, not per connection.** grpc-go has no per-connection GOAWAY, and the prototype
  used a server for each connection. A drain always concerns all connections, so it retires one server and later
  starts another. `GracefulStop` waits for handshakes in progress, so the frontend reads the HTTP/2 preface and SETTINGS
  itself first: one slow client cannot delay everybody's GOAWAY.
- **Evidence.** TCP_INFO of up to 64 active connections, every 50 ms. Loss on the member's peer links corroborates
  even one lossy connection. Without it, most of at least three client networks must be lossy, and most members must
  not want to drain too. So loss on only the client link of a member with one client network causes no drain.
- **Held connections** get a SETTINGS frame and a GOAWAY after 10 s, which keeps the client out of backoff.
- **Reset as a last resort.** A GOAWAY waits behind unacknowledged data. A connection whose client has not acknowledged
  it in time is reset, which fails its calls in flight.

## The reset timeout

Five members in network namespaces, 30% loss on the leader's peer and client links, 15,000 writes/s for 12 s, on a
shared machine (load average 22-29). One run each.

| Timeout | Client connections per member | Writes over 100 ms | Failed writes | Write p99 |
|---|---|---|---|---|
| 600 ms | 4 | 0.76% | 594 (reset) | 71 ms |
| 600 ms | 1 | 1.07% | 16 (5 s deadline) | 4,623 ms |
| 1,500 ms | 4 | 0.29% | 0 | 32 ms |
| 1,500 ms | 1 | 0.38% | 0 | 37 ms |

The slow writes all belong to the onset, so over 60 s the shares would be a fifth of these; that was not run. The
first guess, 600 ms, reset connections whose GOAWAY was probably one retransmission away. 1,500 ms bounds the damage at
about 0.6% of a minute. Which packets are lost dominates single runs, and writes can still fail with either value.

The 1,500 ms are now a budget, weighted by the share of calling connections that are still stalled, with a limit of
5 s; see [slow-links.md](slow-links.md).

## Clients with one endpoint

A member that is slow but correct redirects clientv3 calls, unless the client has nowhere else to go.

1. Serving a request at its fifth arrival was wrong: separate reads of a popular key have the same bytes, so a fifth
   of them would be served slowly. Found by reading the code against the benchmark's skewed keys.
2. Judging a connection by whether nine in ten of all sampled requests return gave false positives within seconds in
   the seeded simulation, because a sample can be one or two requests.
3. Decaying sums over consecutive samples pass that simulation with 3 and 5 endpoints, and detect a sole endpoint
   after 100 ms. A client that only ever repeats one request still looks like it has one endpoint.

The same test decides between the redirect error and `no leader`, which closes all of a client's watches.

## Closing a drained connection

The server closed a drained connection 1 s after its last write to the kernel. Under loss the client's next packet can then cause a reset, which discards
the last responses and the watch progress. At the reference load with a compaction every 45 s, two runs resynchronized 2,317 and 785 idle watches, and some of their
errors were resets after a GOAWAY. The wait is now 4 s. The four runs after that had 1,149, 0, 2,869 and 0, so no gain is shown. The remaining
resets are probably those of connections on which the GOAWAY does not arrive in time.
