# Bug 1276: a chart's only member stayed down after a scale-up was undone

**Found by** a model tester of the operator's tools, at 51832636.

**Symptom.** One pod was scaled to three, the new pods stayed pending, and the first was replaced. Back at a count of one, it still waited for the other two, and passed `/livez`.

**Cause.** A single voter with an unverified disk waits for the peers in its flags, because it may be an old copy. The pod restarted its server for a new count only if it was empty.

**Fix.** A pod also restarts its server if the count has fallen below that of its start, the server has not been ready, and the membership cannot be reconciled.
The new server makes the checks of a pod that starts at that count. The last two conditions keep a member running that a quorum may need.

**Cost.** A member that is still loading when a cluster without a quorum is scaled down loads again.

**Test.** `TestFirstPodServesAfterAScaleUpIsUndone` fails without the fix. The tester's script passes.
