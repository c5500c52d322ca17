# A gRPC server transport of our own

## Problem

In a profile of five members at the reference load (0.62 ms of CPU per write), grpc-go's reader was 12% and its writer
goroutine 14%, and the Go scheduler another 12%. Socket calls were 10 of those points. Each response and watch event
passed from its handler to that writer, which is one more wake-up.

Three other problems had the same source.

- The writer queues whole unary responses, so a client that did not read held memory that no bound could see.
- A connection had a reader, a writer and a keepalive goroutine, which matters at 40,000 connections.
- Deferring the bandwidth ping needed a second frame parser in front of the library's.

## Options

| Option | Result |
|---|---|
| Keep grpc-go's server | The baseline below |
| Our own transport behind `grpc.ServerStream` (chosen) | About 1,000 lines. Handlers, the codec and the generated code are unchanged, and `x/net/http2` still parses frames and headers |
| Handlers that run on the reader and finish through a callback | Not built. It would save two more goroutine switches of about 1% each, and every service would need a second form |
| Reading client sockets only once a millisecond | Not built. Wake-ups from the network poller are most of the scheduler's 21%, so it might save 5-9%, for up to 1 ms of latency and a poller of our own |

Five members and the generator on one VM that builds and tests shared; 50,000 keys, 15,000 writes/s, 30,000 watches, three
alternating runs of 5 s. `8e179ed` is the last commit with grpc-go's server.

| Server | CPU ms per write | Write p99, ms |
|---|---|---|
| grpc-go | 0.564, 0.581, 0.633 | 14.1, 14.0, 11.5 |
| Ours | 0.490, 0.550, 0.573 | 10.4, 11.6, 14.1 |

The estimate was 25%, and the gain is about 10%. The wrong guess was that goroutine hand-offs cause the scheduler's cost. Most
thread wake-ups come from the network poller instead: one packet to an idle process wakes two or three threads. The bound
on unread responses and the smaller connections decided for the new transport.

## Sharing a write

A handler that finds four or more other calls on its connection yields once before it writes, so that calls that
committed together share a system call. With two clients at 25,000 writes/s on a noisy host, CPU was the same with and
without that (0.37-0.40 and 0.38-0.40 ms), and p99 was 22, 22 and 26 ms against 36, 35 and 21 ms. The evidence is weak.

## Processor count, measured again

With the new transport, on a loaded host, two runs each: adaptive 0.61 and 0.63 ms, fixed at 3 0.57 and 0.58, fixed at 2
0.51 and 0.51, all with a p99 of 17-26 ms. The adaptive count stays, because it alone also serves a peak.

## Other gRPC stacks

Until this check the transport had met only grpc-go and Debian's Python etcd3. Scripts that are not kept ran the same cases
against three members of steadykv and of etcd 3.7.4 on loopback: values of 1.4 MB, oversized requests, gzip, 3,000 concurrent
calls, cancellation, deadlines, a watch that is not read, half-closed streams, lease renewals and keepalive pings. A
second script kept puts, a watch and a lease running through a graceful restart of each member and one SIGKILL.

| Stack | Cases | Result after the fixes below |
|---|---|---|
| gRPC C core (Python grpcio 1.78.1) | All, with and without TLS; restarts | As etcd, except while a member loads |
| grpc-js 1.14.7 with etcd3 1.1.2 | No cancellation, unread watch or half-close; with and without TLS; restarts | As etcd |
| grpc-java 1.41.3 with Netty 4.1.48 | With and without TLS; restarts without a lease or a check of revisions | As etcd |
| Rust h2 0.3.13, the HTTP/2 layer of tonic | Large, oversized, concurrent and failing unary calls | As etcd |
| nginx 1.22.1 and 1.31.1 | The Python cases but pings and unary deadlines; both kinds of upstream port; restarts with 1.22.1 | As without a proxy |
| HAProxy 2.6.12, `etcd grpc-proxy` 3.7.4 (no TLS) | The same | As etcd, including the cases that fail in the proxy |
| h2spec 2.2.1 | 145 cases | 114-115 passed in five runs, and 111-115 in four with etcd. Most failures are invalid frames that are ignored, or requests that get status 415 instead of a reset |

No acknowledged put was missing from a watch, no event came twice, and no lease expired. jetcd, tonic and Envoy could not be
installed and were not run.

| Defect | Found by | Why earlier tests missed it |
|---|---|---|
| Before ending a watch stream, a member sent progress with the watch ID -1, which etcd sends only on request. etcd3 throws an uncaught exception for it. Now only clientv3 gets it | The restarts | They used clientv3, which accepts it |
| `grpc-message` escaped commas and slashes. grpc-js decodes with `decodeURI`, which keeps those escapes, so etcd3 did not recognize the error for a wrong password | Reading, then etcd3 | grpc-go and the C core decode every escape |
| On a shared TLS port, a client that offered both protocols got HTTP/1.1, and status 404 for every call | HAProxy with `alpn h2,http/1.1` | It was a documented choice, which assumed that gRPC clients offer only HTTP/2 |
| An expired deadline was `Unavailable`. Now only clientv3 and the gateway get that code | The C core, whose timer often fires after the member's | grpc-go's timer almost always fires first |
| The member's own gzip time counted as a stall of the client, so a compressed list above the budget closed its connection | A test of concurrent lists, with the race detector on busy CPUs | Its list otherwise compresses in well under 2 s |
| A sorted `RangeStream` reserved no memory. Fifty unread calls built 1 GB with a limit of 16 MiB | Review | The test of unread responses had no such call |

### Clients that offer both protocols

| Option | Result |
|---|---|
| Keep HTTP/1.1 for them, and require `--listen-client-http-urls` | The previous state. jetcd's main branch uses Vert.x's gRPC client, so it may be such a client too |
| Serve HTTP requests on our transport | Not built. Health probes would become gRPC connections, which a drain holds for 10 s |
| Route each connection by its first request | Not built. A proxy mixes both kinds on one connection, and an idle connection has no request |
| net/http with grpc-go's `ServeHTTP`, as in etcd | Not built. It reads a request stream into an unbounded queue |
| net/http with a stream of our own (chosen) | About 160 lines, which share admission, framing and status with the transport. These connections are not drained on loss. Their cost was not measured |

### Calls to a starting member

A restarted member accepts connections while it loads, and redirected their calls, which only clientv3 retries. In the restarts a
Python client with round robin and three writers that paused 50 ms after an error had 28 and 29 failed puts, and one with etcd,
which does not answer a connection until it is ready. Holding connections would also hold `Status` and clientv3's redirects, so
the member now holds only the other clients' calls. The wait ends 10 s after its start, because during a long catch-up a client with
failover is better served by an error. `server.TestStartingMemberHoldsCallsOfClientsThatDoNotRetry` checks it; the Python restarts were not repeated.
