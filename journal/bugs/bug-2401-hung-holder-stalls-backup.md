# Bug 2401: a peer's hung disk stalls a continuous backup (open)

**Found by** a model tester that read the fix of bug 2321.

**Symptom.** The only member that kept a stopped writer's compacted changes had a hung disk. Through a healthy member, three increments timed out, and the timeline ended after 30 s.
The writes of those 30 s were in no timeline. With read errors instead, the timeline ended at the first attempt.

**Cause.** `forwardIncrement` has no timeout for a peer, and reports each error of a peer as the local rejection.

**Fix.** None was tried, for lack of time. A timeout for the peer's first chunk would shorten the stall, and give up the changes of a slow peer sooner.

**Test.** `TestHungDiskOfHolderDoesNotStallAnIncrementAtAnotherMember` in `test/faults`, an expected failure.
