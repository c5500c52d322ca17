# Bug 2547: in cluster version 3, each failed leader repeats the wait for absent members (open)

- **Found by** a model, with simulator seeds 1799720004935, 1799720011590 and 1799720015261 at 9b3620e6. It was not tried on real processes. No safety check fails.
- **Symptom.** After a power loss, one member stays unreachable, and a voter with stalled channels wins the first election, after 5 s. It steps down, and no other leader follows within the limit of 10 s.
- **Cause.** `awaitsVersionReports` counts its 5 s from the last contact with a leader, so every election waits again. The first two seeds pass without that wait.
- **Tried.** No wait once the member has seen a leader without a commit. Only the first of those two seeds then passed. It was not kept, because that leader may have been elected without a wait, and the rule protects a starting member of 0.4.0.
- **Left to try.** No second wait after a leader that has skipped terms itself.
- **Test.** `sim.TestFailedLeaderInClusterVersion3IsReplacedWithoutASecondWait` is an expected failure.
