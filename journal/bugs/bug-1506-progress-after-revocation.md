# Bug 1506: a revoked watch gets one more progress response (open)

**Found by** a model, and first recorded in [the final check](../final-check.md) and [the design of the current auth state](../current-auth-state.md).

**Symptom.** After its permission was revoked, an idle watch gets the response to one progress request, with the current revision, before it is canceled. It gets no event.

**Cause.** The member cancels the watch when its stream next sends.

**Second case.** A frozen virtual machine whose clock stops relies on a confirmation of its auth state for too long. No test shows that, because the monotonic clock of a process cannot be stopped.

**Test.** `auth.TestRevokedWatchGetsNoProgress`, an expected failure.
