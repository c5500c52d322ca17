# Bug 1840: a member confirms only once that auth is disabled

- **Found by** a model, whose counters showed held watches in a benchmark without auth.
- **Symptom.** From 0.6 s after a member's start, each resumed stream waited for read indexes as if auth were enabled. Without a leader, no watch could resume. Release 0.5.0 has the bug.
- **Cause.** `confirmDisabledAuth` deferred both the wait for its readers and the stop of their ticker. A change of their order stopped the ticker first. Only a benchmark covered the renewal.
- **Fix.** The function waits for its readers before it returns. Each member again makes the [seven reads a second](../current-auth-state.md#cost) that the design costs.
- **Test.** `TestResumedWatchWithoutAuthNeedsNoReadIndex`.
