# Bug 1314: an idle watch that follows a large revision ends as compacted

- **Found by** a model tester, in a record of random faults.
- **Symptom.** One revision deleted 300 unrelated keys, and a watch began. After a compaction and a kill of its member, the watch ended as compacted.
- **Cause.** clientv3 resumes such a watch at its "created" revision. The member examined 256 changes of that revision under the dispatcher's lock, and then assumed a match. The [idle record](../idle-watches.md) began one revision too late.
- **Fix.** The member examines the whole revision before it takes any lock (`watch/revision_check.go`), through the key index if the range has few keys.
- **Cost.** A watch of over 4,096 keys scans a large revision that does not match it, but only while that is the latest one.
- **Remains.** The member still assumes a match if a second large revision arrives during the check, and it ignores filters. Such a watch, like one whose "created" revision does match, is a case of [bug 692](bug-692-resumed-watch-gets-an-earlier-write.md).
- **Tests.** `clients.TestIdleWatchAfterALargeRevisionSurvivesACompaction` fails without the fix. `watch.TestWatchThatFollowsALargeRevisionResumesAfterACompactionUnlessThatMatches` covers a match in the last change.
