# Bug 1503: a compaction during an outage of a continuous backup leaves a gap (open)

**Found by** a model, and first recorded in [the design of the continuous backup](../continuous-backup.md).

**Symptom.** Changes are compacted while `backup run` or its destination is down for over 15 s. A new timeline begins, and no revision of that period can be restored.

**Cause.** A member holds the changes after each increment for only 15 s.

**Rejected.** Holding them until the writer returns would let its outage take the members to their quota.

**Test.** `backup.TestChangesThatAreCompactedWhileTheWriterIsDownCanBeRestored`, an expected failure.
