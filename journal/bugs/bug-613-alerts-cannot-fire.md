# Bug 613: two alerts could not fire

- **Found by** a model tester of the operator's tools.
- **Cause.** Writes shed at admission were not counted as failed. Each change of the label `condition` restarted the timer of `SteadykvMemberDegraded`.
- **Fix.** Shed calls of write methods count, including read-only Txns. The rule ignores the label and gaps below a minute; only its syntax was checked.
- **Test.** `TestShedWriteCountsAsFailed`.
