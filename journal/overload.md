# Overload

## Problem

The replica sheds writes after 1 s in its queue, and the API above 20,000 calls in flight. Neither helps when the CPU is
the bottleneck, because the queue is then the Go scheduler's, which has no priorities. The reader of each full socket
uses a whole 10 ms time slice and starts hundreds of handlers, and heartbeats wait behind all of them.

On one machine the generator saturates before the cluster does, which hid this. The test therefore gives each of five
members `GOMAXPROCS=1` and offers 40,000-45,000 writes/s of 4 KB for 5-8 s, without a ramp. That cluster sustains at
least 14,000.

## The first guard

| Variant | Runs | Committed per second | Leader changes | Peak RSS |
|---|---|---|---|---|
| No guard | 2 | 1,800-4,600 | 3-6; most writes timed out | 1.7-2.1 GB |
| Handlers refuse above 1,024 calls per processor | 9 | 2,000-7,500 | 0-4 | 0.9-1.0 GB |
| The same at 384, without the ping deferral | 3 | 5,400-14,700 | 0-3, some by election timeout | 0.9-1.0 GB |
| Readers refuse and yield, above 512 | 3 | 5,000-9,900 | 0-1 | 0.8-1.0 GB |
| Readers refuse and yield, above 1,024 (chosen) | 3 | 4,900-9,200 | 1 | 0.9-1.0 GB |

No run lost a lease. The host was noisy in four of the last six runs.

The first guess, that a bound on admitted calls would suffice, was wrong: the refusals alone saturated the processor.
A refusal now happens on the connection's reader and starts no goroutine, and a reader with a backlog yields after
each 32 KiB.

The bound applies only after 100 ms in which more than a tenth of the runnable goroutines waited over 4 ms. Calls that
wait for a disk or an election use no CPU, and shedding them would turn a masked fault into failed writes. That 100 ms
condition was added after the table.

## Leader changes and throughput

That guard still left a leader change in most runs. There were two causes.

- Health measured CPU wait by the lateness of ticks, but a goroutine that a timer wakes skips the run queue. A leader
  whose messages waited for a processor therefore handed off with `send_backlog`. Members now share their congestion, and
  it raises the thresholds of their links. A leader with a capped link at 15,000 writes/s still handed off at the normal
  threshold, with a write p99 of 295 ms against 266 ms before (one run each).
- The guard counted a call only once its goroutine ran, so a long run queue hid the calls in it. The reader now counts
  them. The earlier test passed the count as an argument.

The two were not measured apart. Each run offers 32,000-34,000 writes/s for 4 s to members with `GOMAXPROCS=1`, twice a
rate that they sustain, and then a quarter of that. The machine was shared with builds.

| Variant | Committed per second | Leader changes | Refused writes after the overload | Renewal p99, s |
|---|---|---|---|---|
| Before | 10,400, 16,200, 13,800 | 1, 0, 1 | 347, 717, 782 | 1.5, 0.6, 1.2 |
| Both fixes (chosen) | 15,000, 16,600, 19,100, 20,700, 19,600 | 0, 0, 1, 0, 0 | 1, 0, 1,076, 21, 302 | 1.1, 0.4, 0.9, 0.4, 0.6 |
| Also a limit of 100 ms times the completion rate (`858e930`) | 15,400 | 0 | 443 | 0.3 |
| Chosen, `GOMAXPROCS=2`, 54,000 offered | 49,100 | 0 | 0 | 0.2 |
| Chosen, `GOMAXPROCS=4`, all members on 6 CPUs, 28,000 and 36,000 offered | 19,000, 22,200 | 0, 0 | 3, 603 | 0.9, 0.8 |

No run lost a lease, and peak RSS stayed below 1.3 GB. The last four runs of the second row include unrelated changes to
the write path. With two processors, the generator could not offer twice the capacity.

The limit that follows latency fell as low as 64 on members that had been deflecting calls, and they then refused writes
that they could have served. It was dropped after one run, whose 443 refusals are within the later spread of the fixed limit.

## Twice the capacity

