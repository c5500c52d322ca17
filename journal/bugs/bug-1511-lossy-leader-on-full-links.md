# Bug 1511: a lossy leader slows writes on half-full links (open)

- **Found by** a model, in [benchmarks](../entry-forwarding.md).
- **Symptom.** If writes take over half of every peer link, they are slow for up to 4 s after the leader's links begin to lose packets.
- **Cause.** The change of leader leaves a backlog of 0.2-0.4 s, which drains only with the spare capacity.
- **Tried.** Repeating only the batches that the new leader lacks [gained nothing](../stock-matrix.md#a-lossy-leader-on-full-links). There was no time for another attempt.
- **Test.** `sim.TestLossyLeaderOnFullLinksDelaysWritesOnlyBriefly` is the expected failure, in simulated time. With the writes at two thirds of each interface, the slowest write of each second took 607-698, 387-458 and 266-271 ms
  after the loss began (two seeds), and at most 134 ms without loss. At half of each interface only the first second was slow, with 143-234 ms.
