# Bug 985: no follower took over from a leader that had led for 10 s (fixed)

- **Found by** a model that compared simulated faults with and without [takeovers](../takeover.md). After 29 s of leadership the times were equal, and real processes logged no takeover.
- **Cause.** After the hold-down, the search for a voter with a higher priority filtered `Signals.Successors` in place at each tick. The choice of a standby then had an empty list.
  The tests injected their faults within 10 s.
- **Fix.** The list is filtered only if such a voter exists.
- **Test.** The fourth seed of `sim.TestStandbyTakesOverFromASlowLeader` fails without the fix.
