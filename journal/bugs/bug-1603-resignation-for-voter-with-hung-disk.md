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
- **Remains.** With real processes and a put at the cut voter, the routing policy hands off for a send backlog after 0.3 s, before the hang shows. The successor commits nothing, and reads failed in six of six runs, with and without that check.
  Without that put they succeeded in both cases. The source of the backlog was not examined.
- **Tests.** `raft.TestLeaderWithStalledLinkStaysUntilUnheardVoterSyncs`, `raft.TestLeaderWithStalledLinksIsReplacedBesideHeardVoterWithHungDisk`, `raft.TestLeaderWithStalledLinkBesideIdleHungDiskStays`
  and `raft.TestVoterWithStalledLinkChecksItsIdleDisk`. `TestReadsSucceedBesideStalledLinkAndCutVoterWithIdleHungDisk` is the expected failure.
