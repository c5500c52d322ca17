# Bug 1030: a healthy follower could miss the entry that removes it

- **Found by** a model that tested the fix of [bug 1026](bug-1026-write-during-removal.md). On real processes under load it occurred in 1 of 18 removals
  with a concurrent leader transfer, and in none of 48 without one. The simulator shows it without a transfer.
- **Symptom.** The follower's pending writes failed with `server stopped`. Some were applied. No response was wrong, and no write was applied twice.
- **Cause.** The notice of the removal is a datagram, which overtook the entries. The leader also sent no entries once the removal had committed without that follower.
- **Fix.** At that commit the leader sends the remaining entries, up to one window, and the commit index on the ordered channel. A member with a leader ignores notices for 600 ms, unless it commits its removal.
  That equals the loss of those notices, so no rule of `model/` changed. No message changed.
- **Limit.** The outcome stays unknown on a member that lags by more than that, as in [bug 1027](bug-1027-write-of-a-lagging-follower.md).
- **Test.** `sim.TestWriteOfABusyRemovedFollowerHasAKnownOutcome`.
