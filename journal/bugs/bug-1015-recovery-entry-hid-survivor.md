# Bug 1015: a recovery entry hid a survivor's writes from `--force-new-cluster` (fixed)

- **Found by** a model that read the fix of bug 945. No release has the bug. It was reproduced on the comparison alone, not on real processes.
- **Symptom.** `accept-unverified-disks` elects a member while a survivor with more writes is down, and the recovery is interrupted.
  Forced later, that member did not wait for the running survivor, and its cluster lacked those writes.
- **Cause.** The recovery entry has a high term and no write, and the forced member counted it as the end of its log.
- **Fix.** Both logs are compared without their trailing recovery entries.
- **What remains.** A stopped member does not know whether its recovery entry was committed, which would commit the entries before it. So if the two logs end in different
  terms without those entries, each member can wait for the other. The operator then stops one. After a restart, `steadykv status` counts the entry too.
- **Test.** Four cases of `formation.TestRecoveryEntriesHideNoWritesFromForcedMember` fail without the fix.
