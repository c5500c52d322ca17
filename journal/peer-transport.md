# Peer transport: TCP until the link degrades

## Problem

A member with 30% packet loss must stay current. In prototype measurements, TCP and QUIC took seconds at that loss, and
a selective-acknowledgement stream over UDP held 10 ms but cost four times TCP's CPU on a clean link.

## Options

Both designs exist in commit d9df705 (`-measure.always-udp`); 5193174 removes the loser. They share all code: the
channel is a byte stream, and TCP frames and UDP packets both carry ranges of it, so a switch only rewinds an offset.

`internal/peer/transport/measure.sh`: two namespaces, MTU 1500, mutual TLS, nftables loss from the start of the load, three
alternating runs of 3 s on a shared 32-core VM (load average up to 17). CPU is both ends, including the generator.

| Link and load | TCP until degraded: cores; p99; maximum (ms) | Always UDP |
|---|---|---|
| Clean, 1,500 x 40 KB/s | 0.48-0.50; 1.6-1.7; 4.5 | 0.73-0.75; 1.7-2.9; 9.2 |
| Clean, 100 x 4 MB/s | 0.89-0.97; 7-13; 15 | 1.80-1.85; 16-41; 46 |
| Clean without segmentation offload, 1,500 x 40 KB/s | 1.00-1.01; 2.7-14; 22 | 1.11-1.15; 2.8-4.9; 9.6 |
| 30% loss, 1,500 x 40 KB/s | 1.66-1.78; 4.6-7.7; 25 | 1.79-1.87; 3.8-6.0; 10 |

## Choice

TCP until degraded. It takes a half to two thirds of the CPU nearly all the time, for one pause of 20-25 ms when heavy
loss begins. Light loss is worse: at 1%, TCP keeps trickling, and the worst message took 50 ms. GSO, GRO and recvmmsg
made UDP much cheaper than in the prototype, so the gap is 1.5-2x, not 4x.

A stall counts only while the peer answers pings over UDP. A plain timeout would also fire for a descheduled peer, and
move a starved machine to the more expensive protocol.

## What each change gained

- **Raw system calls.** The sender used 0.52 cores for 1,500 writes/s, and 0.40 even with 100-byte messages, so the
  cost was per event. `syscall.Syscall` wakes the runtime's monitor thread, and thread wake-ups are expensive in a VM.
  With `RawSyscall` for TCP reads and writes: sender 0.52 to 0.30 cores, receiver 0.30 to 0.24 (three alternating runs).
- **No BBR on sessions.** The machine's default is BBR. Without segmentation offload it carried only 32-35 MB/s of 60,
  with no loss and no stall, so the channel never switched and latency reached 1.6 s. Cubic carries all of it. A
  backlog now also triggers the switch. Only the real-kernel measurement could find this.
- **Catch-up pacing** keeps a 24 MB/s channel at a p99 of 8-12 ms on a 50 MB/s link, and gives catch-up 21 MB/s (46
  alone). It needs both TCP's and the session's round trip to show a queue: TCP's alone is inflated by loss (6.6 against
  11 MB/s at 5% loss, together with a shorter minimum retransmission timeout).

## Wrong guesses

- Subtracting round-trip variation, to keep jitter from slowing catch-up, hid the queue that catch-up built itself:
  channel p99 rose from 7 to 27 ms. Reverted.
- Doubling the window whenever delay was under half the target overshot on a 20 ms path and filled a 50 ms queue. Paced
  packets build a queue gradually, so the first samples after a doubling look clean. Waiting half a round trip before
  sampling, and doubling only under a quarter of the target, gave 11 ms (simulated).
- Behind a 1 ms buffer, the sender offered 2.8 times the capacity, because it doubled again after each reduction for
  loss. Slow growth after such a reduction gave 2.0 (simulated). It cannot go much lower while 30% loss is ignored.
- Reducing for loss while the window was not the limit raised p99 under bursty loss from 9 to 14 ms (simulated).
- We expected BBR with a 5 ms retransmission timeout to carry catch-up at 30% loss, as it did on the prototype's warm
  connection. On a new connection it reached 0.1-0.2 MB/s, with or without `TCP_NOTSENT_LOWAT`. Unsolved.
- The first switch test demanded 20 ms with no return traffic, and got 21. The sender then learns of the last delivery
  up to 10 ms late. Members reply to appends, so the test now demands 20 ms with replies and 30 ms without.

