# The lean load generator

## Problem

At 75,000 writes/s, `steadykv-bench` used 12-13 of 32 cores, as many as the five members together, and its own schedule lag had a p99 of 35 ms or more.
Every figure at that rate measured the generator. The goals were 0.06 ms of CPU per write with the full mix, and 0.02 ms for plain writes, with every answer still checked.

## Options

All figures are the generator's CPU per write on an otherwise idle 32-vCPU machine, with five members, 1 million keys of 256 B and tmpfs. The full mix has
75,000 writes/s, 15,000 reads/s, 300,000 watches and 200,000 leases on 236 clients. Each step includes those above it, and had one or two runs.

| Step | Full mix | Plain writes |
|---|---|---|
| clientv3 on grpc-go, a goroutine for each request | 0.17 ms | 0.09 ms |
| clientv3 on `grpcclient`, as its innermost interceptor (commit `75a3269`) | 0.137 ms | 0.075 ms |
| The same with 6 processors instead of 16, which it saturated | 0.102 ms | 0.057 ms |
| Polling loops, without clientv3 or goroutines | 0.066-0.069 ms | 0.037 ms for each commit, while the members refused 30% |
| Messages encoded and decoded in place, and a cheaper scan for due renewals | 0.063-0.065 ms | 0.022-0.025 ms |

The first guess was that grpc-go is the cost. Replacing it saved a fifth. The profile then had three equal parts: a write system call for each request,
which on loopback also runs the receiver's TCP; futex calls that wake idle processors; and clientv3 with protobuf. Fewer processors removed the second part, but only
once they were saturated, and then the lag was seconds. That design was removed.

## Decision

`--lean-client` runs the writes, point reads, watches and renewals on a few loops. Each wakes every 0.5 ms, reads the sockets that epoll reports, starts the requests that are due,
and writes once to each connection. HTTP/2 is `grpcclient` in a polled mode. The model that checks answers is the same code as with clientv3, and a test compares the bytes of the requests.
Lists, the preload and the grants stay on clientv3.

It is off by default. It imitates clientv3's balancing and retries, but the promises under faults are made to the real one. It has no TLS, and it reports a latency up to 1 ms too high.

## Result

Three alternating runs of 12 s against the same server, release 0.4.0 with `GOMAXPROCS=6`. The first pair had the most CPU steal.

| Load | Generator | CPU per write, ms | Its lag p99, ms | Write p99, ms |
|---|---|---|---|---|
| Full mix | clientv3 | 12.1-13.1 cores: about 0.17 | 2,163, 35, 39 | failed, 96, 93 |
| | lean | 0.065, 0.064, 0.063 | 2.6, 1.7, 1.4 | 27, 24, 20 |
| 140,000 plain writes/s, 8 clients | clientv3 | 12.5-13.3 cores: about 0.09 | 549, 38, 66 | failed, 315, 532 |
| | lean | 0.025, 0.023, 0.022 | 1.6, 1.2, 1.2 | 186, 33, 23 |
| 15,000 writes/s of 4 KB, 400,000 keys | clientv3 | 5.2-5.8 cores: about 0.36 | 1.3, 1.1, 1.1 | 11.6, 10.8, 11.1 |
| | lean | 0.126, 0.125, 0.118 | 1.0, 0.9, 0.9 | 10.6, 10.8, 10.8 |

**Both goals are missed, by 5-8% and 10-25%.** Two fifths of the loops' time is in system calls: with 160 connections for requests and 200 for streams, a tick seldom has two messages for one socket.
A tick of 1 ms would, by calculation, save a tenth of the writes and double the error in latency. Plain writes batch better as the rate rises, but the server does not reach 300,000 writes/s yet.

Two things to know when comparing figures:

- The members' CPU per write is a fifth **higher** with the lean client (0.23 against 0.185 ms in the full mix). The probable cause is that a saturated clientv3 sends in bursts, which the members batch. Compare servers only under the same generator.
- Much of the tail latency that was measured at five times the reference load was the generator's.
