# Bug 1316: large transactions on several members exceed a write rate (fixed)

- **Found by** a model tester, on real processes.
- **Symptom.** With `--writes-per-second 50`, batches of 100 puts to five members passed at several times that rate.
- **Cause.** All members refill at the same time, and each admits one batch before it applies those of the others. The debt was limited to 2 s and eight *tokens*, so the other four batches were forgiven.
- **Fix.** The limit is 2 s and eight *requests* of the size that is being charged. It no longer stays raised after a large request.
- **Test.** `member.TestWriteRateBoundsLargeBatchesOnAllMembers`.
- **Cost.** A member that applies a backlog of large batches can reject that subject for as long as eight of them take at its rate.
