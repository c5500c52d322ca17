# Bug 705: watches of clients with a password stayed on a slow member

- **Found by** a model tester. It came with the fix of [bug 689](bug-689-moves-end-watches-with-static-jwt.md), and was in no release.
- **Symptom.** With JWTs, watches of clientv3 3.4, and of any clientv3 in cluster version 1, stayed on a lossy member and were 13 to 32 s late.
- **Cause.** A token without a login proof counted as one that its client cannot replace. Those clients never get a proof.
- **Fix.** A stream stays only from cluster version 2 on, and only if its client's release has `Config.Token`.
- **Test.** `TestSlowMemberMovesWatchesOfClientsThatGetNoLoginProof`.
- **Cost.** Bug 689 remains in cluster version 1.
