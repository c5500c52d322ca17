# A Raft core of our own

## Problem

A single 1 s disk stall is 1.7% of a minute, so it breaks a p99 over that minute even if a detector reacts perfectly.
The stall has to be hidden: the slow member, leader or not, must keep committing and answering on the strength of the
other disks. A member must also be able to return under its old ID with an empty or old disk.

## What production stores do

These facts come from the survey of source code and issue trackers made before the design. They were not measured again.

| System | Slow leader | Slow follower | Reaction time |
|---|---|---|---|
| etcd | Replaced only if heartbeats stop. One goroutine both ticks and syncs, so a hung disk also stops the step-down logic (etcd-io/etcd #13527, #15247). | Keeps its clients, who wait for its disk | 1-2 s |
| hashicorp/raft | Heartbeats have their own goroutine, so a leader with a hung disk stays in place and commits nothing (hashicorp/raft #503) | Autopilot judges contact and index lag, not disk latency | Never, for a hung disk |
| TiKV and PD | A slow score grows from late disk probes, and PD moves leaders away unless several stores are slow. A leader may apply 1,024 entries ahead of its disk. | Scored the same way | 21 s or more |
| CockroachDB | Lease support needs a disk write, so a stalled store loses its leases. A 20 s sync ends the process. | Flow tokens per follower; the first version ran at the slowest one's pace | 2-3 s |
| Pebble | Switches its log to a second device after 100 ms | Same | 100-200 ms |
| TigerBeetle | A primary without a prepare quorum stops its heartbeats | | 10 s |
| Kafka KRaft | Check-quorum; a resigning leader ranks its successors | Followers pull | 2-3 s |
| ZooKeeper | | Disconnected after `syncLimit` | 10 s |

Nobody moves leadership within 100 ms, and the two sub-second remedies both hide the fault. We took four things from
this: hide first and hand off second; heartbeats that are independent of the disk need a step-down on lack of commit
progress; judge a member relative to its peers; never run at a follower's pace.

## Options

Prototype measurements of `go.etcd.io/raft/v3` 3.7.0 with asynchronous storage writes:

| Need | Result |
|---|---|
| Commit without the leader's sync | Works |
| Apply before the local sync | Only by reporting writes as complete early, against the documented contract |
| Return with an old disk under the same ID | Panics on the first heartbeat |
| Handoff over a bad link | The target needs the leader's last entry, and proposals are refused for an election timeout |
| 30% loss at the leader, raw datagrams | Commit p99 795 ms with 100 ms heartbeats, 71 ms with 10 ms |
| Vote requests | Leave before the term is durable; a scripted crash made two members apply different entries |

A wrapper was estimated at 1,000-1,500 lines and a core at 2,500-3,500. The wrapper would have kept the library's field
history, but only for a mode that etcd does not run, and it could not give us the same-ID return. We wrote a core. It
came to about 2,900 lines with comments and codecs. Its safety rests on our own tests and model.

## Choices inside the core

- **Followers track their own matched prefix.** Responses are then statements of state, not replies to one append, so
  heartbeat responses repeat them for free and loss or reordering needs no special case.
- **Loss is found by an empty append queued behind the data.** A retransmission timer would resend whole windows to a
  link that is merely slow. In the slow-link test, 1,000 entries are sent exactly once.
- **Three messages per follower per write**: the append, the acknowledgement after the sync, and the commit index.
  Five cores together take 2.5 µs and one allocation per committed entry, without encoding (`BenchmarkCommit`).
- **Timers run on a clock that advances at most 50 ms per call.** A fixed grace period after a pause was the first idea,
  but a process that is always starved would then never start an election.
- **A campaign stays open during later polls, and timers restart when a vote is synced.** Otherwise no election can
  finish when every sync takes longer than the election timeout. This needed no exponential backoff.
- **The successor of a handoff gets its tail from the other followers, who freeze their logs.** The old leader's links
  are the suspect ones. Without the freeze, a voter could grant the poll, receive more entries and refuse the vote.
  Passing the turn to the longest log was not built, because that member may be the less healthy one.

Simulated time, 1 ms links, 2 ms syncs, from the package's tests:

| Event | Commit gap |
|---|---|
| Dead leader, 200 seeds | median 230 ms, max 293 ms |
| Handoff: healthy, hung disk, or 30% datagram loss | 14 ms |
| Handoff with 30% loss of all the leader's messages | median 16 ms, max 21 ms |
| Handoff with capped links and the shortest log on the successor | 18 ms |

A handoff is three syncs in sequence (the candidate's term, the votes, the first entry), so it scales with sync latency.

## Bugs found

- A successor with a hung disk raised its term in memory, and its pre-vote refusals spread that term, which cost the
  next successor a second term. Found by a scripted test. A member now answers no poll while its hard state is unsynced.
- A follower that learned of its own removal from a heartbeat addressed its response to member 0. Found by the first random run.
- After adding a second voter, the leader failed check-quorum on the next tick, before it could answer the request.
  Found in integration. The core's tests missed it because they did not wait for that answer.

Sixteen planted bugs measured the tests. The random test caught 8 within 1,600 seeds, the scripted tests caught 11,
and 4 survived both. Each of the 16 now fails a scripted test. The random test is weak on rules that need three or
four faults in a fixed order, which is what the model is for.
