# Bug 860: a burst is slow just after all disks have slowed down

- **Found by** a model tester of [fair admission](../fairness.md), in single runs with three members.
- **Symptom.** With syncs of 300 ms, 3,000 puts at once took 3.3-4.8 s, against 0.9 s in 0.4.0. With 100 ms, 100 puts of 1 MiB took 3.8-7.0 s against 1.3 s. A longer burst is refused in part.
- **Cause.** The burst has no history, so it must fit the window. That shrinks for several commits before the gate takes the syncs for its base latency.
- **Fix.** While calls wait, the gate reads the age of a quorum's syncs in progress. If its window has held back no call for 2 s, twice that age becomes the base at once.
  Raising the base at the end of the first round was too late: the model's burst then took 5.5 syncs, and the estimate of finished syncs needs several more.
- **Result.** The 3,000 puts take 0.64-0.65 s, against 0.63 s in 0.4.0. **The large ones still take 2.0-2.3 s against 1.5-1.6 s,** because the window needs several commits to reach 100 MiB. Three runs and two.
- **Second cause.** A later measurement sent the 100 large puts at the moment at which the disks slowed down, and they took 8.2, 8.5, 8.8 and 9.3 s. The first round ended when the probes had reported
  a third of a sync, so the base settled at one sync. A call waits for two, which is the window's target, and the window stayed at 5 MiB.
- **Second fix.** The second round follows the syncs too, and each size class of writes gets the whole base. A third round gained nothing, and its syncs could be slow because of the window.
  Alternating with those runs on a busy machine, the burst took 2.1, 2.1, 2.0 and 2.3 s, and 1.8, 1.7, 1.8 and 1.9 s in 0.4.0. Following the second round alone gave 2.9, 2.8 and 5.8 s.
- **Open.** The remaining fifth is the growth of the window, which doubles once for each commit. A gate cannot tell sooner whether a disk is slow or saturated.
- **Tests.** `TestBurstOnDisksThatHaveJustSlowedDownTakesFewCommits` and `TestWindowFollowsSlowSyncsOnlyInTheFirstRoundsOfABurst`.
