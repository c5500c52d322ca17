# Bug 1621: a restore's offset could be smaller than the writes that the record lacks (fixed; in no release)

- **Found by** a model tester.
- **Symptom.** The restored revision could exceed the recorded one, and still be below the lost history.
- **Cause.** The offset followed only the lead over the clock.
- **Fix.** The reserve for unrecorded writes is a lower bound.
- **Test.** `member.TestJumpExceedsTheRevisionsThatTheRecordCanLack`.

[Bug 1553](bug-1553-flaws-in-the-fix-of-1203.md) has the change that it shares with other bugs.
