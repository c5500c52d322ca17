# Bug 930: an overloaded member crashes after it refuses a queued call (fixed)

- **Found by** a model, [on separate machines](../replica-fleet.md): seven replicas and two voters crashed with a nil dereference.
- **Cause.** `fairness.Gate` woke the caller of its oldest queued call, and then read that call's `Source`. The caller had meanwhile cleared the call for reuse.
- **Fix.** The gate records the rejection before `finishWait`. A build with that order had no crash in the next collapse.
- **Test.** `fairness.TestGateRecordsARejectionBeforeItWakesTheCaller`.
