# Bug 1090: leadership passes from a capped leader to another capped member (narrowed)

- **Found by** a model, in one of three runs of `bandwidth-all=5Mbit:leader+follower` with the Go package at 7,500 writes/s ([the matrix](../package-matrix.md)).
- **Effect.** After 172 ms the other victim led, and it kept leading for the rest of the 3 s window. 17,373 calls failed, the commit gap was 2.4 s, and watches were up to 5.9 s late. No lease was lost.
  At 50 Mbit/s the same choice was corrected after 0.8 s, with a worst second of 1.8 s and no failed call.
- **Cause.** A model reproduced it in the simulator, in 7 of 40 runs. A follower sends little, so the capped standby has no symptom and takes over.
  Its record then [holds down](../takeover.md#limits) the handoff for slow links, unless it drains. In four of those runs it still led after 4 s; elections ended the others after 2.1 to 3.4 s.
- **Tried.** Without that hold-down, the second change came after 1.0 to 4 s or later, probably because it must cross the cap. That could also cost a second leader change for one fault, so it was not kept.
- **Fix** (`isLeaderOnProbation` in `routing/takeover.go`). With five or more voters, the successor of a leader with slow links names a standby for its first 2 s, despite the hold-down. That one takes over only after five times
  the usual delay, and only if commits have fallen to half of their rate before the first change. The second change doubles the hold-down, and permits no third.
- **Result.** In the simulator at 60 KB/s, the capped successor led for over 3.8 s in 11 of 12 runs. A healthy member now leads 0.6-0.9 s after the fault (six runs). It was not measured on real processes.
- **Cost.** A cap of all members can cause two leader changes instead of one.
- **Remains.** Calls still wait or fail until the second change. The standby's name crosses the cap too: at 20 KB/s the change took 0.3 to 1.9 s, and over 1.5 s in one of 34 runs.
  Nothing shows the cap sooner, short of test traffic on every follower's links.
- **Tests.** `sim.TestCappedSuccessorOfACappedLeaderIsReplaced` and `sim.TestCapOfTheLeaderCausesOneTakeoverAndCapOfAllMembersTwo`. `sim.TestCappedFollowerDoesNotKeepTheLeadershipOfACappedLeader` may still fail.