With 208 KB socket buffers, 30% loss at 60 MB/s gave a p99 of 9 ms. Forcing 400 MB/s over UDP still delivered
everything, with about 55% more packets.

## In a cluster

Five members in network namespaces without TLS, data on tmpfs with syncs of p50 2 ms and p99 8 ms, 2 KB values. One run
of 10 s from the fault's onset each, on a busy machine (load average 18-38). No write failed in these runs.

| Fault | Writes/s | Write p99 | Leader changes |
|---|---|---|---|
| 30% peer loss on the leader | 8,000 | 13 ms | 1 |
| 30% peer loss on a follower | 8,000; 15,000 | 25 ms; 47 ms | 0 |
| A follower capped at 50 MB/s, above its traffic | 8,000 | 10 ms | 0 |
| The leader capped at 50 MB/s, below its traffic | 10,000 | 142 ms | 1 |

The capped leader handed off after 0.3 s, and that backlog is 2% of so short a run. A follower paused for 5 s kept its
sessions, but TCP answered before UDP when it resumed, which logged a false warning about blocked UDP. A mode is now
logged only after it has lasted a second.

## One link at `9213f0e`

The [method](#rules-and-limits-at-0cbe9992) is the current one, on 8 cores.

| Link | Load | p99 | Maximum | Cores, sender + receiver |
|---|---|---|---|---|
| Clean | 60 MB/s | 1.5-1.7 ms | 3.1 ms | 0.32 + 0.20 |
| Clean | 400 MB/s in 4 MB messages | 7.9-9.3 ms | 18 ms | 0.49 + 0.51 |
| 30% loss each way | 60 MB/s | 6.9-15 ms | 30 ms | 1.29 + 0.63 |
| 30% loss each way | 100 B every 10 ms | 4.6-8.7 ms | 21 ms | 0.11 + 0.06 |
| 1% loss each way | 60 MB/s | 8.0-33 ms | 48 ms | 0.89 + 0.37 |
| Capped at 25 MB/s | 60 MB/s offered, 22.6 MB/s delivered | datagrams: 11-12 ms | | 0.31 + 0.25 |
| Capped at 50 MB/s | 24 MB/s, beside catch-up at 21 MB/s | 7.7-11 ms | 13 ms | 0.29 + 0.39 |

Beside 100 B every 10 ms, catch-up ran at 10-11 MB/s under 5% loss and 0.1-0.2 MB/s under 30%.

## Rules and limits at 0cbe9992

### Sessions

Each pair of members keeps one session. Either member may dial, and tries each peer URL in turn. Every dial looks up
the host name, and uses the previous result if that takes over 20 ms. A session outlives its TCP connection: a new connection resumes it without losing a message. It ends when
a member restarts or is removed, or after 60 s of silence. Up to 96 MiB of unacknowledged messages wait for a peer.
When the leader changes, the messages to and from the former leader whose transmission has not begun are discarded.

The handshake checks the protocol version, the cluster ID and the member ID, and refuses removed members. The dialer
logs the reason. An unknown member of the same cluster is accepted, because it may be a leader that joined while this
member was down.

A member that cannot open a separate connection asks its peer, over the session, to open it.

### Loss and congestion

The channel moves to UDP, and resends what TCP has not delivered, when one of these holds:

- TCP delivers nothing for about 15 ms while the peer answers over UDP.
- 10% of UDP packets are lost.
- For 30 ms, the path has over 10 ms of queue, or data is acknowledged over 20 ms late.

Over UDP it acknowledges selectively, retransmits as soon as a later packet arrives, and duplicates small messages.
From a round trip of 2 ms, every retransmission has two copies, or three from 15% loss.

The window follows queueing delay, with a target of 5 ms, or 10 ms on a lossy link. It shrinks once a queue lasts
or exceeds 20 ms, and ignores loss below 42%. [CPU congestion](overload.md#rules-and-limits-at-0cbe9992) adds 200 ms to these delays. The channel returns to TCP after 2 s with under 0.2% loss; that period doubles, up to
32 s, if TCP fails again. It stays on UDP while over 256 KiB are unacknowledged.

A delay counts as distance once two reductions have not shortened it, or after two round trips if the window is acknowledged in a burst. The window then restarts at 16 MiB/s.

While UDP loses or delays packets, data that is 10 ms overdue is copied to TCP. If TCP then delivers more than UDP for 1 s, it takes over.

Each link in `GET /steadykv/status` has a `mode`. `masks_loss` and its [metric](../docs/monitoring.md) are true only for `udp`.

| Mode | Meaning |
|---|---|
| `udp` | UDP works both ways. `is_degraded` is true while the channel uses it. |
| `tcp` | UDP is blocked or limited, and everything uses TCP. Results are correct, but packet loss causes long delays. A warning is logged. |
| `down` | There is no session, or the peer has been silent for 1 s. |

### One-way links

A member tunnels its UDP packets for a peer when it receives that peer's, none of its own arrives, and TCP has not answered for 1 s.
Each other peer whose TCP connection has failed too forwards them, still sealed. A ring of one-way cuts thus carries all sessions after about 2 s.
The tunnel ends when TCP answers. A single cut link is [relayed](../docs/internals/routing.md#peer-transport) instead.

### Path MTU

Padded pings find the largest UDP packet that the path delivers, every second and after a stall, without ICMP. Status shows it as
`packet_bytes`: from 548 bytes up to the TCP segment size or 32 KiB. New TCP connections limit their segments to match.

### Security

With `https` peer URLs, every TCP connection uses the peer TLS settings. UDP packets are sealed with AES-256-GCM under
per-direction keys exported from the session's TLS handshake, and pass a replay window of about 4,000 packets. Any
holder of a [member's certificate](../docs/security.md) can claim any member ID.

Without TLS, a token with 48 random bits per session keeps out stray packets. Nothing is encrypted or authenticated, so
anyone who can reach the port can read the data and join the cluster's traffic.

### Formats

The byte layouts are in `internal/peer/transport`: `handshake.go` (start of every TCP
connection), `connection.go` (TCP frames), `packet.go` (UDP packets) and `queue.go` (the channel's byte stream).

### Measurements

One link between two network namespaces on an otherwise idle virtual machine (32 AMD EPYC vCPUs, Linux 7.3, MTU 1500,
mutual TLS), at commit `0be5d97`. Each row has three runs of 3 s, and each message gets a reply. Times are round trips from
the scheduled send time, and include the start of the fault and up to 1 ms of the generator's timer. Cores are medians.
As root:

    go test -c -o transport.test ./internal/peer/transport
    LOSS=30 internal/peer/transport/measure.sh ./transport.test -measure.size 40000 -measure.rate 1500

`CAP=400mbit` caps the link, and `-measure.catch-up` adds a catch-up. Messages have 40 KB unless the row gives a size.

| Link | Load | p99 | Maximum | Cores, sender + receiver |
|---|---|---|---|---|
| Clean | 60 MB/s | 1.8-2.0 ms | 4.0 ms | 0.44 + 0.27 |
| 30% loss each way | 60 MB/s | 10-28 ms | 48 ms | 1.46 + 0.69 |
| 30% loss each way | 100 B every 10 ms | 3.7-4.8 ms | 21 ms | 0.15 + 0.10 |
| 1% loss each way | 60 MB/s | 15-47 ms | 56 ms | 1.14 + 0.46 |
| Capped at 50 MB/s | 24 MB/s, beside catch-up at 22 MB/s | 7.8-9.4 ms | 11 ms | 0.38 + 0.46 |

### Limits

- A new session, a catch-up and a proxied call need both directions of a link. A member that restarts within a ring of one-way cuts stays out until one link heals.
- Below cluster version 3, or where UDP is blocked, catch-up uses only TCP, and 30% loss nearly stops it.
- A member with an empty directory must be able to open a connection to a peer, to learn its ID.
- Where ICMP is dropped, the first TLS handshake must fit the path MTU. Set the hosts' MTU or `net.ipv4.tcp_mtu_probing`.
- Catch-up takes a delay above 3 ms for a queue, and slows to 2 MiB/s. Delay that lasts for 0.5 s at that rate is tolerated for the next 30 s, even if other traffic caused it.
- Jitter that keeps the round trip above the target is taken for a queue, and slows the channel over UDP.
- A sudden rise of the round trip delays messages by about four of the new round trips, or eight with loss or jitter.
- On a long path with less than 16 MiB/s for each peer, the first window builds a queue of up to seconds.
- A bottleneck with almost no buffer gives no delay signal. While overloaded, it drops up to half of the UDP packets.
- Small socket buffers cost retransmissions at high rates. Without `CAP_NET_ADMIN`, set `net.core.rmem_max` and
  `net.core.wmem_max` to 8388608.
