# Bug 1841: a compaction during a graceful restart ends idle watches

- **Found by** a model, in the counters of `steadykv-bench fleet --shape 40000x2`: 1,418 watches were resynchronized in one rolling restart.
- **Symptom.** A client was still disconnected from a stopped member when a compaction came. Its watch ended as compacted although it had missed nothing. This was a part of bug 130.
- **Cause.** A member wrote [idle records](../idle-watches.md) only for compactions that it had applied. At the next one, no member had the watch.
- **Fix.** Before a stop ends any stream, the member records its watches up to the current revision, for at most 500 ms. That covers each later compaction up to that revision,
  so all of those that keep more history than the restart takes. It does not replace a record that the last compaction made necessary, which a disconnected client may still need.
  A cluster that has never compacted records nothing, because those records would not expire. A kill, and a compaction beyond the stop's revision, still end such watches.
- **Tests.** `TestIdleWatchSurvivesACompactionAfterItsMemberHasStopped` and `TestRecordsAheadOfACompactionKeepThoseInUse`.
