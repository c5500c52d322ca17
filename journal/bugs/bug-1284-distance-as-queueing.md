# Bug 1284: admission took distance for queueing

- **Found by** a model tester, with real processes. Of three members, one was 350 ms away, and the leader died at 100 writes/s. 15 s later, a tenth of the writes still failed. 0.4.0 had no gate, and failed none.
- **Causes.** A log of the gate's rounds showed four. With only the first two fixed, the process test still failed in 5 of 11 runs.

| Cause | Fix | Test |
|---|---|---|
| A peer's lag excluded only its round trip to a quorum, which is 0 with one link. The distance was therefore a lag, and a lag is never taken for the base latency | It also excludes the recent round trip to that peer, which bounds the effect of any distance | `replica.TestOnlyAHealthyVoterTrails` |
| The explained latency was that of the best peer's median link. A bare majority needs its slowest link, and a distant member its own | `Delays.CommitDistance` has the lowest round trips to the leader and to a real quorum | `routing.TestCommitDistanceHasTheLinksThatAWriteNeeds` |
| Once the queue was as long as the clients' timeout, every admitted call timed out. The window learns only from successes, so it stayed at 128 KiB for good | The queue rejects a call that it has left less than 1.5 latencies | `fairness.TestQueueAdmitsNoCallWithoutTimeToFinish` |
| A round lasted for the latency of the previous one, so the window stood still after a stall for as long as the stall | After 150 ms, the first write that began in a round ends it | `fairness.TestRoundAfterAStallEndsWithItsFirstWrite` |

- **Result.** `faults.TestBareMajorityWithADistantVoterRejectsNoWrite` passed 14 of 14 runs, against 2 of 5 before.
- **Limit.** `CommitDistance` has the lowest round trip since the peer's start, because a recent one would include the queue of a full link and open the window further.
  A delay that appears later becomes the base after five rounds and a second, which was 4 s in that test. Load without a history waits meanwhile, and some of it can be rejected.
