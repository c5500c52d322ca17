# Bug 812: a member with a hung disk required the log of a stopped voter

- **Found by:** the simulator, with seed 1020.
- **Symptom:** `accept-unverified-disks` elected no leader, although the voter with the longest log had been stopped.
- **Cause:** A report from the current poll shows that its voter runs. A member whose hard state cannot sync starts no new poll, and passed the old report on with each command.
- **Fix:** While the disk is stalled, only a report's age counts.
- **Test:** `raft.TestMemberWithHungDiskDoesNotRequireLogOfStoppedVoter`.
