# Bug 778: `NOSPACE` stays if another program's files are deleted while the members are stopped

**Open.** No data is lost, and `etcdctl alarm disarm` ends it.

**Found by** a model tester. Release 04687cf has it too.

**Symptom.** Another program's files raise the alarm. All members stop, the files are deleted, and the members start.
Every put then fails with `database space exceeded` on disks that are 15% full.

**Cause.** A member clears the alarm if `quota.fullSample`, the usage that justified it, fits the present capacity. That sample is only in
memory, and a restarted member takes another only if it is still full.

**Options.** These were rejected from reading the code. None was built, because no time was left to test one.

- Take the first sample after a start as `fullSample`. `state.Alarm` has only a member ID and a type, so a restart would also clear an
  operator's manual alarm. A member with a larger disk would clear an alarm that the full majority still needs.
- Replicate the sample with the alarm. This changes a command, the checkpoint and the state hash, so it needs a cluster version gate.
- Save the sample in a local file. This looks best, but the write must succeed on a full disk, and a stale file must not clear a later manual alarm.

**Test.** `quota.TestAlarmEndsIfForeignFileIsDeletedWhileMembersAreStopped`, an expected failure.
