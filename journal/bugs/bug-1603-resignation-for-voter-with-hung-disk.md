# Bug 1603: a leader stepped down for an unheard voter whose disk hung (partly fixed)

- **Found by** a model tester, with real processes. The fix of [bug 1272](bug-1272-cut-and-stalled-links.md) caused it, so release 0.5.0 does not have it.
- **Symptom.** One link of the leader was cut, the other dropped large packets, and the disk of the cut voter hung. The leader stepped down, no successor could commit, and reads failed as well as writes.
- **Cause.** A follower reported every voter that exchanged probes with it, whatever its disk, and the leader counted those as replacements.
- **Fix** (`countLinkedVoters` and `countUnheardVoters` in `internal/consensus/raft`). A heartbeat response also says how many of those voters report a stalled sync in their probes.
  The leader subtracts them, except for as many as it hears to be unhealthy. With a put between the hang and the link faults, all reads succeeded in three of three runs, and none before the fix.
- **Rejected.** Omitting every stalled voter from the count would subtract a heard one twice, and keep a leader that three of five voters could replace.
  Omitting only those without a leader failed with real processes: the cut voter still heard the leader through a relay.
- **Cost.** No message is added. The leader steps down for an unheard voter only once that voter's sync has ended.
- **Remains.** A disk that hangs while no sync is pending looks healthy, also to its own member, so the tester's script still fails. Detecting that needs periodic syncs on idle voters, which delay their votes. That was not tried.
- **Tests.** `raft.TestLeaderWithStalledLinkStaysUntilUnheardVoterSyncs` and `raft.TestLeaderWithStalledLinksIsReplacedBesideHeardVoterWithHungDisk`. `raft.TestLeaderWithStalledLinkBesideIdleHungDiskStays` is an expected failure.
