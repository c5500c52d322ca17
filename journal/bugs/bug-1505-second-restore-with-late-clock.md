# Bug 1505: a second restore with a late clock does not stop the first (open)

**Found by** a model, and first recorded in [the rules of succession](../restore-succession.md#what-no-server-can-tell).

**Symptom.** One backup is restored twice. No machine of the second restore has a host record of the first, and their clocks are behind its start. The second cluster then does not count as the later one, so it does not stop the first.

**Cause.** Neither cluster knows a disk generation of the other, so only their clocks order them. The test shows that rule; it was not run on processes.

**Test.** `formation.TestSecondRestoreOfABackupReplacesTheFirstWithALateClock`, an expected failure.
