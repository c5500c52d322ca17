# Bug 1242: the preview of auth accepted a change that the applier rejects (fixed)

- **Found by** a model reviewer, with a unit test. An abandoned `AuthDisable` in the unapplied log disabled auth for the operator's commands. Since the fix of bug 1244, that is only `accept-unverified-disks`.
- **Cause.** `PreviewAuth` was a second copy of the rules of `Apply`, without fences, request IDs and the deduplication of batches.
- **Fix.** It calls `Apply` on a scratch machine with a copy of the metadata and no keys. Commands other than those of auth and sessions keep their fence, identity and guard, and lose their payload.
  Requiring both the applied and the previewed credentials was rejected: after a password change that a restart has left unapplied, no password would work.
- **Cost.** The copy waits for the entry that is being applied, under the replica's mutex. That happens only while an unapplied entry has an auth command, and the member has no leader or needs an operator.
  A preview takes 21 µs, and 23 ms after 100,000 puts, of which the scan takes 2 ms. So the replica now repeats it when the applied auth state changes, and no longer after each applied entry.
- **Test.** `state.TestPreviewAuthEqualsApply`.
