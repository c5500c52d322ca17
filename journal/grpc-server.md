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
