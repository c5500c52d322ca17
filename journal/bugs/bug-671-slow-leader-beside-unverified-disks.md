# Bug 671: a leader with lossy links stayed while two of the other running voters were unverified

**Found by** a model developer with the simulator (one seed of about 100,000). No data was lost. One part stays open.

**Symptom.** Of five voters, one was cut off, two had rebooted, and the leader's links were lossy. For 10 s no request was answered in time, each handoff failed, and status named no cause.
In seed 916342 at 0126768, a leader with stalled channels was elected three times before status asked for the operator.

**Cause.** Until the rebooted voters are promoted, a quorum needs all four running ones. The leader refused every successor its vote, because none could get its backlog of uncommitted entries.

**Fix** (`internal/consensus/raft/former_leader.go`). While a voter is unverified, a leader votes as if its log ended before the entries of its own term that it has not committed.
Only it can have counted its copy of them, so this equals a crash before their sync. Their proposers send them again. Applying the rule always would be as safe, but would change every handoff.

| Scenario | Before | After |
|---|---|---|
| Simulator, 30% loss and 150 ms delay, 40 seeds | 32 had not recovered after 10 s | All recovered within 2 s |
| Simulator, stalled channels, 100 seeds | 1 failed, 98 needed the operator | None failed, 78 needed the operator |
| Processes, 30% loss and 150 ms delay, first put | 1.8, 9.5 and 5.8 s | 2.2, 1.5 and 2.0 s |

**Tests.** `sim.TestSlowLeaderBesideUnverifiedDisksIsReplaced`, `raft.TestStalledLeaderBesideUnverifiedDiskIsReplaced` and `raft.TestFormerLeaderElectsNoLogWithoutCommittedEntry`.
`raft.TestSlowLeaderBesideUnverifiedDisksHandsOff` is the original case with the handoff that the routing policy requests. `model/` has the rule, with counterexamples for two wider ones.
6,000 seeds of the simulator, and as many of raft's random faults, passed.

**Open.** The promotions still need that member's acknowledgement. If the load saturates its interface (3 MB of puts at 500 KB/s), its answers are so late that each leader steps down.
No put then succeeded within 10 s in all three runs, and in two of three before the fix. Without that member the others are a bare majority, which looks like a lost write.
Repair its links, start the fifth member, or stop it and run `accept-unverified-disks`. `TestSaturatedLeaderBesideUnverifiedDisksIsReplacedOrReported` is the expected failure.

It failed in 4 of 6 later runs. In one, the saturated leader lost 65% of its incoming packets, and no handoff succeeded. A window that yields to such loss earlier might help, but could weaken the masking of 30% loss, and was not tried.

**Without a handoff.** The bug also remained where the routing policy requests no handoff, as in a hold-down. A leader now steps down by itself if an entry has waited for 10 election timeouts
while its commits need unverified disks. Its successor promotes them with its first entry, so this costs one leader change. `raft.TestSlowLeaderBesideUnverifiedDisksIsReplacedOrReported` shows it.
`model/` cannot express that rule, because it has no timers. It already lets any leader stop at any step. `sim.TestLeaderWhoseBacklogDelaysPromotionsStepsDown` reaches the rule, and fails without it.

**With [fences](bug-1261-lagging-voter-after-power-loss.md).** The saturated member now needs no entry, only to vote and to answer heartbeats. That did not close the bug: the test failed in 6 of 8 runs, and with 0.5.0 beside it in 4 of 8.
No put succeeded in any of them; the passes are those in which status named the command at the end. In the log that was read, the saturated leader kept term 1, while its followers lost and found it several times a second.
A quorum needs its vote, so the remaining fix is in the transport, which must leave room for datagrams on a saturated interface.

A larger comparison showed no regression. The test failed in 17 of 30 runs at the commit before the fences, and in 16 of 30 at 6bca89d5, with six processes of both running at once.

**Narrowed.** A model found three more causes, with a token bucket of 4 Mbit/s on the leader's interface:

| Cause | Fix | Test |
|---|---|---|
| The channels flooded the interface | [Bug 1411](bug-1411-channel-floods-slow-link.md) | |
| A leader that had lost its quorum before the reboots knew no unverified voter, and refused every shorter log | It also leaves out its uncommitted entries then. `model/` already applies that rule always. | `raft.TestLeaderThatLostItsQuorumVotesWithoutItsBacklog` |
| A voter that had only confirmed a fence, or was unheard for 200 ms, restarted the leader's wait for its backlog | Both count now | `raft.TestSlowLeaderThatHearsAnUnverifiedVoterIntermittentlyIsReplaced` |

The first put then succeeded within 3.1 s in 18 of 18 runs. With only the first version of the first fix, it needed over 12 s in 4 of 9.

**Still open.** The former leader can win the election itself, and must then deliver its backlog. The test with the injected cap also still fails in 8 of 12 runs. That cap charges for a whole TCP read or write at once,
and drops every datagram for up to 210 ms, so that no quorum forms until the socket buffers have drained. The fault was left as it is.
