# Bugs 707, 708 and 709: the discard after a recovery was early, repeated or missing

**Found by** a model tester, in the fix of bug 694. No release has the first two.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| 707 | A member that resumed an import deleted the last copy of lost writes, instead of stopping. | It discarded at the first chunk from after the recovery. | Every such discard waits for a cutover whose hash matches. |
| 708 | Below cluster version 3, a member that was killed periodically never caught up. | Only the process remembered the discard. | The store's durable progress shows it. |
| 709 | Bug 694 remained if the returning member had reached version 3 and the others went back to version 1. | Only the receiver's version was tested. | The source's version counts too. |

**Tests.** `TestResumedImportKeepsAbandonedLatestVersion`, `TestRestartDoesNotRepeatDiscardOfAbandonedVersions` and
`TestMemberOfClusterVersion3KeepsNoVersionAbandonedInVersion1` in `internal/snapshot`.

**Cost.** From cluster version 3, the checkpoint of an import that spans a recovery has one more byte.

**Limit.** Earlier checkpoint formats have no room for it. A member that has not applied version 3 and had no keys before the import forgets that the import
spans a recovery if it writes a checkpoint and restarts before the cutover. If every abandoned key was overwritten too, it can keep abandoned history. This is from reading the code.
