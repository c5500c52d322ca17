# Bug 1315: `RangeStream` and a repeated `key` field evaded `--reads-per-second` (fixed)

- **Found by** two model testers: 40 of 40 reads passed a limit of 1 per second.
- **Cause.** Only unary calls reached `applyLimits`. The classifier also took the first `key` field, and the decoder the last.
- **Fix.** `RangeStream` calls `applyLimits`, and the classifier takes the last `key` and `range_end`.
- **Cost.** The classifier visits all fields of an operation: with the fix of bug 1322, 64 ns for a put as before, and 259 instead of 227 ns for a Txn of Kubernetes. A read still counts only against the limits of its first key.
- **Tests.** `quota.TestReadRateAppliesToRangeStreamAndToARepeatedKey` and `fairness.TestClassifyTakesTheLastOfARepeatedField`.
