# Bug 2730: the history check required a verdict from a member that had just started (fixed in the simulator)

- **Found by** a model, with simulator seed 1799830005228 at 6da192a8. The test was wrong.
- **Symptom.** Two values were damaged on all six members. One member finished a backfill 54 ms after its start, and violated `equal history`: it reported that no reachable member supplies a value.
- **Cause.** The check after a backfill assumed that a member can ask every peer once the workload has stopped. This one had health reports from two of five peers.
  Its answer was correct, because a value counts as lost only when every member has reported its copy damaged. The final check had the same assumption.
- **Fix.** The check ends early only if the error names a value that a fault has damaged on every member, and the member's list of peers is incomplete.
  If a run has such a value, the existing wait before the final check also requires complete lists, within the same timeout. So the final check still compares all history.
- **Test.** `sim.TestHistoryCheckAfterRestartWithLostValue` fails with the former check. The seed passes.

That test and the seed both fail with each of these mutations:

| Mutation | Violation |
|---|---|
| The last event of the model changes before the final check | `equal history` |
| The store never concludes that a value is lost | `full liveness` |
| One member's list of peers is never complete | `full liveness` |
