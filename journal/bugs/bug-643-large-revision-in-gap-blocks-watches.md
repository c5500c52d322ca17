# Bug 643: a large revision in a gap blocked live watches

- **Found by** a model tester, in the fix of bug 313.
- **Symptom.** With 8,000 watches resumed across three large deletes during a backfill, their streams' live events were 18 s late.
- **Cause.** Each watch asked a peer for its part of each large revision, one at a time and ahead of its stream's other events.
- **Fix.** A scan with over 16 ranges fetches the revision once, and queues it only for the watches that match (`watch/remote_chunk.go`). The tester's script then had 0.9 s, in one run.
- **Test.** `TestManyWatchesShareTheMatchingOfALargeRevisionInTheGap`.
- **Cost.** That fetch includes the values. A stream whose sender waits for a peer still cannot end until that call has timed out.
