# Bug 119: an export lost writes silently

Found by a model tester (operator's tools), and in the project's records.

**Symptom and cause.** Status advised exporting the member with the highest applied index, but a member applies entries that its hung disk lacks. Damage to the last write gave only a note. Without its last segment, a directory was byte for byte one that the member could have had before that segment.

**Fix.** Status advises exporting every member and comparing the exports' terms and indexes. An unreadable last write is a `Missing:` line and needs `--allow-incomplete`, also if a crash tore it. So is a log that ends before the segment that the new file `last-segment` names; a start on such a directory is stale.

**Second fix.** The file was synced by maintenance, so it could lag after a power loss. The log's writer now syncs it between the first batch of a segment and that batch's acknowledgement.
After a transient error the batch waits, as after a failed write. A start that finds the file behind the log updates it first, because it acknowledges the recovered entries.
Syncing it earlier, or concurrently, was rejected: it could then outlast the batch in a power loss, and make an intact disk stale.

**Cost.** One more sync on a member's commit path for each segment of 32 MiB, and one at each start. A disk so slow that each sync covers a whole segment writes half as fast. Earlier releases ignore the file.

**Limit.** The file lags under an earlier release, and proves nothing if it is lost too.

**Tests.** `TestRestoreAdviceDoesNotRelyOnAppliedIndex` in `internal/node/member`; `TestExportReportsCorruptionToLastWrite` and `TestExportReportsDeletedLastSegment` in `internal/storage/backup`; `TestDeletedLastSegmentMakesTheDiskStaleAfterAReboot`, `TestExportReportsLastSegmentThatIsLostAfterAPowerLoss` and `TestBatchIsNotAcknowledgedUntilItsSegmentIsRecorded` in `internal/storage`.

**Changed tests.** `TestQuarantineSurvivesACrashAtEveryOperation` and `TestDiskUseIsFlatAndShrinksWhenQuiet` count files and bytes exactly, and now include the new file.
