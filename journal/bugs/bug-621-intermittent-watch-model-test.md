# Bug 621: `TestConcurrentOperationsMatchLinearScan` failed on a busy machine

- **Found by** CI. Beside other load, about one run in ten failed. Both causes were in the test.
- **"The stream failed at the available revision".** A compaction ran after a message's head was sent and before its first event was read.
  The stream then ends and its client resumes, as `docs/clients.md` says, but the test took only a later offset for the inside of a message.
  The concurrent test now also accepts a begun message whose first revision is compacted. The sequential test keeps the old condition.
- **"Watch misses".** The final loop ended at the first call without a response. A call that only drops discarded responses returns none, but schedules
  a replay, which a member's workers run. The loop now runs that replay too, and still requires every event.
- **Test.** 1,500 runs in six processes on a saturated machine passed. With only the first change, 2 of 360 failed.
