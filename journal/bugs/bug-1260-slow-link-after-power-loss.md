# Bug 1260: after a power loss, one slow link kept five running voters from serving (fixed)

- **Found by** a model tester, with real processes. Release 0.4.0 did not have it, because four of five unverified disks were a quorum there.
- **Symptom.** With a round trip of 300 ms to one voter, each new leader stepped down with `quorum_lost`. Two reboots sufficed.
- **Cause.** Every timeout covered the round trip to the nearest majority. A quorum of unverified disks also includes the slowest voter, whose first response came after the leader had given up.
- **Fix** (`findUnverifiedRoundTrip` in `internal/consensus/raft/timing.go`). A leader, and a voter without one, use the shortest round trip within which the voters are a quorum by the real rule.
  The leader knows the disks from its responses, and the others from the polls. After the promotions the timeouts are short again. A follower with a leader keeps the short ones, so failovers are as fast as before.
- **Rejected.** A longer fixed timeout only moves the limit. The slowest voter's round trip at all times would let one distant member slow down every failover.
- **Cost.** The recovery needs three round trips to the slow voter: the poll, the vote and the [fence](bug-1261-lagging-voter-after-power-loss.md). Connecting, and a split vote, add more.
  With five voters the first write came after 1.4 to 1.6 s at 300 ms (the variants with two and three reboots), and after 10.2 s at 1.5 s. Each was run once.
- **Connecting.** From a round trip of 2 s on, no TCP connection succeeded within its timeout. A dial that follows a timeout now has 4 s, and the first write came after 21.8 s at a round trip of 3 s (one run).
  Beyond 4 s a voter cannot connect at all, and counts as absent. A longer timeout would delay the reconnection after every partition, because the kernel backs off its SYNs. A dead peer URL now delays the next one by up to 2 s more.
- **Status** now names each voter that the quorum lacks, whether it is down or runs with a hung disk. Before, it only said "start more members".
- **Tests.** `raft.TestRebootsBesideDistantVoterNeedOnlyItsRoundTrips`, `sim.TestRebootsBesideSlowVoterNeedNoOperator`, `faults.TestPowerLossBesideDistantVoterEndsWithoutOperator`,
  `faults.TestPowerLossEndsBesideVoterWhoseRoundTripExceedsFirstConnectTimeout`, `faults.TestStatusNamesVoterForWhichPowerLossWaits`.
