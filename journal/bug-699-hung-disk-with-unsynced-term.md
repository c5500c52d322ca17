# Bug 699: a member with a hung disk reported "no leader" beside a serving leader

**Found by** one failure of `TestForwardedWatchReplaysAreReserved` on a busy machine.

**Symptom.** A follower's disk hung, and the leader was silent for 0.1 s just afterwards. The follower stayed `unavailable` with the cause "no leader"
until its disk recovered, instead of entering `forward`. With such silences injected, 8 of 24 clusters showed it. Puts to that member still succeeded.

**Cause.** It won a pre-vote and entered the next term. It may not announce a term that is not durable, and ignores the leader of the previous one.

**Fix.** A leaderless member with a disk fault, whose term is above that of a serving peer with a leader, forwards. No election rule changes.

**Cost.** None. Once its disk recovers, its term still causes one election.

**Test.** The case "unsynced term" of `routing.TestSelectMode`.
