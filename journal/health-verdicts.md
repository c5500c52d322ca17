# Health verdicts and the handoff policy

**Problem.** A leader with a slow disk or bad links should hand off exactly once, and nothing else may move
leadership: not a faulty follower, a recovery, or a condition that all members share. All figures below come from the
seeded simulation in `internal/consensus/health` (1 ms steps, modeled backlog), not from real processes.

## Who computes a verdict

Options: every member judges every member from the matrix, or each judges itself and shares the result. The second is
O(n²) per tick instead of O(n³), and all members show the same verdict. A member that cannot send its verdict is
`silent` to the others anyway. Chosen: the second. One round of five members (5 ticks, 20 probes built and decoded)
takes 8.4 µs and allocates nothing.

## Disk: slower than the prototype, on purpose

Prototype measurements fired at an in-flight age of 75 ms (82 ms to detect), with false alarms in 2.3% of trials when
all disks had a 2% tail of 300 ms, and 17% with the second-worst peer as baseline. All came from the first slow sync,
before a peer had one. A slow disk is masked by the commit rule, so speed buys nothing here. The rules therefore need
one sync of 500 ms, or three of 100 ms, by which time the peers have had slow syncs too: 0 false alarms in 100 trials
of that case, and detection in 0.5 to 1.3 s at the median.

Syncs are timed by the consensus loop, so a pause of the process looks like a slow sync. The time by which a tick is
late is subtracted from the sync in flight.

## Links: fast, because they are not masked

Loss uses gaps in probe numbers and discards the worst link, as the prototype did. Its fixed count (13 of 120) serves
one cluster size and cannot see 5%. It became a formula, `mean + 5.5 (sqrt(mean) + 1)`, which gives 12.7 for that case
and extends to other sizes, to a second window of 512 probes, and to the measured background loss. An outage longer
than the silence timeout resets the window; otherwise each restart of a peer would count as seconds of loss.

## Bugs that the simulation found

- **A delay on all links blamed everybody.** With 100 ms added everywhere, each member saw its own round trip rise one
  delay before the peers' reports of theirs arrived. `link_delay` now has to hold for one more round trip. The backlog
  rule keeps its speed, because every write is slow while a delayed leader stays; a step of 300 ms on all links can
  therefore still cause one handoff, and a test pins that bound. (The first run also fired on the backlog rule at
  100 ms, but that was the model's error: it let the unacknowledged age jump to 200 ms at the onset.)
- **Two handoffs 2 ms apart.** The successor decided before the probe with the hold-down reached it. A leader now makes
  no handoff in the first 400 ms of its term, except for a filling buffer.

A handoff also needs a condition that fired in the current tick. Otherwise a verdict that is only waiting out its 10 s
healthy window would move leadership when a hold-down ends, after the member has recovered.

The hold-down first reset only after 5 quiet minutes. By arithmetic, unrelated leader faults one minute apart would then
double it until the fifth fault had to wait. It now resets 30 s after it ends, so only handoffs in quick succession
count as repeats.

## Detection times

Simulated time to the first verdict with five voters, in 20 trials each:

    go test ./internal/consensus/routing -run SingleFault -trials 10 -v

| Fault on one member | Median | Maximum |
|---|---|---|
| 1 s stall, or a disk that hangs | 506 ms | 509 ms |
| Every sync 300 ms | 916 ms | 922 ms |
| 30% loss, both ways | 183 ms | 244 ms |
| 5% loss | 2.9 s | 3.3 s |
| 200 ms delay, or an outbound partition | 136 ms | 139 ms |
| Bandwidth cap at half the traffic | 344 ms | 348 ms |
| Pauses of up to 200 ms after each tick | 548 ms | 659 ms |

## Rules and limits at 0cbe9992

### Conditions

The codes are stable, and appear with their numbers in logs and status: `disk_stalled pending=1.2s threshold=500ms`.
If several apply, the first in this table is shown.

| Code | Condition |
|---|---|
| `silent` | No probe from that peer for 400 ms. This is the observer's view; one broken link degrades neither end. |
| `isolated` | The member does not hear enough voters for a quorum. |
| `send_blocked` | Most voters do not hear the member, although it hears them. |
| `disk_full` | Writes fail for lack of space. |
| `disk_hung` | A sync has run for 5 s. † |
| `disk_stalled` | A sync has run for 500 ms. † |
| `disk_slow` | Three syncs of 100 ms or more within 5 to 10 s. † |
| `send_loss`, `receive_loss` | Probe loss, without the worst link, is significantly above both 1% and twice the loss among the peers, without the worst of three or more. With five voters that is 10.6% over 0.4 s or 2.8% over 5 s. |
| `cpu_starved`, `link_delay`, `send_backlog` | The member's [slow time](../docs/internals/routing.md) is too high. The code names its largest part. |

† It must also exceed 3 times the peers' longest recent sync and 20 times their mean sync. With three or more peers,
the second-worst one is used. CPU congestion adds 400 ms to `disk_slow` and `disk_stalled`.

A delay or 30% loss is detected in 0.2 s, a stall in 0.5 s, and 5% loss in 3 s. A disk or loss condition clears after 10 s without it.

### Slow time

A member sums the time in which it delays requests. The sum decays in 3 s, and is too high above 200 ms plus 3 times what a majority has.

| Part | What counts |
|---|---|
| Timers | Lateness above 2 ms, as from pauses, a CPU quota or steal |
| Round trips to the nearest quorum | From 10 ms above 1.5 times the best voter's. The lowest round trip since the start is distance, and does not count, except from 47.5 ms on a leader that no operator chose. |
| Unacknowledged messages | From 100 ms plus 10 round trips on most links, in either direction |
| Client connections | If the share that loses packets or stalls is 25 points above a majority's |

Links do not count while they carry 4 MiB/s of entries more than they did without a queue, or for up to 7 s while a leader sends an entry above 512 KiB.
Their tolerances are 10 times higher during CPU congestion, and on a leader for 5 s after a peer returns.

### Handoff

A leader with a condition hands off to a healthy voter, outside its zone if one is as near. Without one it stays.
Only a [priority](../docs/operations.md#zones-and-maintenance) moves leadership back.

- The next handoff for the same kind of fault waits 10 s, doubling up to 640 s, whichever member leads. A backlog that follows the leadership causes no second one.
- A leader does not wait if its links drain it, if its disk has half filled the buffer of unsynced entries (`buffer_filling`), or if a sudden delay of 50 ms
  begins after its first second. That last exception ends while a lease is a minute overdue, because each handoff restarts every TTL.
- Under load, a leader that could hand off names a *standby*. That follower takes over by itself, in 0.15-0.3 s, once a quorum measures 25 ms of added delay or
  repeated pauses of the leader and the rate of commits has fallen. A second one follows 40 ms later. The log shows `taking over from a slow leader`.
- A failed handoff is repeated after 1 s, doubling up to 64 s.
