# Bugs 707, 708 and 709: the discard after a recovery was early, repeated or missing

**Found by** a model tester, in the fix of bug 694. No release has the first two.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| 707 | A member that resumed an import deleted the last copy of lost writes, instead of stopping. | It discarded at the first chunk from after the recovery. | Every such discard waits for a cutover whose hash matches. |
| 708 | Below cluster version 3, a member that was killed periodically never caught up. | Only the process remembered the discard. | The store's durable progress shows it. |
| 709 | Bug 694 remained if the returning member had reached version 3 and the others went back to version 1. | Only the receiver's version was tested. | The source's version counts too. |

**Tests.** `TestResumedImportKeepsAbandonedLatestVersion`, `TestRestartDoesNotRepeatDiscardOfAbandonedVersions` and
`TestMemberOfClusterVersion3KeepsNoVersionAbandonedInVersion1` in `internal/storage/snapshot`.

**Cost.** From cluster version 3, the checkpoint of an import that spans a recovery has one more byte.

## An importer that began without keys

A model developer found by reading that bug 694 remained for such a member, and a unit test confirmed it. The member has not applied version 3, so its checkpoint has no room for that byte.
After a restart before the cutover it kept abandoned history, if every abandoned key had been overwritten.

The store now records an earlier cutover at the empty revision, which every checkpoint format holds. The member then discards like one that began with keys.
`snapshot.TestCheckpointOfEmptyImporterRecordsRecovery` shows it.
