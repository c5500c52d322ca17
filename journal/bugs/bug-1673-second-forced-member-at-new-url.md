# Bug 1673: a second forced member at a new peer URL served beside the first

- **Found by** a model tester, in the fix of [bug 1591](bug-1591-forced-member-at-new-url.md). Release 0.5.0 has it too.
- **Symptom.** One member was forced and served. Another was then forced at a new peer URL, reached the first, and formed a second cluster.
- **Cause.** Any serving cluster at a former peer's URL made the forced member a copy for a drill, which skips all checks.
- **Fix.** Only a serving member of the cluster from which the directory was forced does. Other responses get the checks of `formation/forced.go`.
- **Rejected.** Stating it as a limit: two serving clusters lose writes, and a refused drill loses none.
- **Test.** `backup.TestSecondForcedMemberAtNewURLExits`.
- **Cost.** A volume snapshot from before production's last restore or recovery has the same files and messages. A drill of it now exits if it reaches production, and needs an export and a restore.
