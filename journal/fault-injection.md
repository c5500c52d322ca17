# Faults of a whole machine

## Problem

The fault matrix slowed only a member's disk or peer link, partly from inside the process, and used only clientv3 with all endpoints. So it
passed while a paused, throttled or distant member cost hundreds of milliseconds, and while other clients failed more calls than on etcd.
The new faults had to work on etcd and 0.2.0, on a kernel without netem, and about 150 rows had to share few preloads.

The figures below are single runs of 4 to 25 s on a machine that other work overloaded (load average 60 to 140 on 32 CPUs). They test the tool, not the server.

## Delay

An nftables egress rule forwards a device's packets to a TAP device. A relay writes each back after the delay, and a second rule returns it to the device.
A healthy link has no rule, so it costs nothing. A TCP proxy was not tried: it would hide the delay from `TCP_INFO` and could not carry UDP.

| Relay; 30 ms on what the leader sends, 15,000 writes/s, routing turned off | Write p99 |
|---|---|
| TCP aggregates pass unsegmented | failed; 1,688 ms |
| UDP aggregates too | 166 ms, with the relay 3 ms late at p99 |

The first result looked like the server's, because the same relay carried that load at a delay of 2 ms (p99 22 ms). But at 30 ms three of the leader's four
links had left TCP, and the TAP device cut their UDP aggregates into 90,000 frames a second. Since then a row reports the relay's own lateness.
That showed the next limit: with 4,000 agents, one writer was 0.8 to 1.3 s late at p99 in a row with a drain. A relay now has eight writers, divided by flow. With 19,000 agents it was still 55 ms late.

## A really slow disk

A cgroup limits the IOPS of a loop device that holds one member's data and its own copy of the executable. Both are needed: `MADV_PAGEOUT` skips pages that
another process maps, and a limit on the shared device would stall the other members through the file system's journal. Before the server locked its
pages, this failed 350 calls in 5 s at 300 writes/s; afterwards none in 12 s.

## Many rows on one cluster

A row leaves hold-downs in the members, connection backoff in the clients, and a victim without streams, which would make the next row on that member too easy.

- Waiting was not an option: hold-downs double up to minutes. The members have a reset request, only with `--unsafe-fault-injection`.
- Each stream returns to its first member: an interceptor reopens it until the balancer picks that one. This takes under a second at the reference load.
- Wrong guess: that all clients could return at once after one reset. With 19,000 agents the series hung for over 90 s, probably because the handshakes
  caused another drain. Now 256 clients of a process return at a time, and the reset repeats meanwhile: 3 to 5 s with 4,000 agents, and 12 s with 19,000.

The same request can turn the policy off, which gives "doing nothing" on the same cluster in the next row.

## Comparing clients with etcd

- Calls are open loop. In a closed loop, a server that fails calls slowly would look better.
- A fault used to end with the last measured request, so it lasted 5 s longer wherever requests timed out. That favoured steadykv: an isolated leader
  failed 159 calls of a client against etcd's 252, and both had failed nearly all. The comparison's faults now have one length.
- HAProxy 2.6 sent its health check over HTTP/2 despite `check-proto h1`, and etcd answers that with 415. `http-check connect proto h1` works.
- Patroni's etcd3 class runs a primary's cycle without PostgreSQL. Its loop is closed, as in Patroni.
