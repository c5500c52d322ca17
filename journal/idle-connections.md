# Idle connections

## Problem

With one mutual-TLS client per machine, a member holds 19,000 connections that send 3,000 writes/s between them. Each had five
goroutines, a frame buffer, crypto/tls's grown buffers, two HPACK tables, a parsed certificate and a cloned `tls.Config`. Marking
them made collections long. Earlier tests missed it because the benchmark shared 200 connections, and none bounded a connection's memory.

`TestIdleConnectionIsNearlyFree` measures 400 stock clients, each with a keepalive stream and 7.5 watches, after a request of 40 KB and 100
calls with timeouts. That grows every buffer, so 0.2.0 takes more here than the 48 KB of a fleet with writes of 4 KB. One run each:

| Variant | Bytes, with stacks | Objects | Goroutines |
|---|---|---|---|
| 0.2.0 | 107,700 | 260 | 5 |
| This design (`b1973cf`) | 11,300 | 64 | 0.06 |
| Also watches as rows (chosen) | 11,000 | 38 | 0.05 |
| Chosen, but a cloned `tls.Config` for each connection | 11,900 | 42 | 0.06 |
| Chosen, but of crypto/tls's private fields only the record buffer is released | 15,400 | 68 | 0.05 |
| Chosen, but no private field is touched | 51,300 | 69 | 0.05 |
| Chosen, but a goroutine with its own buffers reads, as outside Linux | 83,900 | 50 | 1.06 |

## Reading without a goroutine

Up to eight goroutines each own a level-triggered epoll instance, which the runtime polls. They read each ready socket once, decrypt and
parse on the spot, and start the handlers. A socket with more data is reported again after the others, which replaced the readers' time
slices. A descriptor leaves the runtime's poller by being duplicated, so clients' events no longer queue ahead of peers' there.
A goroutine for each event was not built, because a wave of events would make thousands runnable at once.

A poller must never wait for a client. The hard case is crypto/tls, whose `Read` takes the writer's lock to send an alert or to answer
a key update. A write therefore never blocks below TLS: the socket keeps what the kernel refuses, and the writer waits after it has left
crypto/tls. With a blocking write, `TestKeyUpdateBehindABlockedWrite` hangs.

## TLS

| Option | Result |
|---|---|
| Only crypto/tls's public API | 51,300 bytes. Feeding it whole records would not help: the client chooses their size, and the buffer never shrinks |
| A record layer of our own, with secrets from `KeyLogWriter` | Not built. It would make nonces, key updates and every TLS 1.2 suite our responsibility, and an error there is a security hole |
| Lend crypto/tls its input buffer, and clear four other private fields (chosen) | Reflection checks each name and type. After a change in Go, a field is left alone and a test fails |

Lending relies only on what crypto/tls needs itself: once `Read` has failed, nothing points into the consumed part of the buffer.

## Frames and headers

`http2.Framer` pulls from a blocking reader, so the frames have a push parser now. grpc-go adds each call's timeout to the HPACK table, so
every table fills, and package hpack keeps strings and two maps for it. Our decoder's table is two arrays without pointers. Responses use
no table, for about 30 more bytes each. Announcing a table size of 0 was not tried: each call would carry its token again.

## Streams and calls

A watch or keepalive stream is a session with a receiving and a sending side, each of which borrows a worker while it has work. One serial
job would be simpler, but a client that does not read would then stop its own renewals, and a linearizable permission check would delay events.

A call's stream, context and state are one object, its timer is pooled, and equal metadata is shared. Streams are not recycled, because a
context may be used after its handler has returned. With 40,000 agents, the stream, its `Done` channel, small requests, the dispatcher and
crypto/tls's reads together allocate about 2.5 MB/s on a member.

## A wave of handshakes

19,000 grpc-go clients with mutual TLS connect at once to one member on 8 CPUs. Each puts a value and creates four watches, while another process
writes 1,000 values a second. The data is on tmpfs. No call failed in any run.

| Variant | Last client's first response, s | Writer's p99, ms |
|---|---|---|
| Only a handshake's first reply takes a slot (before) | 5.8, 5.8, 4.9 | 44, 21, 21 |
| Every step takes one, and begun handshakes go first | 4.9, 4.9, 4.9 | 8, 5, 15 |
| Also no pacing of accepts (chosen) | 4.1, 4.0, 4.1 | 12, 7, 22 |
| 8,000 clients and 2 CPUs: before; chosen | 4.9; 6.1 | 39; 16 |

When all disconnect at once, the writer's p99 is 2-5 ms on 8 CPUs, and was 19 and 57 ms in the two runs on 2 CPUs. A handshake costs
the member about 0.55 ms and 70 KB of garbage.

In `steadykv-bench fleet --shape 40000x2 --windows connect`, 80,000 handshakes took 9.7 s, and 18,576 writes passed their timeout of 5 s.
The members refused none, and no lease or leader was lost. That one run is tainted: the generator shares the 32 CPUs, used 12.7 of them and was up to 3.6 s late.

## Few connections

`8419772` against `b1973cf`, alternately, at 15,000 writes/s over 50,000 keys for 6 s: write p99 was 12.3, 11.0 and 25.9 ms before, and
10.9, 15.5 and 15.7 ms after, both with 0.46 ms of CPU per write.

In one overload of each, with `GOMAXPROCS=1`, 300 clients and 60,000 writes/s offered, the members served 31,600 a second before and 27,700 after.
Both sustained 22,100, and neither had a timeout or a leader change. Whether the difference is noise or comes from the removed time slices is not known.
