# Bug 109: a membership change took effect twice, or after its refusal

**Found by** the model testers `consensus` and `leads`.

**Symptom.** When a cut link returned, a `member update` undid a later one, and a refused removal or addition took effect.

**Cause.** A member repeats a change until it has an answer, and the transport delivers every copy once the link works.
The leader dropped a copy only while the change was pending, and decided each later copy anew.

**Fix** (`internal/node/replica/changes.go`). A request names the leader's term and its own process. A leader drops requests
for other terms, decides a process's latest request once, and repeats that answer. The requester moves a change to a later
term only after the committed log shows that it had no effect. If an import hid those entries, the call times out.

**Tests.** `TestDelayedUpdateDoesNotUndoLaterOne`, `TestRejectedChangeDoesNotTakeEffectLater`,
`TestRejectedPromotionDoesNotTakeEffectLater` and `TestChangeWithLostResponseIsNotRepeated` in `internal/node/replica`. The testers' three cases hold.

**Cost.** A member sends one change at a time. The two new values are in a list that earlier releases decode and ignore, so
the guarantee needs this release on the requester and on the leader.
