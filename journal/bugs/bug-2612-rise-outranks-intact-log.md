# Bug 2612: an uncommitted rise outranked the only intact log

- **Found by** the model tester of [bug 2611](bug-2611-rise-past-a-late-voter.md). Before the second fix of bug 2120, those writes were lost too.
- **Symptom.** Four of five voters returned to snapshots in cluster version 3 while the fifth was down. Its start brought no service, and `accept-unverified-disks` then dropped its writes.
- **Cause.** The four had elected a leader, whose first entry had a later term than the intact log.
- **Fix and test.** Those of bug 2611. In the tester's script the fifth log stays the longest, and the command keeps its writes. The cluster needs that command, as in version 5.
