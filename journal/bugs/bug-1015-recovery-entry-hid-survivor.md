# Bug 1015: a recovery entry hid a survivor's writes from `--force-new-cluster` (fixed)

- **Found by** a model that read the fix of bug 945. No release has the bug. With three processes, killed 15 ms after the election, the forced member served in 4 of 4 runs, and waits in 4 of 4 with the fix.
  That test depends on timing, so it was not kept.
- **Symptom.** `accept-unverified-disks` elects a member while a survivor with more writes is down, and the recovery is interrupted.
  Forced later, that member did not wait for the running survivor, and its cluster lacked those writes.
- **Cause.** The recovery entry has a high term and no write, and the forced member counted it as the end of its log.
- **Fix.** Both logs are compared without their trailing recovery entries.
- **What remains.** A stopped member does not know whether its recovery entry was committed, which would commit the entries before it. So if the two logs end in different
  terms without those entries, each member can wait for the other. The operator then stops one. After a restart, `steadykv status` counts the entry too.
  Any later entry, also one without a write, makes the recovery count as completed.
- **Why no rule on today's disks breaks that tie.** If the recovery entry was committed, clients may have read the entries before it. If it was not, the other log may have acknowledged writes. The two disks are equal in both cases,
  so either choice can lose data that a running member has. Each message names the other log, and what its stop loses.
- **Left to try.** That argument assumes today's protocol, in which the commit of a recovery entry leaves no trace. If a recovered cluster served nothing until a second entry was committed,
  a log that ends in a recovery entry would prove that its member saw no completed recovery. That needs a new cluster version, and a check in `model/` of what the other members may have seen.
- **Test.** Four cases of `formation.TestRecoveryEntriesHideNoWritesFromForcedMember` fail without the fix.
