# Bug 773: lock queues deadlocked once ticket waits filled a member

**Found by** a model tester. It was a regression of the tickets of bug 610.

**Symptom.** After a rolling restart of members with 2 GiB, only 89 of 5,000 waiters with expired JWTs got their locks, and none failed.

**Cause.** A wait with a ticket takes memory on a member. Successors arrived first and took all of it, and their predecessors repeated the refused call without a limit.

**Fix.** A refused wait fails with `invalid auth token`, as it did without tickets, and a refused issue yields no ticket.
Issues and deletions no longer count as waiting calls, so the failed call's key is deleted while its successors wait.

**Test.** `lockservice.TestRejectedLockTokenCallIsNotRepeated`.

**Cost.** Such a call loses its position in the queue.
