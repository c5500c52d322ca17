# Floods beside the full reference load

This continues [floods.md](floods.md), whose runs had a tenth of the load. Times are in ms, and count from the flood's first instant.

## The first runs at full size

An idle machine with 32 cores and no steal ran five members with two CPUs each, and two proxies with three. The load had the reference rates, watches and leases,
but 300,000 keys, and probably took half of those CPUs. Each row is one run of 8 s at 7215ca4b. The last column is `top`'s first row after 5 s.

| Flood | Connections | Path | Offered / capacity | Served / capacity | Write p99 | Watch p99 | Failed calls | `top` |
|---|---|---|---|---|---|---|---|---|
| Small puts | 5 | Direct | 4.9 | 1.45 (the closed loop was disturbed) | 141 | 133 | 0 | Wrong |
| Small puts | 2,000 | Direct | 3.3 | 0.77 | 154 | 150 | 0 | Wrong |
| Gets | 2,000 | Direct | 2.6 | 0.94 | 89 | 82 | 0 | Wrong |
| Transactions | 5 | Direct | 5.0 | 1.16 | 101 | 100 | 0 | Right |
| Large puts | 5 | Direct | 5.0 | 0.77 | 105 | 102 | 0 | Wrong |
| Lists | 2,000 | Direct | 3.3 | 1.25 | 116 | 573 | 0 | Right |
| Small puts, beside 15,000 agents | 2,000 | Direct | 4.1 | 0.32 | Failed | 1,311 | **5,329** | Wrong |
| Small puts | 2,000 | Proxy | 4.7 | 0.70 | Failed | 1,245 | **9,754** | Wrong |
| Lists | 5 | Proxy | 5.0 | 1.80 | 199 | 1,229 | 0 | Right |

No lease was lost, no expiry was over 0.8 s late, and the leader stayed. The closed loops alone had a write p99 of 38-108 ms.

## Causes and changes

*Scaled* runs have three members and a proxy with two CPUs each, and 0.4 of the reference rates. They shared the machine, with 0-4% steal. The generator's lag p99 was 4-12 ms, and 24-33 ms beside a proxy.

| Cause | Change | Effect |
|---|---|---|
| Once a stall had put a usual load into the queue, it got half of the window. A load that needs about that much stayed there, and was then taken for a flood | A node within its usual rate weighs four times as much, and is no flood | In the model, 4,917 rejections became none. One scaled run with 9,000 agents failed no call, at a p99 of 79 ms |
| All of a proxy's responses share one socket, and nothing bounded the lists among them | Long scans take turns for 8 MiB of predicted responses. Short ones pass the gate | The last row above became 51 and 61 ms, at 1.01 of the capacity, in one run. The old proxy served more, because it spilled over to other members |
| `top` counted a rejected call with a sixteenth of its cost and no key, and a proxy's not at all | It counts like the connection's last queued call. A proxy reports its rejections in a header of the next call | `top` named the flood in every later scaled run, with 85-93% directly and 67-76% through the proxy |
| A connection is known as a flood only once one of its calls has queued. So the first read of each of 2,000 passed whole, and those reads grew while earlier ones were served. A proxy's queue reached its bound of 32,768 calls | Beside a long queue, an unknown connection is left unread after one call, until that has begun. That happens once in 3 s. A short queue of its own no longer exempts it | In alternating scaled runs through a proxy, 0, 3,789 and 424 protected calls failed, against 12,831, 7,726 and 7,220 |
| Each rejection renews the suspicion of a connection, and counts against its usual rate. The remaining failures lasted for seconds at a low median, which fits that | A queued call ends the suspicion if its prefix had most of the load and has little of the queue | At full size, 7,759 failed calls became none, in one run each |

## Through proxies, after all but the last change

One run of 6 s each, with three CPUs for each member and four for each of two proxies. Each flood offered 4.7-5.0 times the capacity, which a closed loop measured over 5 connections.
The warmup was 3 s, in which the history learns only half of the usual rate. Steal was 0-2%, but 10% in the second row. The generator's lag p99 was 3-20 ms, but 97 ms in the last row but one.

```sh
taskset -c 23-31 steadykv-bench flood --member-cpus 0-2,3-5,6-8,9-11,12-14 --proxies 2 --proxy-cpus 15-18,19-22 --keys 300000 --share-cluster \
  --kinds lists,small-puts,transactions,large-puts,grants --duration 6s --warmup 3s --lean-client --baseline-fsync --data-root /dev/shm
# For the agents, add: --agents 15000 --agents-write
```

