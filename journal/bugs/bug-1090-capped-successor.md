# Bug 1090: leadership passes from a capped leader to another capped member (open)

- **Found by** a model, in one of three runs of `bandwidth-all=5Mbit:leader+follower` with the Go package at 7,500 writes/s ([the matrix](../package-matrix.md)).
- **Effect.** After 172 ms the other victim led, and it kept leading for the rest of the 3 s window. 17,373 calls failed, the commit gap was 2.4 s, and watches were up to 5.9 s late. No lease was lost.
  At 50 Mbit/s the same choice was corrected after 0.8 s, with a worst second of 1.8 s and no failed call.
- **Cause.** A model reproduced it in the simulator, in 7 of 40 runs. A follower sends little, so the capped standby has no symptom and takes over.
  Its record then [holds down](../takeover.md#limits) the handoff for slow links, unless it drains. In four of those runs it still led after 4 s; elections ended the others after 2.1 to 3.4 s.
- **Tried.** Without that hold-down, the second change came after 1.0 to 4 s or later, probably because it must cross the cap. That could also cost a second leader change for one fault, so it was not kept.
- **Test.** `sim.TestCappedFollowerDoesNotKeepTheLeadershipOfACappedLeader`.
