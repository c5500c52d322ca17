# Bug 2751: two floods of expensive writes get unequal shares (open)

- **Found by** a model tester's record check of ff8793e3. It is a regression of the fix of bug 2550. No data is wrong, and other clients had no failure.
- **Symptom.** 2,400 and 600 callers with a timeout of 2 s send sorting Txns to a follower with one CPU.

| Build | Successes in 9 s, larger : smaller flood | Timeouts |
|---|---|---|
| Before bug 2550's fix | 1,155 : 1,261, 1,258 : 1,335, 1,127 : 1,481 | 12,300-12,800 |
| With it | 319 : 2,729, 734 : 2,437, 1,194 : 2,034, 434 : 2,345 | 3,700-7,200 |
| With the attempt | 515 : 507, 906 : 939, 774 : 825 | 91-258 |

- **Cause.** Most calls wait in `PaceScan` for a processor to measure their cost, where no write is rejected. The larger flood spends its share on calls that then have no time left.
- **Attempt.** A rejection in that queue equalized the shares, but halved the total, and the members took 4-6 s longer to become healthy. It was not kept.
- **Why the fix of bug 2550 stays.** With it, more writes succeed, and fewer end with an unknown outcome.
- **Test.** `api.TestWriteThatWaitsForAProcessorIsRejectedBeforeItsDeadline` is the expected failure. It shows the cause, not the shares.
