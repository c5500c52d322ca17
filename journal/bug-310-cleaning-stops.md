# Bug 310: cleaning stopped (partly open)

Found by model testers (known issues; leads).

**Symptom.** Disk use grew without bound under restarts with a slow disk. After a lasting checkpoint error, history was not trimmed and status showed nothing.

**Cause.** Cleaning was planned only by a checkpoint, so a run needed two to free a sparse segment. A failing checkpoint preceded all other maintenance at each attempt.

**Fix.** A start plans cleaning from a scan in memory if most bytes before the replay are garbage. After any error the other steps run first, and status shows the error.

**Open.** A member that is always killed before it completes one checkpoint frees nothing. With syncs of 1 s and a kill every 5 s, it still used 1,005 MiB after 1,000 MiB of writes.

**Tests.** `TestCleaningProgressesWithOneCheckpointPerRun`, `TestLastingCheckpointErrorIsReportedAndDoesNotStopTrimming` and, expected to fail, `TestDiskUseIsBoundedIfNoRunCompletesACheckpoint` in `internal/storage`.
