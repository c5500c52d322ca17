# Bug 1030: a healthy follower can miss the entry that removes it (open)

- **Found by** a model that tested the fix of [bug 1026](bug-1026-write-during-removal.md). On real processes under load it occurred in 1 of 18 removals
  with a concurrent leader transfer, and in none of 48 without one. The simulator shows it without a transfer.
- **Symptom.** The follower's pending writes fail with `server stopped`. Some were applied. No response was wrong, and no write was applied twice.
- **Probable cause.** The removal commits without that follower, and the leader sends it no entries afterwards. It then learns of its removal without applying it.
- **Possible fix.** The leader replicates to a removed member up to that entry, for a bounded time, before it sends `MessageRemoved`. Not built.
- **Test.** `sim.TestWriteOfABusyRemovedFollowerHasAKnownOutcome` is an expected failure.