The documented run offered twice a rate that had passed, and the cluster committed nearly all of it. `max-rate` now
reports the dispatched and the served rate. It also ran the overload twice, and counted no leader change in the second.

These runs last 11-20 s, with data on tmpfs, on 22 CPUs beside builds. The shapes have values of 4 KB:

- *Pinned*: all members on 3 CPUs, 35,000 writes/s offered.
- *Clients*: `GOMAXPROCS=1`, 300 clients, 50,000 offered.
- *Watches*: `GOMAXPROCS=1`, 600,000 keys and 90,000 watches, 50,000 offered.

Each row adds one change and has one run for each shape, so small differences mean nothing. A cell has the writes served
per second, the renewal p99 in seconds, and the requests that timed out.

| Variant | Pinned | Clients | Watches |
|---|---|---|---|
| Before (45,000 offered to pinned, 60,000 to the others) | 11,100, 1.8, 0 | 16,300, 2.5, 0 | 14,900, 1.3, 27,000 |
| The consensus loop reads UDP | 9,000, 3.1, 0 | 18,300, 0.6, 0 | 22,600, 2.7, 38,300 |
| Links tolerate 200 ms | 12,100, 1.0, 0 | 23,900, 0.4, 0 | 23,100, 0.4, 7 |
| Readers share 20 ms | 10,600, 3.1, 0 | 25,200, 0.4, 0 | 24,200, 0.4, 0 |

- **Silence.** In traces of an overloaded leader, the UDP reader waited 12 ms at the median for a processor and the
  consensus loop under 0.1 ms, because timers wake it ahead of the queue. With 300 clients, other goroutines waited up to 361 ms. The
  loop's clock then runs while answers lie unread. That fits an earlier `quorum_lost`, which did not recur even before the change.
- **Lag.** Followers lagged by up to 2 s in turn. The transport took the wait for a processor for a stalled connection and
  a full bottleneck. Its tests model only links.
- **Timeouts.** A reader that yields after 32 KiB takes 8 requests in each pass through the run queue, fewer than its
  clients sent. The others timed out unread.
- **An election.** In the last pinned run of the table, followers heard nothing from the leader for over 200 ms. Whether
  the kernel, the collector or a lock held it up is not known. Refusing more calls cannot exclude any of them, so a
  congested leader now has two more election timeouts. At the reference load no member reported congestion in 22 s
  of polling, and killing the leader left a commit gap of 233 ms.
- **A handoff.** With 600 clients a leader reported `disk_slow` for a sync of 130 ms on tmpfs, which was its log
  writer's wait for a processor.

After the last two fixes, six runs of 20 s had no leader change: three pinned, two with 600 clients and one with 256 B.
Two of about 20 earlier runs had one, so that is weak evidence. No run lost a lease, one of them with a TTL of 6 s. Peak RSS was
at most 1.7 GB, and 2.6 GB with 600,000 keys.

Admission and health had separate meters and rules, and now share one. Its hysteresis was meant to reduce the moves to UDP,
but one run with it had 20 and one without 15.

The p99 of 90-123 ms under `cpu-saturation` at a tenth of the reference load was not reproduced. One run of 8 s each gave
36 ms before these changes and 31 ms after, and 33 and 38 ms with `GOMAXPROCS` fixed at 22 and 3. They used tmpfs and left
10 CPUs to the kernel.

## Disks as the bottleneck

A member's window of sent writes grew with its unsynced bytes, up to 68 MiB, so that slow syncs would shed nothing. When the disks' bandwidth
was the limit, five such windows held more than a timeout's worth of writes. The disks stayed busy with writes whose callers had given up.
A run with random values showed this by accident. Every earlier overload test had limited the CPU, and the disk faults add latency but cap no bandwidth.

A blkio cgroup limits five members together to 60 MB/s, about 3,000 random 4 KB writes a second, and 6,000 are offered for 30 s.
Each row is one run, with up to 25% steal time. "Recent" is the member's committed bytes, decaying with the given time constant.