| Flood | Connections | Served / capacity | Write p99 | Watch p99 | Failed calls | `top` |
|---|---|---|---|---|---|---|
| Lists | 5 | 0.68 | 51 | 62 | 0 | Right |
| Lists | 2,000 | 0.62 | 87 | 97 | 0 | Right |
| Small puts | 5 | 0.40 | 186 | 197 | 0 | Right |
| Small puts | 2,000 | 0.23 | Failed | 1,589 | **7,759** | Right |
| Transactions | 5 | 0.58 | 133 | 135 | 0 | Right |
| Transactions | 2,000 | 0.55 | 270 | 274 | 0 | Right |
| Large puts | 5 | 0.61 | 139 | 141 | 0 | Wrong |
| Large puts | 2,000 | 0.62 | 174 | 188 | 0 | Wrong |
| Grants | 5 | 0.46 | 479 | 369 | 0 | Right |
| Grants | 2,000 | 0.58 | 178 | 174 | 0 | Right |
| Small puts, beside 15,000 agents | 2,000 | 0.26 | Failed | 860 | **7,209** | Right |
| Transactions, beside 15,000 agents | 2,000 | 0.86 | 178 | 176 | 0 | Right |

No lease was lost, no expiry was over 0.3 s late, and the leader stayed.

## After all changes

The same method at 1dce88da, with 0-1% steal and a lag p99 of 2-10 ms. No call failed, no lease was lost, no expiry was over 0.4 s late, the leader stayed, and `top` was right.
The other cells of the goal, including all with agents, have not been run with this code.

| Flood | Connections | Path | Offered / capacity | Served / capacity | Write p99 | Watch p99 |
|---|---|---|---|---|---|---|
| Small puts | 5 | Direct | 4.2 | 0.75 | 94 | 89 |
| Small puts | 2,000 | Direct | 4.5 | 0.82 | 85 | 81 |
| Transactions | 5 | Direct | 5.0 | 0.82 | 60 | 72 |
| Transactions | 2,000 | Direct | 5.0 | 0.71 | 81 | 81 |
| Small puts | 2,000 | Proxy | 4.9 | 0.30 | 762 | 770 |
## Why an open loop cannot be left unread

A limit of streams, flow control and unread sockets all move the queue into the client, where it is FIFO and calls leave at their deadlines.
At five times the capacity, its head has no time left. A call with time left can be reached only by reading the four that precede it for each one served.
So lasting back pressure serves only calls that time out, and also delays the connection's renewals. It helps a closed loop, which the gate's queue already slows. It was not built.

The guess that rejections explain the lost throughput was wrong. At full size, reading and rejecting took 12% of a member's CPU, against 15% for reading beside a closed loop.
With 5 connections, scaled floods of puts and gets got 1.03 and 1.45 of the capacity, at a p99 of 52 and 62 ms. With 2,000, a trace shows the window oscillating at 5-8 Hz,
between half-idle processors and run queues of 20 ms.

## What failed

Scaled runs of small puts over 2,000 connections. Each figure is the write p99, and the share of the capacity.

| Attempt | With it | Without it |
|---|---|---|
| Starting a flood's handlers only while the CPU is idle | 79 (0.76), 86 (0.68), 77 (0.74) | 83 (0.76), 73 (0.88), 80 (0.84) |
| Also resuming its delayed reads only then (e879fe17) | 89 (0.77), 79 (0.86), 85 (0.75) | 90 (0.80), 109 (0.42) |
| The same through a proxy | 381 (0.88), 688 (0.60), 1,343 (0.55) | 631 (0.55), 1,130 (0.60), and 8,991 failed calls (0.37) |
| A delay target of 35 ms | 126 (0.65) | 99 (0.67) |
| Ignoring the leader's congestion, beside the first attempt | 83 (0.77), 170 (0.66), 67 (0.78) | As with the first attempt |

## Cost to the main job

The gate, the classification, the sample of `top`, the request log and the limits had 1.9% of one member's profile (10 of 524 samples), at 15,000 writes/s on three members.

## Open

- **The first second** over 2,000 connections. Until the gate has a queue, the flood waits in the sockets, where the poller serves protected ones no sooner.
- **Throughput** is 0.7-0.8 of the capacity directly. Large puts reach the gate only with their whole request.
- **Proxies** miss the latency and the throughput beside every flood of writes. That has not been profiled. Only one run shows that their protected calls no longer fail.
- `top` misses large puts through a proxy, probably because most of them time out there before their keys are read.
- A proxy does not bound `RangeStream` calls.
