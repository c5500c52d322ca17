# Bug 791: a stop truncates the final progress of a paused clientv3

**Found by** a model tester, who checked d3b48b7, the fix of bug 775.

**Symptom.** A clientv3 had thousands of idle watches on one stream, and had canceled one. After a compaction, it was paused for 15 s while its member got SIGTERM.
The stop took 8 s instead of 1 s, and in 5 of 5 runs watches ended as compacted: for example 1,351 of 3,000, and 7,994 of 20,000. No event was skipped or repeated.
None ended at 158964e (5 runs), without the cancellation (2 runs), with a pause of 4 s, or with 1,000 watches. One run with 10,000 watches passed too.

**Cause.** Since d3b48b7, `Stream.Cancel` sets `isFinalProgressSplit` for the life of the stream, so the final progress is one response for each watch.
They are not all sent within `drainTimeout`, presumably because they exceed the HTTP/2 window. A watch that gets none resumes at its old revision.

**Fix.** An idle watch no longer depends on final progress: it resumes from the members' [idle records](../idle-watches.md).

**Test.** `watch.TestPausedClientResumesIdleWatchesAfterCancellation`. It uses no network or clock: the paused client is modeled as one that gets only the first 64 KiB of the final responses.