| Window | Queued writes are refused after | Served per second | Refused | Timed out |
|---|---|---|---|---|
| 4 MiB + unsynced (before) | Never | 664; 0 after 10 s | 329 | 165,800 |
| At most 4 MiB + recent (1 s) | 2 s | 3,001 | 88,262 | 2,888 |
| At most 4 MiB + recent (0.5 s) | 1.5 s | 3,109 | 86,406 | 2,408 |
| At most 1 MiB + recent (0.8 s), chosen | 1.5 s | 3,090 | 87,505 | 0 |

Shortening both times hardly helped, because five floors of 4 MiB alone take 1.7 s on such a disk. Closing the window by the age of its
oldest batch was not built: each reopening would release the whole queue. The cost of the chosen rule is that commits slower than 0.8 s shrink the window
even if the disks have bandwidth to spare. The window also starts at 1 MiB, so a load that begins while syncs are already slow can be shed while the window opens.
In the model of `TestWindowOpensForLoadThatStartsDuringSlowSyncs` (12 MiB/s per member), commits of 0.6 s shed 78 of 2,000 batches, all in the first 2.5 s, and commits of 0.3 s none.
`TestSlowSyncsAloneShedNothing` covered such a start under the 4 MiB rules, and got 5 s of fast syncs first when the floor was lowered.

## The backlog after a pause

A leader that was stopped for 5 s finds 15,000 calls in its sockets. They congest its CPU, and the guard refused them, although four peers were idle.
The crash rows of the fault matrix showed it; no test combined a pause with enough calls to reach the limit.

| Variant, at 15,000 writes/s on 100,000 keys | Failed writes, each run |
|---|---|
| Before | 9,383, 9,820 |
| A member that is not in the mode `serve` redirects instead of refusing | 8,633, 1,415 |
| It also deflects calls for 200 ms after a pause (chosen) | 950, 864, 811 |

The first change was not enough, because the member measured its lag only 170 ms after it had resumed. The remaining failures are timeouts of the earliest calls.

## Reconnection

With the server, 8,000 agents for each member and the measuring client on the same CPUs, other clients' write p99 is
385-614 ms even after the changes below. Most of that is the agents' competition for CPUs, which `--agent-wrapper` removes.
But agents on 8 CPUs need 5 s to reconnect, which is no storm. A separate program therefore opened raw connections to one
member, each with a read and a watch, and then closed and reopened all at once, beside a writer at 1,000/s (one run each).

| Member's CPUs | Connections | Writer p99 before | After | Reconnection, before and after |
|---|---|---|---|---|
| 4 | 16,000 | 183 ms | 6 ms | 4.2 s, 4.0 s |
| 4 | TLS with RSA: 8,000 before, 6,000 after | 71 ms | 13 ms | 7.7 s, 5.4 s |
| 1 | 8,000 | 1,636 ms | 90 ms | 2.7 s, 2.3 s |
| 1 | TLS with RSA: 3,000 before, 1,500 after | Most writes failed | 54 ms | 7.1 s, 7.1 s |

Only the start of a gRPC connection had been paced. Accepts, handshakes and above all the cleanup after a close still
kept every processor busy. The Go runtime then polls 128 sockets every 10 ms, so an established client waits behind
thousands of events. All three are now paced. A handshake also queued a second time, behind all others, after the
client's reply; now only its first reply needs a slot. On one CPU, handshakes take twice as long as before.

The remaining peak was a garbage collection of 100-190 ms on three processors, two thirds of it in assists.
`GOMAXPROCS` cannot change during one. Write p99 in ms during `steadykv-bench operations --operations reconnect`:

| Variant | Agents on their own CPUs | Agents at `nice 19` | 15,000 writes/s and 300,000 watches, against the default |
|---|---|---|---|
| grpc-go's transport, before pacing | 250 | | |
| Own transport, before pacing | 116 | | |
| Pacing | 116, 110, 102 | 126, 99 | |
| Collections start at twice the live heap, with `GOGC=150` | 72, 43 | 51 | 27 against 21 |
| Also on up to 16 processors (`b7cd0c7`) | 69, 45 | 74 | 38 against 28 |
| Early only from 5,000 goroutines (chosen) | 37, 93, 22 | 197, 95 | Does not apply |

