# Bug 699: the forwarding tests could wait for ever for a member with an unsynced term

**Found by** one failure of `TestForwardedWatchReplaysAreReserved` on a busy machine.

**Symptom.** A follower's disk hung, and the leader was silent for 0.1 s just afterwards. The follower stayed `unavailable`, while the test's set-up waited for `forward`.
With such silences injected, 8 of 24 clusters reached that state.

**Cause.** The follower won a pre-vote and entered the next term. It may not announce a term that is not durable, and ignores the leader of the previous one.
That is the documented state of a member without a leader: it fails `/readyz`, redirects clients and forwards other calls. The test was wrong to exclude it.

**Fix.** `hangDiskUntilForwarding` and `harness.HangDiskWithWriter` let such a member sync, and hang its disk again. No assertion changed. Forwarding in that state was tried first, and caused [bug 704](bug-704-ready-without-a-leader.md).

**Cost.** None; only tests changed.
