# Bug 1503: a compaction during an outage of a continuous backup left a gap

**Found by** a model, and first recorded in [the design of the continuous backup](../continuous-backup.md).

**Symptom.** Changes were compacted while `backup run` or its destination was down for over 15 s. A new timeline began, and no revision of that period could be restored.

**Cause.** A member held the changes after each increment for only 15 s, because an unbounded hold would let the outage take it to its quota.

**Fix.** Each request names its location by a hash, in a field that release 0.5.0 ignores. The member keeps the changes after the request's start, which the writer has stored, until that location's next request.
The hold ends at 70% of any quota, which is below the 80% from which history is compacted unasked, and after 6 hours without a request.

**Cost.** After a backup has stopped, a compaction frees nothing for up to 6 hours on the members that it used, unless they need the space.

**Limit.** The changes of an outage have no bound and a member's space has one, so a member must eventually either drop them or reject writes. It drops them.
A hold is in memory, so a gap also remains if every member that the writer used restarts during the outage. With quotas disabled, nothing would bound a hold, so there is none.

**Tests.** `TestChangesThatAreCompactedWhileTheWriterIsDownCanBeRestored` and `TestChangesForAStoppedWriterCauseNoAlarm` in `test/backup`.
`TestCompactionEndsTimelineOnlyAfterHistoryIsFreed` now restarts the member to end the hold.
