# Bug 1027: the writes of a follower that fell behind the log timed out

- **Found by** `quota.TestFullMembersOfEqualSizeRestartWithALargeResidentSet` on an overloaded machine.
- **Symptom.** A put failed with `request timed out` long before its timeout. No response was wrong.
- **Cause.** With 128 MiB of memory the log in memory has 8 MiB, and a store below 100,000 versions served [no log from its disk](../disk-log.md).
  A follower lagged by 1.1 s, missed trimmed entries and began an import. That makes the outcome of its sent writes unknown, as in [bug 652](bug-652-writes-before-an-import.md).
- **Fix.** A small store keeps references to 100 MB or 32,768 entries. Its leader sends them to a follower that lacks an unexpired batch of its own.
- **Left.** As in a large store, a follower that does not halve its lag each second still imports, and so does one whose batch an earlier leader appended.
  So does one whose entries the leader has freed from its disk, as after a compaction.
  Its pending writes then time out, as in etcd after a snapshot. Waiting for any pace would delay an import that the quorum may need.
- **Test.** `sim.TestWriteOfAFollowerThatFallsBehindTheLogHasAKnownOutcome`.
