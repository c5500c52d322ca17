# Bug 2321: a continuous backup behind a proxy got a gap

**Found by** a model tester that read the fix of bug 1503.

**Symptom.** A writer and its proxy were down during a compaction. A new timeline began in 3 of 4 runs, although a member had kept the changes.

**Cause.** The new proxy selected another member, and a writer with one endpoint ends its timeline at the first rejection.

**Fix.** A member that cannot continue a backup forwards the request to each reachable peer in turn, and rejects it only if none sends the increment. That also covers load balancers.

**Cost.** One call to each peer before a timeline ends.

**Limit.** The timeline still ends if the member with the changes is unreachable or serves no calls at that time.

**Test.** `TestWriterContinuesThroughAMemberThatHasFreedTheChanges` in `test/backup`.