None of these runs changed the leader or failed a write. The guess that an early start would remove the assists was wrong:
they remained the larger part of some collections.

## Response memory

| Option | Result |
|---|---|
| A bound on concurrent large ranges (before) | Bounds neither their size nor the responses that are unread |
| Estimate from the number of keys | Not built: 256 values of 1.5 MB look small |
| Measure with a scan, then wait for a budget (chosen) | A second pass over the index, whose cost was not measured |
| Refuse beyond the budget | Not built: kube-apiserver's unpaginated lists must succeed |

Pages and whole lists have separate budgets, because in one queue each page would wait for a list of gigabytes. A client
that has stopped reading is disconnected only while others need its memory.

## Open

- With 600 clients, or 105,000 writes/s of 256 B and more, the generator often fell seconds behind and requests timed out.
  Whether members contributed is not known.
- On shared CPUs, members still lag and move their streams, and renewals took up to 4.9 s at four times the capacity.
- Writes that arrive just after an overload are refused until the calls in flight fall below the limit.
- Peer links still move to UDP at times during an overload, which costs more CPU.
- Single writes still take up to 280 ms during a reconnection.

## Rules and limits at 0cbe9992

### Peers

The Go scheduler has no priorities, so a wait for a processor looks like a slow or silent peer. Members therefore share
whether their congestion is sustained, and while it is:

- The consensus loop, which timers wake ahead of the run queue, reads heartbeats and other UDP packets itself.
- A [peer link](../docs/internals/routing.md#peer-transport) without loss tolerates 200 ms more delay before it moves to UDP or shrinks its window.
- [Health](../docs/internals/routing.md) raises its thresholds for slow links and disks.
- Delays of up to 150 ms count against leases while writes are in progress, so abandoned ones end on time.
- A congested leader, or one that gets a write of 4 MiB, may be silent for 600 ms. If it fails then, its replacement takes that long.

### Connections

An idle gRPC connection has no goroutine and no buffer. With mutual TLS, a keepalive stream and eight watches it takes about 11 KB.
When a fleet connects or disconnects at once, established clients come first.

| Work | Limit | During congestion, or a surge that slows any member |
|---|---|---|
| Accepting connections, on each listener without TLS | 4,000 a second; the others wait in the kernel's backlog | 1,000 a second |
| Open connections | The limit of open files less 336, and 32 on the metrics URLs; the others wait in the backlog | The same |
| Cleanup after clients that have disconnected | 4,000 a second | 1,000 a second |
| New watch streams | None | 1,000 a second, only in such a surge |
| TLS handshakes | Half of the processors; one that waits 15 s is rejected | A quarter |

HTTP probes on a client URL wait in the same backlog. `--listen-metrics-urls` gives them their own. A member may hold the
old and the new connection of each client for some seconds, so allow twice as many open files as clients.

### Limits

- No budget covers the kernel's socket buffers or the 64 KiB window of each forwarded watch stream.
- A response near the size limit can exceed its reservation by the compressed size of the values that it reads from the disk.
- After a restart, a value on disk counts with its compressed size until it is read. A forwarded call then reserves too little for it, and a write can commit before its response proves too large.
- Accepted writes take seconds during an overload of the disks. On [very slow disks](figures/faults.md#power-loss), or just after an abrupt slowdown, some time out.
- A flood that ignores refusals loses up to half of its own throughput. One of small calls, or of 1 MiB puts over 1 Gbit/s, raises the p99 of other writes to 150-400 ms. [Measurements](floods.md#figures).
- Without auth, a flood that invents prefixes dilutes the share of a client that starts after it. Load that grows slowly counts as usual.
- While every commit takes over 0.8 s, throughput falls toward 1 MiB per member and commit.
- A clientv3 whose only endpoint is both overloaded and lagging may exhaust its retries and get `Unavailable` instead of `too many requests`.
- Moving 40,000 streams takes 13 s, and a drain of over 1,024 connections delays new ones by up to 5 s. In a rolling restart, clients with two endpoints also need some seconds to reconnect before the next member stops.
