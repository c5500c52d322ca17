# Bug 2622: under a CPU quota with a short period, abandoned leases lasted up to 23 TTLs (narrowed)

**Found by** a model tester. The fix of [bug 124](bug-124-lease-clock.md) caused it; no release has it.

**Symptom.** With a period of 10 ms, an abandoned lease of 3 s lasted 36-69 s instead of 7-21 s, while the member served every put.

**Cause.** `RunningClock` deducted the throttle counter, which is a sum over CPUs. With several throttled CPUs it exceeded every interval, so only 1 ms of each counted, whatever the quota.

**Fix.** If the counter grows by more than the interval, several CPUs were throttled. Together they also ran for the quota, so the clock counts quota / (quota + throttled time) of the interval: the mean running time of those CPUs.
It reads the quota every 250 ms, once the cgroup has been throttled. Any other interval counts as before.

The table has the real seconds until a 3 s lease of one member expired in the tester's script. The builds ran side by side on four CPUs of a machine with a load average of up to 100.
The second column is the TTL divided by that mean share over a whole run. A lease that ends sooner has counted throttled time.

| Quota / period in ms, load | Expected | Before bug 124's fix | With it | Now |
|---|---|---|---|---|
| 5 / 10, four busy loops | 18 | 11-12 | 92, 77 | 37, 36 |
| 2.5 / 10, six writers | 15-21 | 5-6 | 16-27 | 12-28 |
| 5 / 10, one busy loop | 6 at least | | 10-11 | 6.4-7.0 |
| 1 / 5, one busy loop | 15 at least | | 14, 18 | 21, 22 |

The rule can only count more time than before, so the last row's difference is noise. One lease of the second row lasted 12.1 s, which is the TTL divided by the quota's share of one CPU.

**What remains.** The first row is still twice the expected time, and the second has not measurably changed. A late step also counts for at most 4 ms (bug 124); its share in these results was not measured.
The quota of a parent cgroup is not read, so its throttling counts as before: `processors.TestRunningClockCountsTheQuotaOfAParentCgroup` is expected to fail. Siblings share such a quota, so a fix needs the CPU time that the cgroup used. No process ran under cgroup version 2.

**Rejected.**

- Dividing by the number of all CPUs would deduct almost nothing on a large host with two throttled CPUs. This was not built.
- Applying the rule whenever quota and throttled time together exceed the interval gave 19-20 s against 25.5 s in the second row, in one run. But an interval that is shorter than the period
  need not contain its share of the quota, so throttled time would count again with one CPU.

**Test.** `processors.TestRunningClockCountsTheQuotaOfSeveralThrottledCPUs` counted 0.1 s instead of 0.5 s without the fix. Bug 124's `faults.TestThrottledTimeDoesNotCountAgainstLease` passed 3 of 3 runs.
