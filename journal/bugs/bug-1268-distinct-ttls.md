# Bug 1268: a million different TTLs make the leader slow

**Found by** the model tester `limits`.

**Symptom.** With one million leases of different TTLs, puts had a median of 75-140 ms, and the leader changed several times.

**Cause.** The tracker has a queue for each TTL. `CountOverdue` visited all of them under the consensus lock, for each status, and at each tick of a leader that had become slow.
A new term, a pause of the leader and each change of a member's health did so too.

**Fix.** A second heap orders the queues by the end of their first lease's TTL, so the count visits only overdue ones. The other three start a sweep, which updates 2,048 queues at once and at each later tick.
A lease expires only by its freshly computed deadline, so an outdated heap can delay an expiry, and never advances one.

**Rejected.** Sampling the queues for the count: a missed lease lets a handoff extend it again. Rounding TTLs into fewer queues: leases would expire late without any fault.

**Cost.** 40 bytes for each queue. With a million TTLs, a sweep takes 5 s, and an expiry can wait for it.

**Tests.** `TestOverdueCountVisitsOnlyOverdueQueues` fails without the fix; `TestManyTTLsAreUpdatedInStepsAndNeverExpireEarly` and `TestManyTTLsFollowRepeatedChangesOfHealth` cover the sweep.
In `BenchmarkMillionTTLs`, the count fell from 26 ms to 4 ns, and `Extend` from 64 ms to 0.7 ms. One run of the reproduction had medians of 1.9-2.5 ms and no change of leader.
