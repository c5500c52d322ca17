# Bug 739: an outdated removal record kept a wiped founder serving

**Found by** a model tester. The second fix of [bug 646](bug-646-restart-stops-reused-founder.md) caused it.

**Symptom.** A founder was removed, and all members went back to earlier copies of their directories. After a later wipe it served an empty store although its cluster dialed it.

**Cause.** Nothing deleted the record that made it ignore those dials.

**Fix.** A member deletes its removal record when it runs again, at no cost.

**Test.** `faults.TestRemovalRecordEndsWhenItsMemberRunsAgain`.
