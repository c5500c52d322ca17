# Bug 2312: each bump doubled the revision's lead over the clock (fixed)

- **Found by** a model tester, in the third fix of [bug 1203](bug-1203-restore-lowers-the-revision.md).
- **Symptom.** Nine restores in a row, each of the latest backup with a bump of 10^9, put the revision three days ahead. Bug 1203 applies for that long.
- **Cause.** A jump rounds the lead up to a power of two. The next backup is just below that, so each bump crossed it.
- **Fix** (`computeMaxBump`). A bump is refused if it takes the lead across a power of two, from 2^31 on. Without the flag, the jump exceeds every history that had the backup's offset.
- **Rejected.** With finer steps the offset changes sooner, so two jumps from one copy would lose their order without a record. Shortening the bump would give members that restore at different times different states.
- **Cost.** The usual bump is refused for up to 17 minutes after a jump that is over 18 minutes ahead, and once at each power of two while such a lead runs out. The error says to omit the flag.
- **Tests.** `backup.TestRepeatedBumpsDoNotDoubleTheLead`. `TestRandomRestoresAndRecoveriesExceedAllLostRevisionsAndTerms` follows that advice.
