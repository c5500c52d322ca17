# Bug 2301: old members of 0.5.0 that booted again stopped a real restore (fixed)

- **Found by** a model tester, in [the rule of the first meeting](../restore-succession.md#the-first-meeting-decides). No release has it.
- **Symptom.** A restore reused only a peer URL that its backup lacked. The old members, of release 0.5.0, booted or resumed. The restored members exited, and the old ones served older data.
- **Cause.** A serving period counted as proof that the old member had not found the restored cluster at its start. Release 0.5.0 reports the period without that survey.
- **Fix** (`Identity.MustReplaceByID`). Its shorter description identifies that release, which is established only after 4 s. Before that, a dialed restored member that has served for longer lists the displaced member's ID,
  for which 0.5.0 stops. That needed the fix of [bug 2110](bug-2110-old-release-cannot-decode-description.md).
- **Cost.** The old cluster serves until its next survey, and a drill serves beside it for its first 4 s.
- **Tests.** `backup.TestRestoreAtURLThatItsBackupLacksMeetsClusterOfLatestRelease` and `formation.TestOnlyReturningClusterOfRelease050IsReplacedByID`.
