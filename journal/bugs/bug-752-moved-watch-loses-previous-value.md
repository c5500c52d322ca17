# Bug 752: a watch that a relay moved lost one previous value

- **Found by** the long check, in `TestRandomFaults/proxies`. A model developer diagnosed it.
- **Symptom.** On an unbroken stream through a proxy, a PUT at exactly the compact revision had no `prev_kv`, although the client had created the watch before the compaction.
  No event was missing. etcd omits that value too, but [our docs](../../docs/differences.md) say that it is present.
- **Cause.** A member [omits the value](../compatibility-testing.md) for a new watch that starts at the compact revision. A relay moves a watch by creating it again, so the next member took it for a new one.
- **Fix.** The relay sets field 1000 of `WatchCreateRequest` once the client has its "created" response, and the member then includes the value. A second relay passes the field on.
  The simulator accepted the omission for every request of a relay, and now accepts it only for a new watch. The history checker is unchanged.
- **Cost.** Three bytes for each moved watch. Earlier releases and etcd ignore the field, so a watch that moves to one of them still gets etcd's result. So does a watch that clientv3 creates again.
- **Tests.** `TestWatchThatMovesAtCompactRevisionKeepsPreviousValue` in `test/proxy`, and `watchrelay.TestSecondRelayDistinguishesResumedFromNewWatch`.
  The expected failure `TestWatchThatMovesToEarlierReleaseKeepsPreviousValue` runs the first with members of 04687cf.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.
