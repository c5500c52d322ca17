# Bug 1027: the writes of a follower that falls behind the log time out (open)

- **Found by** `quota.TestFullMembersOfEqualSizeRestartWithALargeResidentSet` on an overloaded machine. That test can fail again there.
- **Symptom.** A put failed with `request timed out` long before its timeout. No response was wrong.
- **Cause.** With 128 MiB of memory the log in memory has 8 MiB, and a store below 100,000 versions serves [no log from its disk](../disk-log.md).
  A follower lagged by 1.1 s, missed trimmed entries and began an import. That makes the outcome of its sent writes unknown, as in [bug 652](bug-652-writes-before-an-import.md).
- **Possible fix.** The leader sends from its disk, whatever the store's size and the follower's pace, while a follower lacks an unexpired batch of its own. Not built.
- **Test.** `sim.TestWriteOfAFollowerThatFallsBehindTheLogHasAKnownOutcome` is an expected failure.
