# Bug 893: a member that is out of memory does not count as full

- **Found by** a model tester of the [memory guard](../top.md#too-little-memory).
- **Symptom.** Three voters have three sizes, and the smallest is out of memory. The second exceeds its quota without a `NOSPACE` alarm. If writes continue, it can stop too, and the quorum is lost until one gets more memory.
- **Cause.** `quotaPeers` counts a voter that does not answer as within its quota, so that a restart raises no alarm. A member that is out of memory answers no peer.
- **Test.** `TestMemberThatIsOutOfMemoryCountsAsFull`.
