# Bug 1016: with buffers of a few KiB, simulated members keep changing their serving mode (open)

- **Found by** simulator seed 965835, at 87cf6b3b and at 65797608. The long check at 7a9ee611 added seeds 1799566175079, 1799566190352 and 1799566193994. Seeds 1799566967835 and 1799566973004 at a850d27c have the same log size and repeated imports.
  It was not tried on real processes, whose flags permit no unsynced buffer below 16 MiB and no log in memory below 64 KiB.
- **Symptom.** For 10 s after the last fault, there is no moment at which all members serve with their whole history. Writes succeed, and no safety check fails.
- **Cause.** The later seeds all have an unsynced buffer of 8 KiB, a log of 4 KiB, values of up to 1,500 bytes, syncs of 15 ms, and three or four permanent learners.
  The log then holds about five entries, fewer than commit during one import. A source keeps no entries for a subscriber, and in a small store it reads none from its disk.
  So each learner imports 25 to 50 times in those 10 s, and does not finish its backfill.
  The ordinary load also fills 75% of the buffer, at which voters forward their calls. That is not what lasts: they keep returning to `serve`.
- **Tried.** All four seeds pass with a log of 64 KiB, and with a buffer of 1 MiB. The later three pass if sources read from their disks. Each of these changes the schedule too.
- **Test.** `sim.TestMembersServeAgainWithSmallUnsyncedBuffer` is the expected failure.
- **Later.** The test's seeds passed after the fixes of bugs 671, 1090 and 1286. Nothing addressed the cause, so the schedule has probably changed.
- **New seeds.** At 007dad10, 6 of 1,201 seeds with these parameters had the same violation: 3242487, 13015902, 13504422, 13648647, 13662522 and 23585682. The test has the first three. Their traces were not read.
