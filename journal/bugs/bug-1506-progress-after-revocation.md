# Bug 1506: a revoked watch gets one more progress response (partly open)

- **Found by** a model, and first recorded in [the final check](../final-check.md) and [the design of the current auth state](../current-auth-state.md).
- **Symptom.** After its permission was revoked, an idle watch got the response to one progress request, with the current revision, before it was canceled. It got no event.
- **Cause.** The member cancels a watch when its stream next sends, and queued the cancellation behind that progress.
- **Fix.** A revocation discards the watch's queued progress, and queues the progress for the whole stream again after the cancellations.
- **Tests.** `auth.TestRevokedWatchGetsNoProgress` and `watch.TestRevokedIdleWatchGetsNoQueuedProgress`. One case of `TestRevokeReplacesEventsOfEveryWatchByOneCancellation` now has a second watch, because a stream without one gets no progress.

## A frozen virtual machine (open)

A member that has auth disabled creates watches on a confirmation from the last 600 ms, which `auth enable` outwaits. If a freeze stops all its clocks, it does so for the rest of that time after it resumes.
The process then sees what it would without the freeze, so only a read index for every watch would help, and clientv3 resumes its watches one round trip at a time.
Such a watch can read history from before `auth enable`, which was public, and is canceled before any later event. The monotonic clock of a process cannot be stopped,
so `api.TestFrozenMemberDoesNotRelyOnAConfirmationFromBeforeAuthEnable` gives the two members separate simulated clocks. It is expected to fail.
