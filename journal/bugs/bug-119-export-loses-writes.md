# Bug 119: an export lost writes silently

Found by a model tester (operator's tools), and in the project's records.

**Symptom and cause.** Status advised exporting the member with the highest applied index, but a member applies entries that its hung disk lacks. Damage to the last write gave only a note. Without its last segment, a directory was byte for byte one that the member could have had before that segment.

**Fix.** Status advises exporting every member and comparing the exports' terms and indexes. An unreadable last write is a `Missing:` line and needs `--allow-incomplete`, also if a crash tore it. So is a log that ends before the segment that the new file `last-segment` names; a start on such a directory is stale.

**Cost.** One buffered write of 48 bytes for each segment on the commit path, and one sync of it in maintenance. Earlier releases ignore the file.

**Limit.** The file can lag if power fails before maintenance has synced it, or under an earlier release. A sync on the commit path would close the first window, but a busy slow disk writes one segment with each sync, and would need two. A damaged checkpoint without an intact block of keys exports nothing, with an error.

**Tests.** `TestRestoreAdviceDoesNotRelyOnAppliedIndex` in `internal/node/member`; `TestExportReportsCorruptionToLastWrite` and `TestExportReportsDeletedLastSegment` in `internal/storage/backup`; `TestDeletedLastSegmentMakesTheDiskStaleAfterAReboot` in `internal/storage`.

**Changed tests.** `TestQuarantineSurvivesACrashAtEveryOperation` and `TestDiskUseIsFlatAndShrinksWhenQuiet` count files and bytes exactly, and now include the new file.
