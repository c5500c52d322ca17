# Bug 1663: `ignore_value` exceeds the quota if its values grow in flight (open)

- **Found** with [bug 1662](bug-1662-lagging-proposer-of-kept-values.md), whose file has the cause.
- **Left to try.** The entry carries the proposer's measure, and the applier rejects it if the values are larger. That needs a new command format; there was no time.
- **Test.** `quota.TestIgnoreValueOfValuesThatGrowInFlightKeepsWithinTheQuota`, an expected failure.
