# Bug 1266: `ignore_value` escapes `--write-bytes-per-second`

**Found by** the model tester `limits`.

**Symptom.** A prefix that was limited to 100 KB/s added 93 MiB/s of history, and filled the quota of all others.

**Cause.** A put with `ignore_value` was charged for its key alone.

**Fix.** The measurement of [bug 1265](bug-1265-kept-values-overshoot-quota.md) completes the size of each such put, on the proposer and on the members that count other members' writes.
The rates and the reserve under `NOSPACE` use that size, so the reserve's own rule for it is gone.

**Cost.** A client that only changes the lease of a large value uses its byte rate as if it had sent the value.

**Test.** `TestIgnoreValueCountsAgainstTheByteRate` fails without the fix. The reproduction holds: 3 puts in 30 s, as in its control.
