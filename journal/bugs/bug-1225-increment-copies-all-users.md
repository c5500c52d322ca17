# Bug 1225: adding a few users to 40,000 stopped the continuous backup (fixed)

- **Found by** a model tester.
- **Symptom.** After 15 agents were added, every increment failed with a record above 1 GiB, and each attempt took 8 GB on the member.
- **Cause.** Each change of a user, a role or a limit was sent as a copy of all of them, and up to 64 copies formed one record.
- **Fix.** From cluster version 5, a member logs and sends only the records that a change has written (`auth.Delta`), or the one limit. Its log bounds them by their size, so it keeps about 16,000 small ones instead of 64.
  Sending the commands would be smaller still, but every later release would have to apply them identically.
  Version 4 must stay readable for 0.5.0. There, copies of over 16 MiB in all are replaced by the one at the increment's end, as after more than 64 changes.
- **Cost.** In version 4, a revision inside such an increment restores only keys. In version 5, a change of a role sends that whole role, and the applier encodes it once more to weigh it.
- **Tests.** `backup.TestSizeOfIncrementDoesNotFollowNumberOfUsers` and `TestChangesOfIncrementLeadToEachStateOfUsersRolesAndLimits`, in `internal/storage/backup`.
