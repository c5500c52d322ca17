# Bug 743: a stale `recoveries` file stopped a healthy member

**Found by** a model tester, who also proposed the fix. The second fix of bug 694 had caused it.

**Symptom.** In cluster version 1, a member recorded a recovery that a second one abandoned. It imported the new history on an earlier release, was upgraded, and led. A lagging follower then stopped with a conflict.

**Cause.** An earlier release leaves the file unchanged, and the member took every stored entry before its log as a part of its history.

**Fix.** At its start, a member drops the list if an unlisted recovery lies between it and the log (`restoreRecoveries`). The tester's script passed in both runs.

**Test.** `raft.TestStoredRecoveryOfAbandonedHistoryStopsNoFollower`.

**Cost.** Such a leader also forgets stored recoveries that were valid, as in the remainder of bug 694. A full list of 64 entries is always kept, because it omits later recoveries anyway.
