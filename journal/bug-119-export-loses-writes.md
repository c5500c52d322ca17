# Bug 119: an export lost writes silently (partly open)

Found by a model tester (operator's tools), and in the project's records.

**Symptom and cause.** Status advised exporting the member with the highest applied index, but a member applies entries that its hung disk lacks. Damage to the last write gave only a note.

**Fix.** Status advises exporting every member and comparing the exports' terms and indexes. An unreadable last write is a `Missing:` line and needs `--allow-incomplete`, also if a crash tore it.

**Open.** Without its last segment, a directory is byte for byte one that the member could have had before that segment, so no reader of this format can tell. A durable pointer to each new segment would cost a further sync on the commit path, and was not built. A damaged checkpoint without an intact block of keys still exports nothing, with an error.

**Tests.** `TestRestoreAdviceDoesNotRelyOnAppliedIndex` in `internal/member`; `TestExportReportsDamageToLastWrite` and, expected to fail, `TestExportReportsDeletedLastSegment` in `internal/backup`.
