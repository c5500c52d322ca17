# Bug 1603: a leader stepped down for an unheard voter whose disk hung (partly fixed)

- **Found by** a model tester, with real processes. The fix of [bug 1272](bug-1272-cut-and-stalled-links.md) caused it, so release 0.5.0 does not have it.
- **Symptom.** One link of the leader was cut, the other dropped large packets, and the disk of the cut voter hung. The leader stepped down, no successor could commit, and reads failed as well as writes.
- **Cause.** A follower reported every voter that exchanged probes with it, whatever its disk, and the leader counted those as replacements.
- **Fix** (`countLinkedVoters` and `countUnheardVoters` in `internal/consensus/raft`). A heartbeat response also says how many of those voters report a stalled sync in their probes.
  The leader subtracts them, except for as many as it hears to be unhealthy. With a put between the hang and the link faults, all reads succeeded in three of three runs, and none before the fix.
- **Rejected.** Omitting every stalled voter from the count would subtract a heard one twice, and keep a leader that three of five voters could replace.
  Omitting only those without a leader failed with real processes: the cut voter still heard the leader through a relay.
- **Cost.** No message is added. The leader steps down for an unheard voter only once that voter's sync has ended.
- **Idle disks** (`raft/disk_check.go`). A disk that hung while no sync was pending looked healthy. A voter now rewrites its hard state if a peer still has a leader that it has not heard for an election timeout,
  or if its link to the leader has stalled for five. That happens at most once in 50 timeouts, and not in an ordinary election, whose votes periodic syncs would delay. Only raft's tests show the effect.
- **Handoffs for a send backlog** (`dependsOnStalledLink` in `internal/consensus/routing`). A model tester found that a large put at the *linked* follower still made reads fail, even if the hang was known. Release 0.5.0 kept its leader.
  For 0.4 s, a cut voter still counts as reachable, so the leader saw a backlog on two links and blamed itself. It now skips a successor if none of that voter's messages has been acknowledged since the verdict,
  and the voters with a probe in the last 60 ms are no quorum without the leader. A capped link makes progress, so it only postpones that handoff.
  With real processes, all reads succeeded in one run with an idle disk and one with a known hang. Before, all failed in both. The process test failed two of two runs before, and none of 14 after.
- **Cost of that.** If the cut voter's disk works, raft's resignation replaces the handoff: a put at the linked follower succeeded after 2.5 s in two runs, where the handoff took 0.23 and 0.31 s.
  In the policy's model with two of five voters dead, a leader with an inbound cap hands off 1.1 s after the fault, and one with an outbound cap after 0.65 s.
- **Remains.** If *both* links of the leader drop large packets, each follower has a large put, and one's idle disk hangs, all voters look healthy when the leader hands off after 0.3 s.
  The successor commits nothing, and reads fail as well as writes. Three faults are needed, and no answer is wrong. Release 0.5.0 also failed two of two runs.
- **Left to try.** A successor could ask for a sync of its quorum before it accepts, which would add a sync to every handoff. That was not built.
- **Tests.** `raft.TestLeaderWithStalledLinkStaysUntilUnheardVoterSyncs`, `raft.TestLeaderWithStalledLinksIsReplacedBesideHeardVoterWithHungDisk`, `raft.TestLeaderWithStalledLinkBesideIdleHungDiskStays`,
  `raft.TestVoterWithStalledLinkChecksItsIdleDisk`, `routing.TestNoHandoffToVoterWhoseQuorumNeedsItsStalledLink`, `TestReadsSucceedBesideStalledLinkAndCutVoterWithIdleHungDisk`
  and `TestWritesResumeBesideStalledLinkAndCutVoterWithWorkingDisk`. `TestReadsSucceedBesideTwoStalledLinksAndIdleHungDisk` is the expected failure.
  Its earlier version [cut no link](bug-2590-test-cuts-no-link-between-namespaces.md).
