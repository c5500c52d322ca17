# Bug 741: a raised election timeout delayed the reactions to full and hung disks

**Found by** a model developer, who looked for the mistake of bug 722 elsewhere. The figures are from raft's test cluster.

| Wait | Default | `--election-timeout=1000` | `5000` |
|---|---|---|---|
| Writes pause on a leader with a nearly full disk | 0.1 s | 0.5 s | 2.5 s |
| The same, if its peers have little room too | 1 s | 5 s | Over 10 s |
| A leader beside a hung and an unverified disk asks for the operator | 2 s | 10 timeouts | 10 timeouts |

The last wait could outlast the 15 s for which `accept-unverified-disks` waits for that request.

**Cause.** These waits counted election timeouts, which do not describe disks.

**Fix.** Their unit is at most 200 ms (`getDiskTimeout`). A first version let a leader that had lost its quorum ask for the operator before it stepped down, although a later leader could exist.
The shorter wait therefore counts only up to a quorum's last answer.

**Tests.** `raft.TestLeaderWithoutBudgetHandsOffInTimeWithAnyElectionTimeout`, `raft.TestBlockedLeaderAsksForOperatorInTimeWithAnyElectionTimeout` and `raft.TestLeaderWithoutQuorumDoesNotAskForOperator`.

**Cost.** A raised timeout no longer postpones a handoff for lack of room. The defaults are unchanged.

**Unchanged.** Members without a leader ask for the operator after two election timers, and the recovery is an election. On two of three processes, one second after their start,
the command took 2.4 s at 1000 ms and 13.8 s at 5000 ms. At 10000 ms it failed with an error that names `--leader-timeout`, and succeeded when repeated.
