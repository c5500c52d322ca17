# Bug 310: cleaning stopped

Found by model testers (known issues; leads).

**Symptom.** Disk use grew without bound under restarts with a slow disk. After a lasting checkpoint error, history was not trimmed and status showed nothing.

**Cause.** Cleaning was planned only by a checkpoint, so a run needed two to free a sparse segment. A failing checkpoint preceded all other maintenance at each attempt.

**Fix.** A start plans cleaning from a scan in memory if most bytes before the replay are garbage. After any error the other steps run first, and status shows the error.

A member that was always killed before it completed one checkpoint still freed nothing. After two such runs, a start now cleans and checkpoints
before the member appends, if most of the directory is garbage. With syncs of 1 s and a kill every 5 s, it uses 303 MiB after 1,000 MiB of writes, instead of 1,005 MiB.

**Cost.** That start is longer by up to two cycles of the cleaner and two checkpoints. A member that is killed within each such start, as in that run, takes no part until one completes.

**Tests.** `TestCleaningProgressesWithOneCheckpointPerRun`, `TestLastingCheckpointErrorIsReportedAndDoesNotStopTrimming`, `TestOverdueCheckpointAtOpenKeepsACorruptedValue` and `TestDiskUseIsBoundedIfNoRunCompletesACheckpoint` in `internal/storage`.
