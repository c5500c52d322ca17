# Bug 1090: leadership passes from a capped leader to another capped member (open)

- **Found by** a model, in one of three runs of `bandwidth-all=5Mbit:leader+follower` with the Go package at 7,500 writes/s ([the matrix](../package-matrix.md)).
- **Effect.** After 172 ms the other victim led, and it kept leading for the rest of the 3 s window. 17,373 calls failed, the commit gap was 2.4 s, and watches were up to 5.9 s late. No lease was lost.
  At 50 Mbit/s the same choice was corrected after 0.8 s, with a worst second of 1.8 s and no failed call.
- **Cause.** Not confirmed. The standby is named before the fault, and [no follower takes over during the hold-down](../takeover.md#limits) that follows. So the second handoff probably had to cross the cap.
- **Test.** None yet.
