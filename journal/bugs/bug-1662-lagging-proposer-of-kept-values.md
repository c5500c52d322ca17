# Bugs 1662 and 1663: `ignore_value` through a lagging member overshoots the quota (1662 fixed, 1663 open)

- **Found by** a model tester that read the fix of [bug 1265](bug-1265-kept-values-overshoot-quota.md).
- **Symptom.** A follower lagged by 1 s while 50 values grew to 1 MB. One Txn through it repeated them, and the versions needed 1.24 times the disk's quota.
- **Cause.** The proposer measured the values and the usage in its own, outdated state.
- **Fix.** It waits for a read index before it measures a command with such a put.
- **Cost.** One more round trip for each write with `ignore_value`, and for no other.
- **Test.** `TestIgnoreValueThroughLaggingMemberKeepsWithinTheQuota`.

**Open (bug 1663).** Values that grow between that read index and the command's entry are still repeated unmeasured, up to four times for each key and proposer.
`TestIgnoreValueOfValuesThatGrowInFlightKeepsWithinTheQuota` shows it with a delay of 1 s on the follower's proposals.

**Rejected.**

- Charging the applier's budget: a member that has lost a value may not know its length, so members would diverge.
- Reserving 1.5 MiB for every such put: a Txn of 128 small keys would need 192 MiB, and fail on small quotas.

**Left to try.** The command could carry the revision of its measurement, and fail for a retry if a kept key's value was put since. That needs a new command format, and a retry that contention cannot starve.
A byte limit avoids the starvation: the command carries the bytes that its proposer has reserved, and fails for a retry with a doubled reservation if the kept values are longer.
Every member must then know the length of a lost value, or take it from a hint, as in [bug 120](bug-120-compare-of-lost-value.md).
