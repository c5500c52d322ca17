# Bug 2633: `backup verify` reports a timeline whose first full backup was interrupted

- **Found by** a model tester. It is the cost of the fix of bug 2561, which stays because a lost full backup went unreported.
- **Symptom.** Two power losses follow each other within one full backup. `backup verify` exits with 1 until that timeline expires or is deleted, although nothing was damaged (2 of 2).
- **Cause.** The objects do not show whether the full backup was lost or never written. Either way, the timeline's states cannot be restored, which is what the message says.
- **Not changed.** `docs/continuous-backup.md` describes it.
