# Bugs 1214-1217, 1302 and 1303: the continuous backup assumed its chain (fixed)

- **Found by** model testers (1214-1216, 1302, 1303) and a model reviewer (1217).
- **Symptoms.** After the loss of one increment, nothing later was restorable while `backup list` and the age looked healthy (1215). `verify` passed without the increments
  before a full backup (1216). A full backup whose read-back failed counted as verified (1217). With two timelines that began together, retention deleted the one with the latest
  state (1214). A corrupt last full backup blocked a restore that the earlier one allowed (1302). A dropped download failed a restore, and counted as damage (1303).
- **Cause.** Five places each had their own idea of what is restorable, and all took the name of an object for its existence, its links and its content.

## Fix

`findChains` is the one definition. An increment continues *any* state between its start and its end, because a replay skips what it already has and compares the cluster's hashes.
So the increments of two writers replace each other, which exact links did not allow. Each user removes what it knows to be damaged, and asks again.

| User | What it does with the answer |
|---|---|
| `list` | A row for each chain. A JSON field with the gaps was rejected: a program that reads only `first` and `last` would still be misled. |
| A restore | It fixes its state as a log index, and links again after each damaged object. It never takes another state. A time inside a gap fails. |
| `verify` | It reports each chain that a later increment does not continue. Only a corrupt or absent object is damage. |
| The writer | Every 20 s it lists from its last verified full backup, and reads what is new or has another size or fingerprint. The age follows the result, and stops following the increments after a minute without one. |
| Retention | It deletes a state only after it has read a full backup with a later one. Timelines are compared as a restore compares them. A writer that starts continues the latest of the last four. |

- **Damage is remembered, not deleted or marked.** A read can be wrong once, and an operator can repair an object. A restart therefore reads the chain again, eight objects at a time, and the age is +Inf until then.
- **Reading the whole chain at each check** would be 10 GB and 10,800 requests a minute at the reference load. Each check reads 4 MiB of the full backup's size and 4 MiB or 100 objects of the increments again.
  Damage that changes no listing is thus found within a minute only in a small backup.
- **A full backup appears only after an increment has reached it.** Otherwise a kill leaves revisions between them that no name shows as missing.
- A store that damages every increment causes a full backup after each check. No delay limits that, because those are then the only backups, and the failures fire an alert.
- minio-go does not resume a response. `s3Download` does, with a range, and ends one that stalls for 20 s.

**Cost.** Each increment is read once more. The checks add up to 0.4 MB/s and 5 reads a second, and one listing of the current chain every 20 s. Retention reads one full backup each time that it deletes.
These figures follow from the constants, and were not measured.

**Tests.** In `archive`: `TestListPlanAndVerifyAgreeAfterAnyLoss`, `TestTimeWithinGapIsRejected`, `TestRestoreReplacesDamagedObjectsAndKeepsItsState`, `TestRetentionKeepsLatestStateOfParallelTimelines`,
`TestRetentionKeepsPredecessorsOfDamagedFullBackup`, `TestUnreachableStoreIsNotDamage`, `TestS3DownloadResumesAfterClosedOrStalledResponse`.
On processes: `TestWriterReplacesMissingOrDamagedLink`, `TestAgeAndStopShowThatNothingIsRestorable`, `TestFullBackupCountsOnlyAfterItsReadBack`.
`TestListedStatesRestoreAndAgeIsTrueUnderRandomFaults` deletes, damages and hides random objects, kills writers, and changes users and limits. It holds a new writer's age to the truth at every reading,
and that of a running one after its next check. Its first two drafts failed through their own faults: one expected six states after the only full backup was destroyed, and one tried only the last listed revision.
