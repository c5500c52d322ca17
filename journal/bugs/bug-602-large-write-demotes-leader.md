# Bug 602: one large put makes successive leaders step down

**Found by** a model tester of the core.

**Symptom.** Four puts of 1.5 MB at 100 Mbit/s caused 7 and 12 terms. Puts of 30 MB at 50 MB/s never committed.

**Cause.** The leader stepped down after 400 ms without a commit, and bytes in transit were no progress. The routing policy
also took the queue of one put, and the probes that it displaced, for a fault of the leader's links. Each successor had to send the put again.

**Fix.** The transport reports when a peer acknowledges a part of a message, and that is progress for any size. While such a link carries an entry above 512 KiB,
the policy treats its queue as load, for up to 7 s. Loss below 10% causes no handoff for 5 s more. No rule for votes changes, and `model/` has no timers.

Five members in namespaces, each with `tbf` and a queue of 50 ms, on a busy machine. One run each, with consecutive puts at the leader and then at a follower:

| Rate | Puts | Before | After |
|---|---|---|---|
| 100 Mbit/s | 8 of 1.5 MB | 2 terms | No new term |
| 32 Mbit/s | 6 of 1.4 MB | 20 terms, all puts failed | 2 terms, none failed |
| 400 Mbit/s | 4 of 30 MB | 15 terms, all puts failed | 1 term, none failed |

A put of 30 MB still silenced the leader: one step copied it six times, which took 120 to 200 ms. The leader now sends heartbeats after each copy of 4 MiB or more
(`replica/large_copy.go`). They carry no confirmation round, which later reads could still join. `TestPutOf30MegabytesCausesNoElection` failed 12 of 15 runs before, and none of 15 after.

The routing policy then took that step for a lack of CPU time, which caused 12 of 14 leader changes in 19 runs on a busy machine. A pause in which the leader made such a copy now uses the budget of 7 s instead of counting as slow time.
With the five members on two shared cores, the same test failed 11 of 20 runs before this change and none of 20 after, run alternately.
`routing.TestLargeCopiesExcusePausesOnlyForTheirBudget` and `replica.TestOnlyThePauseOfLargeCopyIsReportedAsSuch` show it.

**Tests.** `replica.TestLeaderSendsHeartbeatsBetweenCopiesOfLargeEntry`, `raft.TestPartialProgressKeepsTheLeaderOnlyWhileItLasts`, `routing.TestLargeWriteCausesNoHandoff`,
`routing.TestLargeWritesExcuseAFaultOnlyForTheirBudget` and `TestLargeWriteKeepsTheLeader`.

**Cost.** While entries above 512 KiB are in transit, a leader with faulty links hands off up to 7 s later. So does a starved leader that pauses only while it copies entries of 4 MiB or more;
if those writes take less than half of its time, it stays.

**One copy.** On a busy machine one copy alone could outlast the silence timeout, and a model tester saw puts of 30 MB change the leader in 3 of 7 runs. The proposer of a batch of 4 MiB or more
now announces it in its probes for 30 ms, and all members give the leader the 600 ms of a congested one until it is applied. A leader that dies just then is replaced that much later.
`replica.TestFollowersWaitLongerForALeaderThatCopiesALargeWrite` shows it.

**A lasting flood.** [Admission](../fairness.md) paces large puts, and the rate beside them no longer becomes the leader's normal one, so their queue stays load beyond the 7 s (`routing.TestPacedFloodOfLargeWritesCausesNoHandoff`).

**Slow links.** Puts that added under 4 MB/s did not count as load, so on links of 4 MiB/s a loop of 1 MiB puts caused two handoffs in 21 s. Large writes now use none of the 7 s while they occupy
the links for a third of the time and the committed rate is 1.5 times its earlier value (`routing/large_write_load.go`). A fault raises no rate, so it still ends in a handoff, unless it begins during such a load and leaves that much of it.
The tests are `TestLargePutsThatSaturateSlowLinksKeepTheLeader` and `routing.TestLargeWritesThatSaturateSlowLinksCauseNoHandoffUntilTheirRateFalls`. The leader sees only the first link of a relayed route.

**Loss during such a load.** With links of 16 MiB/s and a loop of 1 MiB puts, 30% loss on the leader's links lowered the rate only from 4.1 to 3.2 puts/s, and caused no handoff in 30 s. Release 0.4.0 handed off after 1.4 s.
The first fix let no load excuse a loss of 20% of the probes for 0.7 s. It was tested only in simulation, and its premise was wrong: on real processes, a full queue alone dropped 23-50% of the leader's probes.
`faults.TestLargePutsThatSaturateSlowLinksKeepTheLeader` then failed in CI, and in 3 of 8 runs on a busy machine.
The rule now also needs loss of the probes that the leader receives. In ten simulated seeds the handoff follows within 1.8 s (`routing.TestTwoWayLossThatBeginsUnderSaturatingLargeWritesCausesAHandoff`).

**Outbound loss alone.** With the fix of [bug 1411](bug-1411-channel-floods-slow-link.md), a full queue seemed to drop probes only briefly, so a model first took 3.5 s of heavy loss in one direction for a fault.
That was wrong again: where TCP keeps the queue full, a third of the datagrams is lost for as long as the load lasts, and one run in about 20 handed off.
Such a queue still delivers at the link's capacity, so the loss must now also have lowered the committed rate by a tenth (`isSlowedByLoss`). The rule then caused no handoff in 36 runs of the process test.
The tests are `routing.TestLossThatBeginsUnderSaturatingLargeWritesCausesAHandoff` and `routing.TestOutboundLossThatDoesNotSlowLargeWritesCausesNoHandoff`. The handoff itself was shown only in simulation.

**Cost.** The averages need about 10 s. Loss below 20%, or loss that lowers no rate, keeps the leader during such a load. With the injected cap, 30% loss left the rate at 21 puts in 12 s.
