# Bug 1180: a backlog behind a replication window of 2 KiB outlasts every request (open)

- **Found by** simulator seed 1799566990439, in the long check at `a850d27c`. It was not tried on real processes, nor on an earlier commit.
- **Symptom.** One of four voters stays isolated, so commits need the other three. One of those takes 8 s to catch up. For 10 s no write succeeds within its timeout of 300 ms. No safety check fails.
- **Probable cause.** Commits do advance, from index 292 to 984, but 329 entries behind the leader's log. With a window of 2 KiB, a follower gets entries hardly faster than clients add them, and entries whose
  clients have left must still be replicated. A model read this from one trace, and varied nothing.
- **Test.** `sim.TestWritesSucceedAgainWithSmallReplicationWindow` is the expected failure.
- **Later.** The test's seeds passed after the fixes of bugs 671, 1090 and 1286. Nothing addressed the cause, so the schedule has probably changed.
- **New seed.** At 007dad10, 1 of 2,499 seeds with this window, timeout and request rate had the same violation: 33599167, which the test has. Its trace was not read.
